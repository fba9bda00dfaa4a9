// The list of deliveries, newest first. New rows are buffered while the user may be reading or pointing at it.

/** @import { Omission, Row } from "./history.js" */
/** @import { Status } from "./types.js" */

import { describeError, getJson, hasErrorCode, isCursorError, sleep } from "./api.js";
import { Checkpoint } from "./checkpoint.js";
import { createButton, createElement, getElement, setText, updateChildren } from "./dom.js";
import { countRecords, isOmission, mergeOmissions, omitRows, readPage, readUnseenPage } from "./history.js";
import { renderGap, renderMessage } from "./message.js";
import { updateTitle } from "./title.js";

/** Bounds the displayed rows, and separately the buffered rows. */
const MAX_ROW_COUNT = 1000;
const PAGE_RECORD_COUNT = 100;
/** Records per request when polling. */
const BATCH_RECORD_COUNT = 500;
/** A search asks before it continues beyond this many response characters. */
const MAX_SEARCH_LENGTH = 16 * 1024 * 1024;
/** The characters of a record with the largest payload and the most links. */
const MAX_RECORD_LENGTH = 100_000;
const MAX_QUOTE_COUNT = 3;
/** The feed polls, because a stream per tab would exhaust the browser's six connections per host. */
const POLL_INTERVAL_MS = 250;
const LOST_LOG_TEXT = "The list cannot continue here: this node lost its history, and gets it back in another order.";

const scroller = getElement("feed-scroller", HTMLElement);
const list = getElement("feed", HTMLOListElement);
const newButton = getElement("show-new", HTMLButtonElement);
/** A touch screen reports no pointer before a tap, so its list moves only on request. */
let isPaused = matchMedia("(any-pointer: coarse)").matches;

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
  #isStopped = false;

  /** @param {URLSearchParams} filter */
  constructor(filter) {
    this.filter = filter;
    list.replaceChildren();
    setText("feed-end", "Loading…");
    newButton.onclick = () => this.#showNewRows();
    getElement("pause", HTMLButtonElement).onclick = () => {
      isPaused = !isPaused;
      if (isPaused) this.#renderToolbar();
      else this.#showNewRows();
    };
    this.#runPolling();
  }

  stopPolling() {
    this.#isStopped = true;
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
          this.#displayedCursor = this.#bufferedCursor = undefined;
          this.#bufferedRows = [];
          this.#newCount = 0;
        }
      }
      this.#renderToolbar();
      await sleep(POLL_INTERVAL_MS);
    }
  }

  #readAfterCursor() {
    const after = this.#bufferedCursor;
    return this.#checkpoint.trackRead(() =>
      readPage(this.filter, { after }, after ? BATCH_RECORD_COUNT : PAGE_RECORD_COUNT),
    );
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

  /** @param {Awaited<ReturnType<typeof readPage>>} page */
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
    const oldestRow = this.#rows.at(-1);
    if (wasEmpty && this.filter.has("search") && oldestRow && isOmission(oldestRow))
      this.#loadOmission(oldestRow, 0, page.responseLength);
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
      this.#renderRows(omitRows(rows, MAX_ROW_COUNT, rows.length));
    }
    this.#displayedCursor = this.#bufferedCursor;
    this.#bufferedRows = [];
    this.#newCount = 0;
  }

  /**
   * Replaces the newest part of `omission` by a page of matching records.
   * @param {Omission} omission
   */
  async #loadOmission(omission, matchCount = 0, searchedLength = 0) {
    const isSearch = this.filter.has("search");
    const recordCount = isSearch
      ? Math.floor((MAX_SEARCH_LENGTH - searchedLength) / MAX_RECORD_LENGTH)
      : PAGE_RECORD_COUNT;
    if (recordCount < PAGE_RECORD_COUNT) return;
    const item = this.#getItem(omission);
    item.replaceChildren(isSearch ? "Searching…" : "Loading…");
    try {
      const page = await readPage(this.filter, omission, recordCount).catch((error) => {
        if (!hasErrorCode(error, "pruned") || !omission.after) throw error;
        // The rest of the range starts at the oldest retained record.
        this.#lossText = "Some messages may have expired unread";
        return readPage(this.filter, { before: omission.before }, recordCount);
      });
      const index = this.#rows.indexOf(omission);
      if (this.#isStopped || index < 0) return;
      const loadedRows = this.#removeDuplicates(page.rows);
      const rows = this.#rows.toSpliced(index, 1, ...loadedRows);
      // Retains the rows around `index`, and the scroll position of the row above it.
      const start = Math.max(1, Math.min(index - MAX_ROW_COUNT / 4, rows.length - MAX_ROW_COUNT));
      const anchor = item.previousElementSibling ?? list;
      const anchorTop = anchor.getBoundingClientRect().top;
      this.#renderRows(omitRows(omitRows(rows, start + MAX_ROW_COUNT, rows.length), 1, start));
      scroller.scrollTop += anchor.getBoundingClientRect().top - anchorTop;
      matchCount += countRecords(loadedRows);
      searchedLength += page.responseLength;
      const remainder = page.rows.find(isOmission);
      if (remainder && matchCount < PAGE_RECORD_COUNT) {
        this.#loadOmission(remainder, matchCount, searchedLength);
      }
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
  #reloadRows(item) {
    if (this.#lostCursor) {
      item.lastElementChild?.replaceChildren("This node is still fetching its history. Try again when it is ready.");
      return;
    }
    /** @type {Omission} */
    const wholeLog = {};
    this.#renderRows([wholeLog]);
    this.#showNewRows();
    this.#loadOmission(wholeLog);
  }

  /** @param {Row[]} rows */
  #renderRows(rows) {
    this.#rows = rows;
    // Oldest first, so that a reply finds its quote in the cache.
    updateChildren(
      list,
      rows
        .toReversed()
        .map((row) => this.#getItem(row))
        .reverse(),
    );
    this.#renderEnd();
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
    const label = `${this.filter.has("search") ? "Search" : "Load"} ${omission.after ? "skipped" : "older"} messages`;
    return createElement(
      "div",
      {},
      createElement(
        "p",
        { className: "warning" },
        omission.after ? "Messages are skipped here: too many to show at once." : "",
      ),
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
    setText("show-new", `Show ${count.toLocaleString()}${isLowerBound ? "+" : ""} new`);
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
