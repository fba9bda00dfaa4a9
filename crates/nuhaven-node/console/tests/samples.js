// Valid CAP alerts and maps.

import { readFileSync } from "node:fs";

const readSample = (/** @type {string} */ name) =>
  readFileSync(new URL(`../../../nuhaven-formats/tests/samples/${name}`, import.meta.url), "utf8");
export const [ALERT, MAP] = [readSample("flood.cap"), readSample("fire.geojson")];

/**
 * Returns an alert without an expiry. Each block states what differs from a grave one in English.
 * @param {string} identifier
 * @param {Record<string, string>[]} blocks
 */
export function createAlert(identifier, blocks) {
  const formatBlock = (/** @type {Record<string, string>} */ block) => {
    const { language = "en-AU", urgency = "Immediate", severity = "Extreme", headline, instruction, area } = block;
    return `<info><language>${language}</language><category>Safety</category><event>Hazard</event>
      <urgency>${urgency}</urgency><severity>${severity}</severity><certainty>Observed</certainty>
      ${block.expires ? `<expires>${block.expires}</expires>` : ""}<headline>${headline}</headline>
      <instruction>${instruction}</instruction><area><areaDesc>${area}</areaDesc>${block.shapes}</area></info>`;
  };
  return `<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2"><identifier>${identifier}</identifier>
    <sender>duty@example.org</sender><sent>2026-01-10T12:00:00-00:00</sent><status>Actual</status>
    <msgType>Alert</msgType><scope>Public</scope>${blocks.map(formatBlock).join("")}</alert>`;
}

/** @param {[name: string, type: string, coordinates: unknown][]} features */
export function createMap(...features) {
  return JSON.stringify({
    type: "FeatureCollection",
    features: features.map(([name, type, coordinates]) => ({
      type: "Feature",
      properties: { name },
      geometry: { type, coordinates },
    })),
  });
}

/** @param {number[]} box West, south, east and north. */
export function createRing(...[west, south, east, north]) {
  return [
    [west, south],
    [east, south],
    [east, north],
    [west, north],
    [west, south],
  ];
}
