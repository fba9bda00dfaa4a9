// The order in which the `<info>` blocks of a CAP alert are displayed. The node converts each block into a feature.

/** @import { Feature } from "./types.js" */

import { hasPassed } from "./api.js";

const SEVERITIES = ["Minor", "Moderate", "Severe", "Extreme"];
const URGENCIES = ["Future", "Expected", "Immediate"];

/**
 * Returns the blocks with the gravest first and the expired last. Of those with equal areas and ratings, the ones that
 * are not in the reader's best language are returned separately.
 * @param {Feature[]} features
 */
export function sortAlertBlocks(features) {
  const blocks = features.map((feature) => {
    const { severity, urgency, certainty, language, unlocated_areas } = feature.properties ?? {};
    const key = JSON.stringify([severity, urgency, certainty, feature.geometry, unlocated_areas, hasExpired(feature)]);
    return { feature, key, language: String(language ?? "en-US").toLowerCase() };
  });
  /** @type {Map<string, string>} */
  const bestLanguages = new Map();
  for (const { key, language } of blocks) {
    const best = bestLanguages.get(key);
    if (best === undefined || rankLanguage(language) < rankLanguage(best)) bestLanguages.set(key, language);
  }
  blocks.sort((left, right) => computeGravity(right.feature) - computeGravity(left.feature));
  const selectBlocks = (/** @type {boolean} */ isBest) =>
    blocks
      .filter(({ key, language }) => (bestLanguages.get(key) === language) === isBest)
      .map(({ feature }) => feature);
  return { originals: selectBlocks(true), translations: selectBlocks(false) };
}

/**
 * A lower rank is better. The browser's languages come in their order, each before its other regional variants.
 * @param {string} tag In lower case.
 */
function rankLanguage(tag) {
  const preferred = navigator.languages.map((language) => language.toLowerCase());
  const index = preferred.findIndex((language) => language.split("-")[0] === tag.split("-")[0]);
  return index < 0 ? 2 * preferred.length : 2 * index + Number(preferred[index] !== tag);
}

/** @param {Feature} feature */
export function hasExpired({ properties }) {
  return hasPassed(/** @type {string | undefined} */ (properties?.expires));
}

/** @param {Feature} feature */
function computeGravity(feature) {
  const [severity, urgency] = [String(feature.properties?.severity), String(feature.properties?.urgency)];
  if (urgency === "Past" || hasExpired(feature)) return Number.MIN_SAFE_INTEGER;
  return SEVERITIES.indexOf(severity) * (URGENCIES.length + 1) + URGENCIES.indexOf(urgency);
}
