// One row of the current state. Every field and property is untrusted.

/** @import { Box, Delivery, Feature } from "./types.js" */

import { sortAlertBlocks } from "./alert.js";
import { renderAttributes } from "./attributes.js";
import { CAP_MEDIA_TYPE, GEOJSON_MEDIA_TYPE, getMediaType } from "./content.js";
import { createBadge, createElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { UNCUT_EDGE_TEXT, collectShapes, hasUncutEdge, touchesBox } from "./shapes.js";

const MAX_TEXT_LENGTH = 400;
/** Of the blocks of an alert, and of the names in a map. */
const MAX_ITEM_COUNT = 20;

/**
 * Returns the row, and the container of its content.
 * @param {Delivery} entry
 * @param {string} areaLink The URL fragment that selects the entry's area.
 */
export function renderEntry(entry, areaLink) {
  const { id, sender, timestamp, bbox, links } = entry;
  const createAction = (/** @type {string[]} */ ...[label = "", href]) =>
    createElement("a", { className: "action", href }, label);
  const content = createElement("div", { className: "entry-content" }, ...renderText("Loading…", "muted"));
  const article = createElement(
    "article",
    {},
    createElement(
      "div",
      { className: "row" },
      createElement("bdi", { className: "sender" }, sender),
      createElement("time", { className: "muted", dateTime: timestamp }, `Written ${formatTime(timestamp)}`),
    ),
    ...renderAttributes(entry),
    content,
    createElement(
      "div",
      { className: "row" },
      createAction(
        links.length > 0 ? `Open, with ${formatCount(links.length, "cited message")}` : "Open",
        `#message=${id}`,
      ),
      bbox
        ? createAction("Show this area", areaLink)
        : createElement("span", { className: "muted" }, "Applies everywhere"),
    ),
  );
  return { item: createElement("li", {}, article), content };
}

/**
 * @param {Delivery} entry
 * @param {Feature[]} features Those of the entry in the node's GeoJSON feed.
 * @param {Box} [area] The selected area.
 */
export function renderEntryContent(entry, features, area) {
  const { text, feed_notice } = features[0]?.properties ?? {};
  const shapes = collectShapes(features.flatMap(({ geometry }) => geometry ?? []));
  const warning = renderText(hasUncutEdge(shapes) ? UNCUT_EDGE_TEXT : "", "warning");
  if (feed_notice) return [...renderText(`Open this update to read it: ${feed_notice}`, "warning"), ...warning];
  const mediaType = getMediaType(entry);
  if (mediaType === CAP_MEDIA_TYPE) return renderAlert(features, area);
  if (text !== undefined) return renderText(text, "payload");
  const isMap = mediaType === GEOJSON_MEDIA_TYPE || features.length > 1 || features.some(getFeatureName);
  return isMap ? [...renderMapSummary(features), ...warning] : [];
}

/**
 * Each block names its area, because the blocks of one alert can give opposite instructions.
 * @param {Feature[]} features
 * @param {Box} [area]
 */
function renderAlert(features, area) {
  const { status, msgType, scope } = features[0]?.properties ?? {};
  if (msgType === undefined) return renderText("Open this update to read it: it is not a valid alert.", "warning");
  const { originals, translations } = sortAlertBlocks(features);
  // An area without a shape may be anywhere.
  const isLocal = (/** @type {Feature} */ { geometry, properties }) =>
    !area || !geometry || properties?.unlocated_areas !== undefined || touchesBox(collectShapes([geometry]), area);
  const [local, distant] = [originals.filter(isLocal), originals.filter((feature) => !isLocal(feature))];
  const labels = [status !== "Actual" && "Not an actual alert", scope !== "Public" && `Not a public alert: ${scope}`];
  const badges = labels.flatMap((label) => (label ? createBadge(label, "warning") : []));
  return [
    ...(badges.length > 0 ? [createElement("div", { className: "row" }, ...badges)] : []),
    ...(local.length > 0
      ? [...renderBlocks(local), ...renderCollapsed("for other areas", distant)]
      : [...renderText("Its shapes lie outside the selected area.", "muted"), ...renderBlocks(distant)]),
    ...renderCollapsed("in other languages", translations),
  ];
}

/**
 * @param {string} label
 * @param {Feature[]} features
 */
function renderCollapsed(label, features) {
  if (features.length === 0) return [];
  const summary = createElement("summary", {}, `${formatCount(features.length, "part")} ${label}`);
  return [createElement("details", {}, summary, ...renderBlocks(features))];
}

/** @param {Feature[]} features */
function renderBlocks(features) {
  const blocks = features.slice(0, MAX_ITEM_COUNT).map(({ properties }) => {
    const { headline, event, note, instruction, description, areaDesc } = properties ?? {};
    return createElement(
      "div",
      { className: "alert-block" },
      ...renderText(headline ?? event ?? note, "headline"),
      ...renderText(areaDesc && `For ${areaDesc}`, "muted"),
      ...renderText(instruction ?? description, "payload"),
    );
  });
  const omittedCount = features.length - blocks.length;
  const note = omittedCount > 0 && `${formatCount(omittedCount, "more part")}. Select a smaller area to see yours.`;
  return [...blocks, ...renderText(note || "", "warning")];
}

/**
 * No single feature stands for a map with several.
 * @param {Feature[]} features
 */
function renderMapSummary(features) {
  const names = [...new Set(features.flatMap((feature) => getFeatureName(feature) ?? []))];
  if (features.length === 1 && names.length === 1) {
    const { description, source_text } = features[0]?.properties ?? {};
    return [...renderText(names[0], "headline"), ...renderText(description ?? source_text, "payload")];
  }
  const omittedCount = names.length - MAX_ITEM_COUNT;
  return [
    ...renderText(`Map with ${formatCount(features.length, "feature")}`, "headline"),
    ...renderText(names.slice(0, MAX_ITEM_COUNT).join(" · ") + (omittedCount > 0 ? " …" : ""), "payload"),
  ];
}

/** @param {Feature} feature */
function getFeatureName({ properties }) {
  const name = properties?.headline ?? properties?.title ?? properties?.name ?? properties?.description;
  return name === undefined || name === null ? undefined : String(name);
}

/**
 * Returns no element for an empty or absent value.
 * @param {unknown} value
 * @param {string} className
 */
export function renderText(value, className) {
  const text = String(value ?? "").replace(new RegExp(`^(.{${MAX_TEXT_LENGTH}}).+`, "su"), "$1…");
  return text ? [createElement("p", { className, dir: "auto" }, text)] : [];
}
