// A copy of the current state's entries that match a filter, without payloads. The node's records keep it current.

/** @import { Delivery } from "./types.js" */

import { ApiError, INCOMPLETE_HEADER, getRecords, hasPassed, sendRequest } from "./api.js";
import { getEntryKey, parseIncompleteSenders } from "./entries.js";

/** Urgent entries may exceed it. */
const MAX_LISTED_COUNT = 1000;
/** The entries beyond the listed ones replace those that end, without another query. */
const MAX_RETAINED_COUNT = 2 * MAX_LISTED_COUNT;
/** No record reports the entries that a node fetches while its state is incomplete. */
const INCOMPLETE_READ_INTERVAL_MS = 2000;
const PRIORITIES = ["urgent", "important", undefined];

export class StateFollower {
  /** @type {Delivery[] | undefined} The listed entries, the most urgent and the newest first. */
  entries;
  /** Whether entries that are not urgent are omitted. */
  hasMore = false;
  /** @type {string | null} The value of `Nuhaven-Incomplete` that applies to `entries`. */
  incompleteness = null;
  /** When the last successful request started, by this browser's clock. `entries` has all earlier changes. */
  confirmationTime = 0;
  /** @type {Map<string, Delivery>} By sender and subject. */
  #retained = new Map();
  #isTruncated = false;
  /** @type {string | undefined} */
  #cursor;
  #readTime = 0;
  #filter;

  /** @param {URLSearchParams} filter */
  constructor(filter) {
    this.#filter = filter;
  }

  /** Applies the changes since the last call, or reads the state again if the node cannot list them. */
  async updateEntries() {
    let startTime = Date.now();
    const ignoreRefusal = (/** @type {unknown} */ error) => {
      if (!(error instanceof ApiError)) throw error;
    };
    try {
      if (!(this.#cursor && (await this.#readChanges(this.#cursor).catch(ignoreRefusal)))) {
        [startTime, this.#cursor] = [Date.now(), undefined];
        await this.#readState();
      }
      this.confirmationTime = startTime;
    } finally {
      if (this.confirmationTime > 0) this.#selectEntries();
    }
  }

  /** The node lists entries by sender, so a limit may omit urgent ones. Those then need queries of their own. */
  async #readState() {
    const filter = new URLSearchParams(this.#filter);
    const readEntries = (/** @type {string} */ limit) =>
      getRecords(`v1/state?${filter}&provisional=true&payload=false${limit}`);
    const pages = [];
    for (const priority of ["routine", "important", "urgent"].slice(findPriorityIndex(filter))) {
      if (pages.length > 0) filter.set("min_priority", priority);
      const page = await readEntries(priority === "urgent" ? "" : `&limit=${MAX_RETAINED_COUNT}`);
      pages.push(page);
      if (page.records.length < MAX_RETAINED_COUNT) break;
    }
    const entries = /** @type {Delivery[]} */ (pages.flatMap(({ records }) => records));
    this.#retained = new Map(entries.map((entry) => [getEntryKey(entry), entry]));
    this.#isTruncated = pages.length > 1;
    this.incompleteness = pages.map(({ headers }) => headers.get(INCOMPLETE_HEADER)).find(Boolean) ?? null;
    // The records after the first answer also apply to the later ones.
    this.#cursor = pages[0]?.endCursor;
    this.#readTime = Date.now();
  }

  /**
   * Returns false if the state must be read again.
   * @param {string} cursor
   */
  async #readChanges(cursor) {
    const query = new URLSearchParams(this.#filter);
    if (!query.has("subject")) query.set("subject", "*");
    const parameters = { after: cursor, state: "true", payload: "false", limit: String(MAX_RETAINED_COUNT) };
    // The second request selects no entry. Its header is the node's verdict on its own state.
    const [{ records, headers, endCursor }, verdict] = await Promise.all([
      getRecords(`v1/deliveries?${query}&${new URLSearchParams(parameters)}`),
      sendRequest("v1/state?provisional=true&limit=0&until=1970-01-01T00:00:00Z"),
    ]);
    if (records.length === MAX_RETAINED_COUNT || verdict.headers.get(INCOMPLETE_HEADER) !== this.incompleteness) {
      return false;
    }
    for (const record of records) {
      if (!("id" in record)) return false;
      if (record.cancel || record.leaves_filter) this.#retained.delete(getEntryKey(record));
      else this.#retained.set(getEntryKey(record), record);
    }
    // The cursor of a state query also identifies the changes that no record expresses, so it stays while it can.
    if (endCursor !== headers.get("Nuhaven-Cursor")) this.#cursor = endCursor;
    const isFetching = parseIncompleteSenders(this.incompleteness).hasOthers;
    if (isFetching && Date.now() - this.#readTime > INCOMPLETE_READ_INTERVAL_MS) return false;
    return !this.#isTruncated || this.#retained.size > MAX_LISTED_COUNT;
  }

  #selectEntries() {
    for (const [key, { expires }] of this.#retained) if (hasPassed(expires)) this.#retained.delete(key);
    const sorted = [...this.#retained.values()].sort(
      (left, right) =>
        PRIORITIES.indexOf(left.priority) - PRIORITIES.indexOf(right.priority) ||
        Number(left.timestamp < right.timestamp) - Number(left.timestamp > right.timestamp),
    );
    const urgentCount = sorted.findLastIndex(({ priority }) => priority === "urgent") + 1;
    for (const entry of sorted.slice(Math.max(MAX_RETAINED_COUNT, urgentCount))) {
      this.#retained.delete(getEntryKey(entry));
      this.#isTruncated = true;
    }
    this.entries = sorted.slice(0, Math.max(MAX_LISTED_COUNT, urgentCount));
    this.hasMore = this.#isTruncated || sorted.length > this.entries.length;
  }
}

/**
 * Returns 0 for an absent or invalid `min_priority`, which the first query passes to the node.
 * @param {URLSearchParams} filter
 */
function findPriorityIndex(filter) {
  return ["important", "urgent"].indexOf(filter.get("min_priority") ?? "") + 1;
}
