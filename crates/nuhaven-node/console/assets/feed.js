// The list of deliveries, newest first. New rows are buffered while the user may be reading or pointing at it.

/** @import { Omission, Row } from "./history.js" */

import { describeError, isCursorError, sleep } from "./api.js";
import { createButton, createElement, getElement, setText, updateChildren } from "./dom.js";
import { isOmission, mergeOmissions, omitRows, readPage } from "./history.js";
import { renderGap, renderMessage } from "./message.js";
import { updateTitle } from "./title.js";

/** Bounds the displayed rows, and separately the buffered rows. */
const MAX_ROW_COUNT = 1000;
const PAGE_RECORD_COUNT = 100;
/** Records per request when polling or searching. */
const BATCH_RECORD_COUNT = 500;
/** A search asks before it continues beyond this many response characters. */
const MAX_SEARCH_LENGTH = 16 * 1024 * 1024;
const MAX_QUOTE_COUNT = 3;
/** The feed polls, because a stream per tab would exhaust the browser's six connections per host. */
const POLL_INTERVAL_MS = 250;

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
      const after = this.#bufferedCursor;
      try {
        const page = await readPage(this.filter, { after }, after ? BATCH_RECORD_COUNT : PAGE_RECORD_COUNT);
        if (this.#isStopped) return;
        this.#errorText = "";
        this.#addPage(page);
      } catch (error) {
        if (this.#isStopped) return;
        this.#errorText = `Not updating: ${describeError(error)}`;
        if (isCursorError(error)) {
          if (error.code === "pruned") this.#lossText = "Some messages expired unread";
          this.#displayedCursor = this.#bufferedCursor = undefined;
          this.#bufferedRows = [];
          this.#newCount = 0;
        }
      }
      this.#renderToolbar();
      await sleep(POLL_INTERVAL_MS);
    }
  }

  /** @param {Awaited<ReturnType<typeof readPage>>} page */
  #addPage(page) {
    const [wasEmpty, wasHeld] = [this.#rows.length === 0, this.#newCount > 0];
    const rows = mergeOmissions([...page.rows, ...this.#bufferedRows]);
    this.#bufferedRows = omitRows(rows, MAX_ROW_COUNT, rows.length, this.#displayedCursor);
    this.#bufferedCursor = page.endCursor;
    this.#newCount += page.matchCount;
    if (isHeld() && !wasEmpty) return;
    if (wasHeld) markNewRows();
    this.#flushBuffer();
    const oldestRow = this.#rows.at(-1);
    if (wasEmpty && this.filter.has("search") && oldestRow && isOmission(oldestRow)) this.#loadOmission(oldestRow);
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
    const item = this.#getItem(omission);
    item.replaceChildren(isSearch ? "Searching…" : "Loading…");
    try {
      const page = await readPage(this.filter, omission, isSearch ? BATCH_RECORD_COUNT : PAGE_RECORD_COUNT);
      const index = this.#rows.indexOf(omission);
      if (this.#isStopped || index < 0) return;
      const rows = this.#rows.toSpliced(index, 1, ...page.rows);
      // Retains the rows around `index`, and the scroll position of the row above it.
      const start = Math.max(1, Math.min(index - MAX_ROW_COUNT / 4, rows.length - MAX_ROW_COUNT));
      const anchor = item.previousElementSibling ?? list;
      const anchorTop = anchor.getBoundingClientRect().top;
      this.#renderRows(omitRows(omitRows(rows, start + MAX_ROW_COUNT, rows.length), 1, start));
      scroller.scrollTop += anchor.getBoundingClientRect().top - anchorTop;
      matchCount += page.matchCount;
      searchedLength += page.responseLength;
      const remainder = page.rows.find(isOmission);
      if (remainder && matchCount < PAGE_RECORD_COUNT && searchedLength < MAX_SEARCH_LENGTH) {
        this.#loadOmission(remainder, matchCount, searchedLength);
      }
    } catch (error) {
      const text = `Not loaded: ${describeError(error)}`;
      item.replaceChildren(this.#renderOmission(omission), createElement("p", { className: "error" }, text));
    }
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
    const [oldestRow, noun] = [rows.at(-1), this.filter.size > 0 ? "matching messages" : "messages"];
    if (!oldestRow) setText("feed-end", `No ${noun} yet.`);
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
    const warning = this.#errorText || this.#lossText;
    setText("feed-summary", warning || mode, warning ? "error fill" : "muted fill");
    setText("pause", isPaused ? "Resume" : "Pause");
    setText("show-new", `Show ${count.toLocaleString()}${isLowerBound ? "+" : ""} new`);
    newButton.hidden = this.#bufferedRows.length === 0;
    setText("updates-count", count > 999 ? "999+" : String(count || ""));
    if (this.#errorText && !this.#displayedCursor) setText("feed-end", this.#errorText);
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
