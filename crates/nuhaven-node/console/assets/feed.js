// The list of deliveries, newest first. New rows are buffered while the user may be reading or pointing at it.

/** @import { Omission, Page, Row } from "./history.js" */
/** @import { Delivery, Status } from "./types.js" */

import { describeError, getJson, hasErrorCode, isCursorError, sleep } from "./api.js";
import { Checkpoint } from "./checkpoint.js";
import { createButton, createElement, getElement, setText, updateChildren } from "./dom.js";
import { enableRowNavigation, focusElement } from "./focus.js";
import { formatTime } from "./format.js";
import {
  BATCH_RECORD_COUNT,
  PAGE_RECORD_COUNT,
  countRecords,
  isOmission,
  mergeOmissions,
  omitRows,
  readPage,
  readUnseenPage,
} from "./history.js";
import { readLatestRows } from "./latest.js";
import { renderGap, renderMessage } from "./message.js";
import { updateTitle } from "./title.js";

/** Bounds the displayed rows, and separately the buffered rows. */
const MAX_ROW_COUNT = 1000;
const MAX_QUOTE_COUNT = 3;
/** The feed polls, because a stream per tab would exhaust the browser's six connections per host. */
const POLL_INTERVAL_MS = 250;
const LOST_LOG_TEXT = "The list cannot continue here: this node lost its history, and gets it back in another order.";
const ARRIVAL_ORDER_TEXT = "From here on, messages are in order of arrival, because many were delayed.";

/**
 * @typedef {object} Latest The latest messages of the history. They are displayed before its other rows.
 * @property {Delivery[]} rows
 * @property {Row} anchor The first row of the history.
 */

const scroller = getElement("feed-scroller", HTMLElement);
const list = getElement("feed", HTMLOListElement);
const newButton = getElement("show-new", HTMLButtonElement);
/** A touch screen reports no pointer before a tap, so its list moves only on request. */
let isPaused = matchMedia("(any-pointer: coarse)").matches;
enableRowNavigation(list);

export class Feed {
  /** @type {Row[]} */
  #rows = [];
  /** @type {Row[]} */
  #bufferedRows = [];
  /** @type {WeakMap<Row, HTMLLIElement>} */
  #items = new WeakMap();
  /** @type {string | undefined} The end of the displayed rows. If undefined, the buffered rows replace them. */
  #displayedCursor;
  /** @type {string | undefined} The end of the buffered rows. */
  #bufferedCursor;
  #checkpoint = new Checkpoint();
  /** @type {string | undefined} A cursor of the log that the node has lost. Set until the node has rebuilt it. */
  #lostCursor;
  #newCount = 0;
  #errorText = "";
  /** Displayed until the user next asks for new rows. */
  #lossText = "";
  /** @type {Latest | undefined} */
  #latest;
  /** @type {Latest | undefined} Replaces `#latest` when the buffered rows replace the displayed ones. */
  #bufferedLatest;
  /** Whether the history was read from a recovering node, which may have lacked its latest messages. */
  #isProvisional = false;
  #orderNote = createElement("li", { className: "note muted" }, ARRIVAL_ORDER_TEXT);
  #abortController = new AbortController();

  /** @param {URLSearchParams} filter */
  constructor(filter) {
    this.filter = filter;
    list.replaceChildren();
    setText("feed-end", this.#getProgressText());
    newButton.onclick = () => {
      this.#showNewRows();
      focusElement(list.firstElementChild);
    };
    getElement("pause", HTMLButtonElement).onclick = () => {
      isPaused = !isPaused;
      if (isPaused) this.#renderToolbar();
      else this.#showNewRows();
    };
    this.#runPolling();
  }

  stopPolling() {
    this.#abortController.abort();
  }

  get #isStopped() {
    return this.#abortController.signal.aborted;
  }

