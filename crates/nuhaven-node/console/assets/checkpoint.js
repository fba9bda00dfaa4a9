// The messages that a feed has passed. Unlike a cursor, a checkpoint stays valid when the node loses its log.

/** @import { CheckpointEntry, LastSeen, StreamLine } from "./types.js" */

import { ApiError, getJson, isCursorError } from "./api.js";

/** The low bits of `seq` are the index within an incarnation. */
const INDEX_BIT_COUNT = 18n;

export class Checkpoint {
  /** @type {Map<string, CheckpointEntry>} By sender and incarnation. */
  #entries = new Map();
  /** @type {string | undefined} */
  #federation;
  /** @type {string | undefined} The checkpoint covers the node's log up to this cursor. */
  #cursor;
  /** @type {string | undefined} The end of the last read. */
  #endCursor;

  /** Whether the checkpoint also covers the records that precede the feed's first page. */
  get isInitialized() {
    return this.#federation !== undefined;
  }

  /**
   * Calls `readToEnd`, and advances past its lines. It also advances past the records that earlier reads have skipped,
   * because any node may prune those at any time.
   * @template {{ lines: StreamLine[], endCursor?: string }} Page
   * @param {() => Promise<Page>} readToEnd Accounts for every record up to the end of the log.
   */
  async trackRead(readToEnd) {
    const logEnd = this.#cursor && this.#cursor === this.#endCursor ? undefined : await this.#fetchChanges();
    const page = await readToEnd();
    if (logEnd) {
      this.#federation = logEnd.checkpoint.federation;
      this.#cursor = logEnd.cursor;
      this.#addEntries(logEnd.checkpoint.last_seen);
    }
    this.#endCursor = page.endCursor;
    this.addLines(page.lines);
    return page;
  }

  /** Returns undefined if the node cannot give a checkpoint. It may still serve its log. */
  #fetchChanges() {
    const query = new URLSearchParams({ provisional: "true", ancestors: "true" });
    if (this.#cursor) query.set("after", this.#cursor);
    return getJson(`v1/checkpoint?${query}`).catch((error) => {
      const isUnavailable = error instanceof ApiError && error.status === 503;
      if (isCursorError(error)) this.#cursor = undefined;
      else if (!isUnavailable) throw error;
    });
  }

  /** @param {StreamLine[]} lines */
  addLines(lines) {
    for (const line of lines) {
      if ("id" in line) this.#addEntries([{ sender_id: line.sender_id, seq: line.origin_seq ?? line.seq }]);
      else if ("alias" in line) this.#addEntries([line.alias]);
      else if ("gap" in line) this.#addEntries([{ sender_id: line.gap.sender_id, seq: line.gap.last_seq }]);
      else if ("heartbeat" in line) {
        this.#addEntries(line.heartbeat.last_seen ?? []);
        for (const mark of line.heartbeat.ancestors ?? []) this.#markAncestors(mark);
      }
    }
  }

  toJSON() {
    return { federation: this.#federation, last_seen: [...this.#entries.values()] };
  }

  /** @param {CheckpointEntry[]} entries */
  #addEntries(entries) {
    for (const { sender_id, seq, ancestors } of entries) {
      const key = computeKey(sender_id, seq);
      const entry = this.#entries.get(key) ?? { sender_id, seq };
      if (BigInt(seq) > BigInt(entry.seq)) entry.seq = seq;
      if (ancestors) entry.ancestors = true;
      this.#entries.set(key, entry);
    }
  }

  /** @param {LastSeen & { covers: string[] }} mark */
  #markAncestors({ sender_id, seq, covers }) {
    this.#addEntries([{ sender_id, seq, ancestors: true }]);
    for (const coveredSeq of covers) {
      const key = computeKey(sender_id, coveredSeq);
      if (BigInt(this.#entries.get(key)?.seq ?? 0) <= BigInt(coveredSeq)) this.#entries.delete(key);
    }
  }
}

/**
 * @param {number} senderId
 * @param {string} seq
 */
function computeKey(senderId, seq) {
  return `${senderId}:${BigInt(seq) >> INDEX_BIT_COUNT}`;
}
