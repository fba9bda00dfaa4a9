// Display of a CAP alert or a map, from the features into which the node converts it. Every property is untrusted.

/** @import { Delivery, Feature, FeatureCollection } from "./types.js" */

import { hasExpired, sortAlertBlocks } from "./alert.js";
import { ApiError, getJson, sleep } from "./api.js";
import { CAP_MEDIA_TYPE, GEOJSON_MEDIA_TYPE, getMediaType } from "./content.js";
import { createBadge, createButton, createElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { renderLayers } from "./map.js";
import { renderPayload } from "./payload.js";
import { UNCUT_EDGE_TEXT, collectShapes, hasUncutEdge } from "./shapes.js";

const RETRY_DELAY_MS = 2000;
/** These bound the size of a row. The source has the rest. */
const MAX_ITEM_COUNT = 20;
const MAX_TEXT_LENGTH = 4000;

/**
 * An alert or a map loads on becoming visible. It has a fixed height, so that loading it moves nothing.
 * @param {Delivery} delivery
 */
export function renderContent(delivery) {
  const mediaType = getMediaType(delivery);
  if (![CAP_MEDIA_TYPE, GEOJSON_MEDIA_TYPE].includes(mediaType)) return renderPayload(delivery);
  const view = createElement("div", { className: "document muted" }, "Loading…");
  const sourceButton = createButton("Show the source", () => sourceButton.replaceWith(renderPayload(delivery)));
  const container = createElement("div", {}, view, sourceButton);
  const observer = new IntersectionObserver(async (entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    observer.disconnect();
    try {
      view.replaceWith(renderFeatures(await getJson(`v1/messages/${delivery.id}/features`), mediaType));
    } catch (error) {
      if (error instanceof ApiError && [404, 422].includes(error.status)) {
        const note = createElement("p", { className: "muted" }, `Shown as text: ${error.message}`);
        container.replaceChildren(note, renderPayload(delivery));
      } else {
        // The payload is readable without the node.
        if (sourceButton.isConnected) sourceButton.replaceWith(renderPayload(delivery));
        await sleep(RETRY_DELAY_MS);
        if (view.isConnected) observer.observe(view);
      }
    }
  });
  observer.observe(view);
  return container;
}

/**
 * @param {FeatureCollection} collection
 * @param {string} mediaType
 */
function renderFeatures({ features }, mediaType) {
  const isAlert = mediaType === CAP_MEDIA_TYPE;
  const items = isAlert ? Object.values(sortAlertBlocks(features)).flat() : features;
  const shapes = collectShapes(features.flatMap(({ geometry }) => geometry ?? []));
  const omittedCount = items.length - MAX_ITEM_COUNT;
  const text = createElement(
    "div",
    { className: "document-text", tabIndex: 0, role: "group", ariaLabel: isAlert ? "Alert" : "Features" },
    ...(isAlert ? [] : renderText(`Map with ${formatCount(features.length, "feature")}`, "headline")),
    ...renderText(hasUncutEdge(shapes) ? UNCUT_EDGE_TEXT : "", "warning"),
    ...items.slice(0, MAX_ITEM_COUNT).flatMap(isAlert ? renderAlertInfo : renderProperties),
    ...renderText(omittedCount > 0 ? `The source has ${omittedCount} more.` : "", "muted"),
  );
  return createElement("div", { className: "document" }, text, renderLayers([{ shapes }]) ?? "");
}

/** @param {Feature} feature */
function renderAlertInfo(feature) {
  const { status, msgType, headline, event, note, identifier, severity, urgency, certainty, ...details } =
    /** @type {Record<string, string>} */ (feature.properties);
  const labels = [
    hasExpired(feature) && `Expired at ${formatTime(String(details.expires))}`,
    status !== "Actual" && `${status}: not an actual alert`,
    details.scope !== "Public" && `Not a public alert: ${details.scope}`,
    msgType !== "Alert" && `CAP ${msgType}`,
  ];
  const ratings = Object.entries({ Severity: severity, urgency, certainty }).filter(([, value]) => value);
  return [
    createElement(
      "div",
      { className: "row" },
      ...labels.flatMap((label) => (label ? createBadge(label, "warning") : [])),
    ),
    ...renderText(headline ?? event ?? note ?? identifier, "headline"),
    ...renderText(ratings.map((rating) => rating.join(": ")).join(", "), "muted"),
    ...[details.instruction, details.description].flatMap((text) => renderText(text)),
    ...renderText(details.areaDesc && `Area: ${details.areaDesc}`, "muted"),
  ];
}

/** @param {Feature} feature */
function renderProperties({ properties }) {
  const formatValue = (/** @type {unknown} */ value) => (typeof value === "string" ? value : JSON.stringify(value));
  const entries = Object.entries(properties ?? {}).filter(([, value]) => value !== null);
  return renderText(entries.map(([name, value]) => `${name}: ${formatValue(value)}`).join(" · "));
}

/**
 * Returns no element for an empty text.
 * @param {string | undefined} text
 */
function renderText(text, className = "") {
  if (!text) return [];
  const shown = text.length > MAX_TEXT_LENGTH ? `${text.slice(0, MAX_TEXT_LENGTH).replace(/\p{Cs}$/u, "")}…` : text;
  return [createElement("p", { className, dir: "auto" }, shown)];
}