  async #runPolling() {
    while (!this.#isStopped) {
      try {
        const page = await (this.#lostCursor ? this.#readAfterCheckpoint(this.#lostCursor) : this.#readAfterCursor());
        if (this.#isStopped) return;
        this.#errorText = "";
        this.#addPage(page);
      } catch (error) {
        if (this.#isStopped) return;
        this.#errorText = `Not updating: ${describeError(error)}`;
        if (hasErrorCode(error, "unknown_history") && this.#checkpoint.isInitialized) {
          this.#lostCursor = this.#bufferedCursor;
        } else if (isCursorError(error) && !this.#lostCursor) {
          this.#lossText =
            error.code === "pruned" ? "Some messages expired unread" : "Unread messages may be further down";
          this.#restartList();
        }
      }
      this.#renderToolbar();
      await sleep(POLL_INTERVAL_MS);
    }
  }

  /** The next page replaces all rows. */
  #restartList() {
    this.#displayedCursor = this.#bufferedCursor = undefined;
    this.#bufferedRows = [];
    this.#newCount = 0;
  }

  #readAfterCursor() {
    return this.#checkpoint.trackRead(async () => {
      const after = this.#bufferedCursor;
      const isRecovering = (!after || this.#isProvisional) && (await getJson("v1/status")).state === "recovering";
      const history = !after || (this.#isProvisional && !isRecovering) ? await this.#readHistory() : undefined;
      this.#isProvisional = isRecovering;
      if (!history || (after && !history.latest)) return this.#readPage({ after }, BATCH_RECORD_COUNT);
      this.#restartList();
      this.#bufferedLatest = history.latest;
      return history.page;
    });
  }

