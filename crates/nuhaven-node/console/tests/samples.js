// A valid CAP alert and a valid map.

import { readFileSync } from "node:fs";

const readSample = (/** @type {string} */ name) =>
  readFileSync(new URL(`../../../nuhaven-formats/tests/samples/${name}`, import.meta.url), "utf8");
export const [ALERT, MAP] = [readSample("flood.cap"), readSample("fire.geojson")];
