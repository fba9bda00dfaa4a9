// The messages that a feed has passed. Unlike a cursor, a checkpoint stays valid when the node loses its log.

/** @import { LastSeen, StreamLine } from "./types.js" */

import { ApiError, getJson } from "./api.js";
import { oldestCursor } from "./health.js";

/** The low bits of `seq` are the index within an incarnation. */
const INDEX_BIT_COUNT = 18n;
/** The node's checkpoint has an entry per incarnation in the federation, so it is requested rarely. */
const REFRESH_INTERVAL_MS = 300_000;

export class Checkpoint {
  /** @type {Map<string, LastSeen>} By sender and incarnation. */
  #entries = new Map();
  /** @type {string | undefined} */
  #federation;
  #refreshTime = -Infinity;
  /** The `oldestCursor` before the last refresh. */
  #logStart = "";

  /** Whether the checkpoint also covers the records that precede the feed's first page. */
  get isInitialized() {
    return this.#federation !== undefined;
  }

  /**
   * Calls `readToEnd`, and advances past its lines. Periodically, and whenever the node has pruned, it also advances
   * past the records that were skipped, so that retention does not overtake it.
   * @template {{ lines: StreamLine[] }} Page
   * @param {() => Promise<Page>} readToEnd Accounts for every record up to the end of the log.
   */
  async trackRead(readToEnd) {
    const logStart = oldestCursor;
    const isRefreshDue = logStart !== this.#logStart || performance.now() - this.#refreshTime >= REFRESH_INTERVAL_MS;
    const logEnd = isRefreshDue && (await getJson("v1/checkpoint?provisional=true").catch(ignoreUnavailable));
    const page = await readToEnd();
    if (logEnd) {
      this.#federation = logEnd.checkpoint.federation;
      this.#refreshTime = performance.now();
      this.#logStart = logStart;
      this.#addEntries(logEnd.checkpoint.last_seen);
    }
    this.addLines(page.lines);
    return page;
  }

  /** @param {StreamLine[]} lines */
  addLines(lines) {
    for (const line of lines) {
      if ("id" in line) this.#addEntries([line]);
      else if ("alias" in line) this.#addEntries([line.alias]);
      else if ("gap" in line) this.#addEntries([{ sender_id: line.gap.sender_id, seq: line.gap.last_seq }]);
      else if ("heartbeat" in line) this.#addEntries(line.heartbeat.last_seen ?? []);
    }
  }

  toJSON() {
    return { federation: this.#federation, last_seen: [...this.#entries.values()] };
  }

  /** @param {LastSeen[]} entries */
  #addEntries(entries) {
    for (const { sender_id, seq } of entries) {
      const key = `${sender_id}:${BigInt(seq) >> INDEX_BIT_COUNT}`;
      if (BigInt(seq) > BigInt(this.#entries.get(key)?.seq ?? -1)) this.#entries.set(key, { sender_id, seq });
    }
  }
}

/**
 * Rethrows every error except a 503. A node that cannot give a checkpoint may still serve its log.
 * @param {unknown} error
 * @returns {undefined}
 */
function ignoreUnavailable(error) {
  if (!(error instanceof ApiError && error.status === 503)) throw error;
}
