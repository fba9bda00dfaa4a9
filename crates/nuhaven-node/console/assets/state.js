// The current state: a map and a list of the entries in an area. Every field is untrusted.

/** @import { Layer } from "./map.js" */
/** @import { Box, Delivery, Feature, FeatureCollection } from "./types.js" */
/**
 * @typedef {object} Row
 * @property {Delivery} entry
 * @property {HTMLLIElement} item
 * @property {HTMLElement} content
 * @property {Layer} [layer] Present once the content is loaded.
 * @property {number} loadTime When the content must be loaded again, by the node's clock.
 * @property {CaptionReader} [caption] Present if the entry is a file.
 */

import { RowAnchor } from "./anchor.js";
import { ApiError, INCOMPLETE_HEADER, describeError, estimateNodeTime, getJson, sendRequest, sleep } from "./api.js";
import { CaptionReader } from "./caption.js";
import { createButton, getElement, isInViewport, setRowMark, setText, updateChildren } from "./dom.js";
import { parseIncompleteSenders, takeBatch } from "./entries.js";
import { renderEntry, renderEntryContent, renderText } from "./entry.js";
import { enableRowNavigation } from "./focus.js";
import { StateFollower } from "./follower.js";
import { formatCount, formatTime } from "./format.js";
import { renderLayers } from "./map.js";
import { downloadFile } from "./payload.js";
import { collectShapes } from "./shapes.js";

/** Each request continues the node's stream at a cursor. An open one per tab would exhaust the browser's connections. */
const POLL_INTERVAL_MS = 400;
/** The federation's latency requirement. An older list has a warning. */
const MAX_AGE_MS = 2000;
const RETRY_DELAY_MS = 1000;
const MAX_NAMED_SENDER_COUNT = 10;
const METERS_PER_DEGREE = 111_000;

const form = getElement("state-filter", HTMLFormElement);
const inputs = /** @type {NodeListOf<HTMLInputElement>} */ (form.querySelectorAll("[name]"));
const list = getElement("state-entries", HTMLOListElement);
const mapContainer = getElement("state-map", HTMLElement);
const downloads = getElement("state-downloads", HTMLElement);
const anchor = new RowAnchor(list, getElement("state-scroller", HTMLElement));
enableRowNavigation(list);

export class StateView {
  /** @type {Map<string, Row>} By message id, in the order of the list. */
  #rows = new Map();
  /** @type {Layer[]} */
  #layers = [];
  #isStopped = false;
  #isLoadingContent = false;
  /** The causes of the last failures, until the same kind of request succeeds. */
  #errors = { entries: "", content: "", download: "" };
  #filter = new URLSearchParams();
  #follower;

  /** @param {string} fragment That of the URL. */
  constructor(fragment) {
    this.fragment = fragment;
    const parameters = new URLSearchParams(fragment.slice(1));
    for (const input of inputs) {
      input.value = parameters.get(input.name) ?? "";
      if (input.value) this.#filter.set(input.name, input.value);
    }
    this.#follower = new StateFollower(this.#filter);
    form.onsubmit = (event) => {
      event.preventDefault();
      location.hash = formatFragment([...inputs].map(({ name, value }) => [name, value.trim()]));
    };
    list.replaceChildren();
    mapContainer.replaceChildren();
    downloads.replaceChildren(
      createButton("Download the map (GeoJSON)", () => this.#downloadFeed("current.geojson")),
      createButton("Download the alerts (Atom)", () => this.#downloadFeed("cap.atom")),
    );
    this.#repeatTask(() => this.#updateEntries(), POLL_INTERVAL_MS);
    this.#repeatTask(() => this.#loadCaptions(), RETRY_DELAY_MS);
    // The warning must appear while a request is blocked.
    this.#repeatTask(() => this.#renderView(), POLL_INTERVAL_MS);
  }

  stopPolling() {
    this.#isStopped = true;
  }

  /**
   * @param {() => Promise<void> | void} runTask
   * @param {number} intervalMs
   */
  async #repeatTask(runTask, intervalMs) {
    while (!this.#isStopped) {
      await runTask();
      await sleep(intervalMs);
    }
  }

  /**
   * The name of the file shows whether the state was incomplete.
   * @param {string} name
   */
  async #downloadFeed(name) {
    try {
      const { text, headers } = await sendRequest(`v1/feeds/${name}?${this.#filter}&provisional=true`);
      downloadFile(headers.has(INCOMPLETE_HEADER) ? `incomplete-${name}` : name, text);
      this.#errors.download = "";
    } catch (error) {
      this.#errors.download = `No download: ${describeError(error)}.`;
    }
  }

