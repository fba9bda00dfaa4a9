// The current state: a map and a list of the entries in an area. Every field is untrusted.

/** @import { Delivery, Feature, FeatureCollection, Position } from "./types.js" */

import { describeError, getJson, getRecords, sendRequest, sleep } from "./api.js";
import { renderAttributes } from "./attributes.js";
import { createBadge, createButton, createElement, getElement, setText, updateChildren } from "./dom.js";
import { enableRowNavigation } from "./focus.js";
import { formatCount, formatTime } from "./format.js";
import { renderLayers } from "./map.js";
import { downloadFile } from "./payload.js";

const MAX_ENTRY_COUNT = 1000;
const MAX_TEXT_LENGTH = 400;
const POLL_INTERVAL_MS = 2000;
/** A large state is polled less often. */
const POLL_BYTES_PER_MS = 100;
const PRIORITIES = ["urgent", "important", undefined];
const METERS_PER_DEGREE = 111_200;

const form = getElement("state-filter", HTMLFormElement);
const inputs = /** @type {NodeListOf<HTMLInputElement>} */ (form.querySelectorAll("[name]"));
const list = getElement("state-entries", HTMLOListElement);
const mapContainer = getElement("state-map", HTMLElement);
enableRowNavigation(list);

export class StateView {
  /** @type {Map<string, HTMLLIElement> | undefined} The rows, by message id. */
  #rows;
  #isStopped = false;
  #filter = new URLSearchParams();

