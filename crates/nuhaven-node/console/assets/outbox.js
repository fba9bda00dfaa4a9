// The node's unsent updates, and this tab's latest updates, which are followed until they are saved.

/** @import { OutboxEntry, Receipt } from "./types.js" */
/** @typedef {Receipt["state"] | "unknown"} RowState */

import { ApiError, describeError, getJson, sendRequest, sleep } from "./api.js";
import { createReplyButton } from "./composer.js";
import { createBadge, createButton, createElement, getElement, setText, updateChildren } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { createExcerpt, downloadPayload, renderPayload } from "./payload.js";
import { cacheQuote, renderCitation } from "./quote.js";

const STORAGE_KEY = "nuhaven-followed-updates";
const MAX_FOLLOWED_COUNT = 3;
const PAGE_ENTRY_COUNT = 20;
const POLL_INTERVAL_MS = 1000;
/** @type {Record<RowState, [label: string, severity: "success" | "warning" | "error", explanation: string]>} */
const STATES = {
  queued: ["Queued", "warning", "Not sent yet. This node sends it once it has caught up. Do not publish it again."],
  pending: ["Pending", "warning", "Not confirmed yet. This node keeps sending it. Do not publish it again."],
  failed: ["Failed", "error", "It will never be sent:"],
  unknown: [
    "Unknown",
    "error",
    "This node no longer holds it: someone discarded it, or the disk was lost. Search for it before you publish it again.",
  ],
  saved: ["Saved", "success", ""],
};

/** @type {Map<string, OutboxEntry>} The last known entries of this tab's updates, by outbox id, oldest first. */
let followed = new Map(JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]"));
/** @type {Map<string, { state: RowState, item: HTMLLIElement }>} By outbox id. */
let rows = new Map();
/** @type {Map<string, Receipt["state"]>} The previous poll's states, by outbox id. */
let previousStates = new Map();
let entryLimit = PAGE_ENTRY_COUNT;
let requestPoll = () => {};

/** @param {OutboxEntry} entry */
export function followUpdate(entry) {
  followed = new Map([...followed.set(entry.outbox_id, entry)].slice(-MAX_FOLLOWED_COUNT));
  saveFollowed();
  // The node may stop responding before the next poll.
  rows = new Map([[entry.outbox_id, createRow(entry, entry.state)], ...rows]);
  renderRows();
  requestPoll();
}

export async function runOutboxMonitor() {
  getElement("outbox-more", HTMLButtonElement).onclick = () => {
    entryLimit += PAGE_ENTRY_COUNT;
    requestPoll();
  };
  for (;;) {
    const request = new Promise((resolve) => (requestPoll = () => resolve(undefined)));
    await refreshOutbox().catch((error) => setText("outbox-summary", `Not updating: ${describeError(error)}`, "error"));
    await Promise.race([request, sleep(POLL_INTERVAL_MS)]);
  }
}

function saveFollowed() {
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify([...followed]));
}

async function refreshOutbox() {
  /** @type {{ count: number, outbox: Receipt[] }} */
  const { count, outbox } = await getJson(`v1/outbox?limit=${entryLimit}`);
  const states = new Map(outbox.map((entry) => [entry.outbox_id, entry.state]));
  // Every update is briefly pending, so another client's update is displayed only if two polls list it.
  const ids = [...states.keys()].filter((id) => previousStates.has(id) && !followed.has(id));
  previousStates = states;
  /** @type {typeof rows} */
  const updatedRows = new Map();
  for (const id of [...ids, ...followed.keys()].reverse()) {
    const cached = rows.get(id);
    const row = cached?.state === (states.get(id) ?? "saved") ? cached : await loadRow(id);
    if (row) updatedRows.set(id, row.state === cached?.state ? cached : row);
  }
  rows = updatedRows;
  renderRows();
  const unsentRowCount = [...rows.values()].filter((row) => row.state !== "saved").length;
  const unsentCount = unsentRowCount > 0 ? Math.max(count, unsentRowCount) : 0;
  if (unsentCount > 0) setText("outbox-summary", `${formatCount(unsentCount, "update")} not confirmed.`, "warning");
  else
    setText(
      "outbox-summary",
      count > 0 ? `Sending ${formatCount(count, "update")}.` : "Nothing is waiting to be sent.",
      "muted",
    );
  setText("write-count", String(unsentCount || ""));
  getElement("outbox-more", HTMLButtonElement).hidden = unsentCount <= entryLimit;
}

function renderRows() {
  const items = Array.from(rows.values(), (row) => row.item);
  updateChildren(getElement("outbox", HTMLOListElement), items);
}

/** @param {string} outboxId */
async function loadRow(outboxId) {
  /** @type {OutboxEntry | undefined} */
  const current = await getJson(`v1/outbox/${outboxId}`).catch((error) => {
    if (!(error instanceof ApiError && ["unknown_message", "recovering"].includes(error.code))) throw error;
  });
  const known = followed.get(outboxId);
  if (current && known) {
    Object.assign(known, { id: current.id, state: current.state, error: current.error });
    saveFollowed();
  }
  const entry = known ?? current;
  /** @type {RowState} */
  const state = current?.state ?? (entry?.state === "saved" ? "saved" : "unknown");
  return entry && createRow(entry, state);
}

/**
 * @param {OutboxEntry} entry
 * @param {RowState} state
 */
function createRow(entry, state) {
  const { id, timestamp, links, error } = entry;
  const [label, severity, explanation] = STATES[state];
  const note = createElement("p", { className: "muted" }, error ? `${explanation} ${error.detail}` : explanation);
  const actions = createElement("div", { className: "row" });
  if (severity !== "error") actions.append(createReplyButton(cacheQuote(entry)));
  if (state === "saved") actions.append(createElement("a", { className: "action", href: `#message=${id}` }, "Thread"));
  else actions.append(createButton("Download", () => downloadPayload(entry)));
  if (state === "queued" || state === "failed") {
    const button = createButton("Discard", () => discardEntry(entry));
    button.className = "needs-publish";
    actions.append(button);
  }
  const time = createElement("time", { className: "muted", dateTime: timestamp }, formatTime(timestamp));
  const heading = createElement("div", { className: "row" }, createBadge(label, severity), time);
  const article = createElement(
    "article",
    {},
    heading,
    ...links.map(renderCitation),
    renderPayload(entry),
    note,
    actions,
  );
  return { state, item: createElement("li", {}, article) };
}

/** @param {OutboxEntry} entry */
async function discardEntry(entry) {
  if (!confirm(`Discard this update? It will not be sent.\n\n${createExcerpt(entry)}`)) return;
  try {
    await sendRequest(`v1/outbox/${entry.outbox_id}`, { method: "DELETE" });
    followed.delete(entry.outbox_id);
    saveFollowed();
  } catch (error) {
    alert(`Not discarded: ${describeError(error)}`);
  }
  requestPoll();
}