  async #readHistory() {
    const page = await this.#readPage({}, PAGE_RECORD_COUNT);
    const [rows, anchor] = [await readLatestRows(this.filter, page), page.rows[0]];
    return { page, latest: anchor && rows.length > 0 ? { rows, anchor } : undefined };
  }

  /**
   * @param {Omission} range
   * @param {number} recordCount
   */
  #readPage(range, recordCount) {
    return readPage(this.filter, range, recordCount, (rows) => {
      this.#abortController.signal.throwIfAborted();
      // A long first search displays its matches as it finds them.
      if (this.#rows.length === 0) updateChildren(list, rows.map(this.#getItem, this));
    });
  }

  /**
   * A node that rebuilds its log appends old and new messages in any order, and only a checkpoint tells them apart.
   * @param {string} lostCursor
   */
  async #readAfterCheckpoint(lostCursor) {
    /** @type {Status} */
    const { state, lag_ms } = await getJson("v1/status");
    const page = await readUnseenPage(this.filter, this.#checkpoint, lostCursor, BATCH_RECORD_COUNT);
    this.#checkpoint.addLines(page.lines);
    const isRebuilt = state === "ready" && lag_ms === 0 && page.lines.length < BATCH_RECORD_COUNT;
    if (isRebuilt) this.#lostCursor = undefined;
    return page;
  }

  /**
   * Returns `rows` without the messages that are displayed or buffered, which a rebuilt log holds at other positions.
   * @param {Row[]} rows
   */
  #removeDuplicates(rows) {
    const ids = new Set([...this.#rows, ...this.#bufferedRows].map((row) => "id" in row && row.id));
    return this.#displayedCursor ? rows.filter((row) => !("id" in row && ids.has(row.id))) : rows;
  }

  /** @param {Pick<Page, "rows" | "endCursor">} page */
  #addPage(page) {
    const [wasEmpty, wasHeld] = [this.#rows.length === 0, this.#newCount > 0];
    const newRows = this.#removeDuplicates(page.rows);
    const rows = mergeOmissions([...newRows, ...this.#bufferedRows]);
    this.#bufferedRows = omitRows(rows, MAX_ROW_COUNT, rows.length, this.#displayedCursor);
    this.#bufferedCursor = page.endCursor;
    this.#newCount += countRecords(newRows);
    if (isHeld() && !wasEmpty) return;
    if (wasHeld) markNewRows();
    this.#flushBuffer();
  }

  #showNewRows() {
    if (this.#newCount > 0) markNewRows();
    if (this.#bufferedCursor) this.#flushBuffer();
    scroller.scrollTop = 0;
    this.#lossText = "";
    this.#renderToolbar();
  }

  #flushBuffer() {
    if (this.#bufferedRows.length > 0 || !this.#displayedCursor) {
      const rows = mergeOmissions([...this.#bufferedRows, ...(this.#displayedCursor ? this.#rows : [])]);
      if (!this.#displayedCursor) this.#latest = this.#bufferedLatest;
      this.#renderRows(rows, MAX_ROW_COUNT);
    }
    this.#displayedCursor = this.#bufferedCursor;
    this.#bufferedRows = [];
    this.#newCount = 0;
  }

  /**
   * Replaces the newest part of `omission` by a page of matching records.
   * @param {Omission} omission
   */
  async #loadOmission(omission) {
    const item = this.#getItem(omission);
    item.replaceChildren(this.#getProgressText());
    try {
      const page = await this.#readPage(omission, PAGE_RECORD_COUNT).catch((error) => {
        if (!hasErrorCode(error, "pruned") || !omission.after) throw error;
        // The rest of the range starts at the oldest retained record.
        this.#lossText = "Some messages may have expired unread";
        return this.#readPage({ before: omission.before }, PAGE_RECORD_COUNT);
      });
      const index = this.#rows.indexOf(omission);
      if (this.#isStopped || index < 0) return;
      const rows = this.#rows.toSpliced(index, 1, ...this.#removeDuplicates(page.rows));
      if (this.#latest?.anchor === omission) this.#latest.anchor = rows[index] ?? omission;
      // Retains the rows around `index`, and the scroll position of the row above it.
      const start = Math.max(1, Math.min(index - MAX_ROW_COUNT / 4, rows.length - MAX_ROW_COUNT));
      const anchor = item.previousElementSibling ?? list;
      const anchorTop = anchor.getBoundingClientRect().top;
      this.#renderRows(rows, start + MAX_ROW_COUNT, start);
      scroller.scrollTop += anchor.getBoundingClientRect().top - anchorTop;
    } catch (error) {
      const isLost = hasErrorCode(error, "unknown_history");
      const text = isLost ? LOST_LOG_TEXT : `Not loaded: ${describeError(error)}`;
      const action = isLost
        ? createButton("List the messages again", () => this.#reloadRows(item))
        : this.#renderOmission(omission);
      item.replaceChildren(action, createElement("p", { className: "error" }, text));
    }
  }

  /**
   * Replaces the displayed rows by the node's rebuilt log. The buffered rows are unread, so they come first.
   * @param {HTMLLIElement} item The omission that could not be loaded.
   */
  async #reloadRows(item) {
    if (this.#lostCursor) {
      item.lastElementChild?.replaceChildren("This node is still fetching its history. Try again when it is ready.");
      return;
    }
    try {
      const { page, latest } = await this.#readHistory();
      if (this.#isStopped) return;
      const unreadIds = new Set(this.#bufferedRows.map((row) => "id" in row && row.id));
      const isRead = (/** @type {Row} */ row) => !("id" in row && unreadIds.has(row.id));
      const rows = page.rows.filter(isRead);
      this.#latest = latest && { rows: latest.rows.filter(isRead), anchor: rows[0] ?? latest.anchor };
      this.#renderRows(rows, MAX_ROW_COUNT);
      this.#showNewRows();
    } catch (error) {
      item.lastElementChild?.replaceChildren(`Not loaded: ${describeError(error)}`);
    }
  }

  /**
   * Displays the first row, and those from index `start` up to index `end`.
   * @param {Row[]} rows
   * @param {number} end
   */
  #renderRows(rows, end, start = 1) {
    // The cursors of an omission bound rows only in order of arrival.
    if (rows.length > MAX_ROW_COUNT) this.#latest = undefined;
    this.#rows = omitRows(omitRows(rows, end, rows.length), 1, start);
    const latestRows = this.#latest?.rows ?? [];
    const latestIds = new Set(latestRows.map(({ id }) => id));
    const anchorIndex = this.#latest ? this.#rows.indexOf(this.#latest.anchor) : -1;
    const index = anchorIndex < 0 ? this.#rows.length : anchorIndex;
    const isUnlisted = (/** @type {Row} */ row) => !("id" in row && latestIds.has(row.id));
    const olderRows = this.#rows.slice(index).filter(isUnlisted);
    const orderedRows = [...this.#rows.slice(0, index).filter(isUnlisted), ...latestRows, ...olderRows];
    // Oldest first, so that a reply finds its quote in the cache.
    const items = orderedRows.reverse().map((row) => this.#getItem(row));
    if (olderRows.length > 0) items.splice(olderRows.length, 0, this.#orderNote);
    updateChildren(list, items.reverse());
    this.#renderEnd();
  }

  #getProgressText() {
    return this.filter.has("search") ? "Searching…" : "Loading…";
  }

  #renderEnd() {
    const [oldestRow, noun] = [this.#rows.at(-1), this.filter.size > 0 ? "matching messages" : "messages"];
    if (!this.#displayedCursor) setText("feed-end", this.#errorText);
    else if (!oldestRow) setText("feed-end", `No ${noun} yet.`);
    else setText("feed-end", isOmission(oldestRow) ? "" : `This node has no older ${noun}.`);
  }

  /** @param {Row} row */
  #getItem(row) {
    let item = this.#items.get(row);
    if (item) return item;
    if (isOmission(row)) item = createElement("li", { className: "omission" }, this.#renderOmission(row));
    else if ("id" in row) item = createElement("li", { id: `message-${row.id}` }, renderMessage(row, MAX_QUOTE_COUNT));
    else item = createElement("li", {}, renderGap(row));
    this.#items.set(row, item);
    return item;
  }

  /** @param {Omission} omission */
  #renderOmission(omission) {
    const { after, readUntil } = omission;
    const isSearch = this.filter.has("search");
    const label = `${isSearch ? "Search" : "Load"} ${after ? "skipped" : "older"} messages`;
    const warnings = [
      after && `Messages are skipped here: too many to ${isSearch ? "search" : "show"} at once.`,
      isSearch &&
        readUntil &&
        `Searched back to messages that arrived at ${formatTime(readUntil)}. Older ones may match.`,
    ];
    return createElement(
      "div",
      {},
      createElement("p", { className: "warning" }, warnings.filter(Boolean).join(" ")),
      createButton(label, () => this.#loadOmission(omission)),
    );
  }

  #renderToolbar() {
    const count = this.#newCount;
    const isLowerBound = this.#bufferedRows.some(isOmission);
    const mode = isPaused ? "Paused" : isHeld() ? "Held while you read" : "Newest first";
    const warning = this.#errorText || this.#lossText || (this.#lostCursor && "Catching up after a disk loss");
    setText("feed-summary", warning || mode, warning ? "error fill" : "muted fill");
    setText("pause", isPaused ? "Resume" : "Pause");
    setText("show-new", count > 0 ? `Show ${count.toLocaleString()}${isLowerBound ? "+" : ""} new` : "Show skipped");
    newButton.hidden = this.#bufferedRows.length === 0;
    setText("updates-count", count > 999 ? "999+" : String(count || ""));
    this.#renderEnd();
    updateTitle({ newCount: count });
  }
}

function isHeld() {
  const selection = getSelection();
  return (
    isPaused ||
    document.hidden ||
    getComputedStyle(list).visibility === "hidden" ||
    scroller.scrollTop > 0 ||
    list.matches(":hover") ||
    (list.contains(document.activeElement) && document.activeElement?.matches(":focus-visible")) ||
    (selection?.type === "Range" && list.contains(selection.anchorNode))
  );
}

/** Moves the divider to the top of the displayed rows. */
function markNewRows() {
  list.querySelector(".below-new")?.classList.remove("below-new");
  list.firstElementChild?.classList.add("below-new");
}