  /** @param {URLSearchParams} parameters Those of the URL fragment. */
  constructor(parameters) {
    for (const input of inputs) {
      input.value = parameters.get(input.name) ?? "";
      if (input.value) this.#filter.set(input.name, input.value);
    }
    form.onsubmit = (event) => {
      event.preventDefault();
      location.hash = formatFragment([...inputs].map(({ name, value }) => [name, value.trim()]));
    };
    list.replaceChildren();
    mapContainer.replaceChildren();
    getElement("state-downloads", HTMLElement).replaceChildren(
      createButton("Download the map (GeoJSON)", () => this.#downloadFeed("current.geojson")),
      createButton("Download the alerts (Atom)", () => this.#downloadFeed("cap.atom")),
    );
    setText("state-warning", "");
    setText("state-summary", "Loading…");
    this.#runPolling();
  }

  stopPolling() {
    this.#isStopped = true;
  }

  /**
   * The name of the file shows whether the state was incomplete.
   * @param {string} name
   */
  async #downloadFeed(name) {
    try {
      const { text, headers } = await sendRequest(`v1/feeds/${name}?${this.#filter}&provisional=true`);
      downloadFile(headers.has("Nuhaven-Incomplete") ? `incomplete-${name}` : name, text);
    } catch (error) {
      setText("state-warning", `No download: ${describeError(error)}`);
    }
  }

  async #runPolling() {
    while (!this.#isStopped) {
      const byteCount = await this.#loadEntries().catch((error) => {
        if (!this.#isStopped) setText("state-warning", `Not updating: ${describeError(error)}`);
        return 0;
      });
      await sleep(POLL_INTERVAL_MS + byteCount / POLL_BYTES_PER_MS);
    }
  }

  /** Downloads the shapes only if the entries have changed, and returns the size of the responses. */
  async #loadEntries() {
    const query = `${this.#filter}&provisional=true&limit=${MAX_ENTRY_COUNT}`;
    const { records, headers, responseLength } = await getRecords(`v1/state?${query}&payload=false`);
    const [entries, rows] = [/** @type {Delivery[]} */ (records), this.#rows];
    let byteCount = responseLength;
    if (rows?.size !== entries.length || !entries.every(({ id }) => rows.has(id))) {
      /** @type {FeatureCollection} */
      const { features } = await getJson(`v1/feeds/current.geojson?${query}`);
      if (!this.#isStopped) this.#renderEntries(entries, features);
      byteCount += JSON.stringify(features).length;
    }
    if (this.#isStopped) return 0;
    const warnings = [
      headers.has("Nuhaven-Incomplete") && "Incomplete: this node is behind, so updates may be missing or outdated.",
      entries.length === MAX_ENTRY_COUNT && "There are more updates, possibly urgent ones. Narrow the selection.",
    ];
    setText("state-warning", warnings.filter(Boolean).join(" "));
    setText("state-summary", `${formatCount(entries.length, "current update")}, the most urgent first`);
    return byteCount;
  }

  /**
   * @param {Delivery[]} entries
   * @param {Feature[]} features
   */
  #renderEntries(entries, features) {
    /** @type {Map<unknown, Feature[]>} */
    const featuresById = new Map(entries.map(({ id }) => [id, []]));
    for (const feature of features) featuresById.get(feature.properties?.message_id)?.push(feature);
    const getFeatures = (/** @type {Delivery} */ { id }) => featuresById.get(id) ?? [];
    const sorted = entries.toSorted(
      (left, right) =>
        PRIORITIES.indexOf(left.priority) - PRIORITIES.indexOf(right.priority) ||
        right.timestamp.localeCompare(left.timestamp),
    );
    const getRow = (/** @type {Delivery} */ entry) =>
      this.#rows?.get(entry.id) ?? renderRow(entry, getFeatures(entry)[0]?.properties ?? {}, this.#filter);
    this.#rows = new Map(sorted.map((entry) => [entry.id, getRow(entry)]));
    updateChildren(list, [...this.#rows.values()]);
    // A small shape must not lie under a large one.
    const layers = entries
      .toSorted((left, right) => computeExtent(right) - computeExtent(left))
      .map((entry) => ({
        geometries: getFeatures(entry).flatMap(({ geometry }) => geometry ?? []),
        className: entry.priority ?? "routine",
        link: { href: `#message=${entry.id}`, title: `${entry.subject} (${entry.sender})` },
      }));
    const frame = computeFrame(this.#filter);
    // A frame beyond 180° is a box across the antimeridian.
    const bbox = frame?.flatMap(([longitude, latitude]) => [
      Math.abs(longitude) > 180 ? longitude - 360 * Math.sign(longitude) : longitude,
      latitude,
    ]);
    mapContainer.replaceChildren(renderLayers(layers, bbox, frame) ?? "");
  }
}

/**
 * Returns the width plus the height of an entry's area in degrees.
 * @param {Delivery} entry
 */
function computeExtent({ bbox: [west = -180, south = -90, east = 180, north = 90] = [] }) {
  return east - west + (east < west ? 360 : 0) + north - south;
}

/** @param {string[][]} fields Names and values. */
function formatFragment(fields) {
  return `#${new URLSearchParams([["view", "state"], ...fields.filter(([, value]) => value)])}`;
}

/**
 * Returns two corners of the selected area, so that no distant or huge shape sets the scale. The node has validated `filter`.
 * @param {URLSearchParams} filter
 * @returns {Position[] | undefined}
 */
function computeFrame(filter) {
  const [bbox, near] = ["bbox", "near"].map((name) => filter.get(name)?.split(",").map(Number));
  if (bbox) {
    const [west = 0, south = 0, east = 0, north = 0] = bbox;
    return [
      [west, south],
      [east < west ? east + 360 : east, north],
    ];
  }
  if (!near) return undefined;
  const [latitude = 0, longitude = 0, meters = 0] = near;
  const height = Math.min(meters / METERS_PER_DEGREE, 90);
  const width = Math.min(height / Math.cos((latitude * Math.PI) / 180), 180);
  return [-1, 1].map((sign) => [longitude + sign * width, Math.max(-90, Math.min(latitude + sign * height, 90))]);
}

/**
 * @param {Delivery} entry
 * @param {Record<string, unknown>} properties Those of its first feature.
 * @param {URLSearchParams} filter
 */
function renderRow(entry, properties, filter) {
  const { id, sender, timestamp, bbox } = entry;
  const [headline, text] = [
    properties.headline ?? properties.event ?? properties.title ?? properties.name,
    properties.instruction ?? properties.text ?? properties.description,
  ].map((value) => String(value ?? "").replace(new RegExp(`^(.{${MAX_TEXT_LENGTH}}).+`, "su"), "$1…"));
  const isExercise = properties.msgType !== undefined && properties.status !== "Actual";
  const otherFields = [...filter].filter(([name]) => !["bbox", "near"].includes(name));
  const createAction = (/** @type {string[]} */ ...[label = "", href]) =>
    createElement("a", { className: "action", href }, label);
  const article = createElement(
    "article",
    {},
    createElement(
      "div",
      { className: "row" },
      createElement("bdi", { className: "sender" }, sender),
      createElement("time", { className: "muted", dateTime: timestamp }, `Written ${formatTime(timestamp)}`),
      isExercise ? createBadge("Not an actual alert", "warning") : "",
    ),
    ...renderAttributes(entry),
    createElement("p", { className: "headline", dir: "auto" }, ...(headline ? [headline] : [])),
    createElement("p", { className: "payload", dir: "auto" }, ...(text ? [text] : [])),
    createElement(
      "div",
      { className: "row" },
      createAction("Open", `#message=${id}`),
      bbox
        ? createAction("Show this area", formatFragment([...otherFields, ["bbox", String(bbox)]]))
        : createElement("span", { className: "muted" }, "Applies everywhere"),
    ),
  );
  return createElement("li", {}, article);
}