  async #updateEntries() {
    try {
      await this.#follower.updateEntries();
      this.#errors.entries = "";
    } catch (error) {
      if (error instanceof ApiError && error.status === 400 && !this.#follower.entries && !this.#isStopped) {
        this.stopPolling();
        downloads.replaceChildren();
        setText("state-summary", "");
        return setText("state-warning", `Invalid selection: ${error.message}`);
      }
      this.#errors.entries = `Not updating: ${describeError(error)}.`;
    }
    const otherFields = [...this.#filter].filter(([name]) => !["bbox", "near"].includes(name));
    const createRow = (/** @type {Delivery} */ entry) => {
      const areaLink = formatFragment([...otherFields, ["bbox", String(entry.bbox)]]);
      return { entry, ...renderEntry(entry, areaLink), loadTime: 0 };
    };
    this.#rows = new Map(
      this.#follower.entries?.map((entry) => [entry.id, this.#rows.get(entry.id) ?? createRow(entry)]),
    );
    this.#loadContent();
    this.#renderView();
  }

  /** Loads the text and the shapes of each entry once, in the order of the list. It does not delay the list's changes. */
  async #loadContent() {
    if (this.#isLoadingContent) return;
    this.#isLoadingContent = true;
    while (!this.#isStopped) {
      const now = Date.parse(estimateNodeTime());
      const dueRows = [...this.#rows.values()].filter(({ loadTime }) => loadTime <= now);
      const { batch, query } = takeBatch(dueRows.map(({ entry }) => entry));
      if (batch.length === 0) break;
      /** @type {Map<unknown, Feature[]>} */
      const featuresById = new Map(batch.map(({ id }) => [id, []]));
      try {
        /** @type {FeatureCollection} */
        const { features } = await getJson(`v1/feeds/current.geojson?${query}`);
        for (const feature of features) featuresById.get(feature.properties?.message_id)?.push(feature);
        this.#errors.content = "";
      } catch (error) {
        this.#errors.content = `Texts and shapes are missing: ${describeError(error)}.`;
      }
      this.#renderView(() => {
        for (const row of dueRows.slice(0, batch.length)) this.#setContent(row, featuresById.get(row.entry.id) ?? []);
      });
    }
    this.#isLoadingContent = false;
  }

  /**
   * @param {Row} row
   * @param {Feature[]} features Empty if the request has failed, or the entry has just ended.
   */
  #setContent(row, features) {
    const retryTime = Date.parse(estimateNodeTime()) + RETRY_DELAY_MS;
    // The blocks of an alert can expire before their entry.
    const expiryTimes = features.map(({ properties }) => Date.parse(String(properties?.expires)) || Infinity);
    row.loadTime = Math.max(retryTime, features.length > 0 ? Math.min(...expiryTimes) : 0);
    if (features.length === 0) return;
    const { entry } = row;
    row.content.replaceChildren(...renderEntryContent(entry, features, computeArea(this.#filter)));
    row.caption = entry.file_name ? new CaptionReader(entry) : undefined;
    row.layer = {
      shapes: collectShapes(features.flatMap(({ geometry }) => geometry ?? [])),
      className: entry.priority ?? "routine",
      link: { href: `#message=${entry.id}`, title: `${entry.subject} (${entry.sender})` },
    };
  }

  /** A caption arrives after its file, or never, so only the rows on the screen ask for one. */
  async #loadCaptions() {
    for (const { caption, item, content } of [...this.#rows.values()]) {
      if (this.#isStopped || !caption || caption.text !== undefined || !isInViewport(item)) continue;
      // The other requests report a failure of the node.
      await caption.readReplies().catch(() => {});
      if (caption.text) this.#renderView(() => content.append(...renderText(caption.text, "payload")));
    }
  }

  #renderView(updateRows = () => {}) {
    if (this.#isStopped) return;
    anchor.preservePosition((anchorItem) => {
      updateRows();
      const rows = [...this.#rows.values()];
      this.#renderStatus(rows.filter(({ layer }) => !layer).length);
      this.#renderMap(rows);
      /** @type {Element[]} */
      const items = rows.map(({ item }) => item);
      // The removal of the row under the pointer would put another one there.
      if (anchorItem && !items.includes(anchorItem)) {
        setRowMark(anchorItem, "Replaced or ended");
        const listed = new Set(items);
        let next = anchorItem.nextElementSibling;
        while (next && !listed.has(next)) next = next.nextElementSibling;
        items.splice(next ? items.indexOf(next) : items.length, 0, anchorItem);
      }
      updateChildren(list, items);
    });
  }

  /** @param {number} loadingCount */
  #renderStatus(loadingCount) {
    const { entries, hasMore, incompleteness, confirmationTime } = this.#follower;
    const isOutdated = entries && (this.#errors.entries || Date.now() - confirmationTime > MAX_AGE_MS);
    const warnings = [
      isOutdated && `Not current: this is the state of ${formatTime(new Date(confirmationTime).toISOString())}.`,
      this.#errors.entries || (loadingCount > 0 && this.#errors.content),
      incompleteness && describeIncompleteness(incompleteness),
      hasMore && "Not all updates are listed, but every urgent one is. Narrow the selection.",
      this.#errors.download,
    ];
    setText("state-warning", warnings.filter(Boolean).join(" "));
    if (!entries) setText("state-summary", this.#errors.entries ? "" : "Loading…");
    else if (loadingCount > 0) setText("state-summary", `Loading ${formatCount(loadingCount, "update")}…`);
    else setText("state-summary", `${formatCount(this.#rows.size, "current update")}, the most urgent first`);
  }

  /** @param {Row[]} rows */
  #renderMap(rows) {
    // A small shape must not lie under a large one.
    const layers = rows
      .toSorted((left, right) => computeExtent(right.entry) - computeExtent(left.entry))
      .flatMap(({ layer }) => layer ?? []);
    if (layers.length === this.#layers.length && layers.every((layer, index) => layer === this.#layers[index])) return;
    this.#layers = layers;
    mapContainer.replaceChildren(renderLayers(layers, computeArea(this.#filter)) ?? "");
  }
}

/** @param {string} value Of the header `Nuhaven-Incomplete`. */
function describeIncompleteness(value) {
  const { names, hasOthers } = parseIncompleteSenders(value);
  const omittedCount = names.length - MAX_NAMED_SENDER_COUNT;
  const senders =
    names.slice(0, MAX_NAMED_SENDER_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
  return [
    hasOthers && "Incomplete: this node is behind, so updates may be missing or outdated.",
    senders && `Incomplete: updates of ${senders} may be missing or outdated.`,
  ]
    .filter(Boolean)
    .join(" ");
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
 * Returns a box around the selected area. The node has validated `filter`.
 * @param {URLSearchParams} filter
 * @returns {Box | undefined}
 */
function computeArea(filter) {
  const [bbox, near] = ["bbox", "near"].map((name) => filter.get(name)?.split(",").map(Number));
  if (bbox) {
    const [west = 0, south = 0, east = 0, north = 0] = bbox;
    return [west, south, east < west ? east + 360 : east, north];
  }
  if (!near) return undefined;
  const [latitude = 0, longitude = 0, meters = 0] = near;
  const height = meters / METERS_PER_DEGREE;
  const [south, north] = [Math.max(latitude - height, -90), Math.min(latitude + height, 90)];
  const width = Math.min(height / Math.cos((Math.max(-south, north) * Math.PI) / 180), 180);
  return [longitude - width, south, longitude + width, north];
}
