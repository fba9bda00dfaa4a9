// The node's unsent updates and this tab's updates. An unconfirmed update stays until it is saved or the user removes it.

/** @import { OutboxEntry, Receipt } from "./types.js" */
/**
 * @typedef {object} Tracking
 * @property {"checking" | "unknown"} [absence] Set while the node answers a lookup with 503 or 404, respectively.
 * @property {boolean} [isDiscarded] The user discarded it while the node could not know whether it was sent.
 */
/** @typedef {OutboxEntry & Tracking} Update */

import { ApiError, describeError, getJson, hasErrorCode, sendRequest, sleep } from "./api.js";
import { renderAttributes } from "./attributes.js";
import { createReplyButton } from "./composer.js";
import { createBadge, createButton, createElement, getElement, setText, updateChildren } from "./dom.js";
import { enableRowNavigation } from "./focus.js";
import { formatCount, formatTime } from "./format.js";
import { createExcerpt, downloadPayload, renderPayload } from "./payload.js";
import { cacheQuote, renderCitation } from "./quote.js";
import { storeValue } from "./storage.js";

const STORAGE_KEY = "nuhaven-followed-updates";
const MAX_SAVED_COUNT = 3;
const PAGE_ENTRY_COUNT = 20;
const POLL_INTERVAL_MS = 1000;
/** @satisfies {Record<string, [label: string, severity: "success" | "warning" | "error", explanation: string]>} */
const STATES = {
  queued: ["Queued", "warning", "Not confirmed yet. This node sends it as soon as it can. Do not publish it again."],
  pending: ["Pending", "warning", "Not confirmed yet. This node keeps sending it. Do not publish it again."],
  checking: [
    "Checking",
    "warning",
    "This node cannot tell yet whether it was sent. Wait for the recovery, and do not publish it again.",
  ],
  failed: ["Failed", "error", "It will never be sent:"],
  stopped: ["Failed", "error", "This node has stopped sending it. Search for it before you publish it again. Cause:"],
  outcomeUnknown: [
    "Unknown",
    "error",
    "It may have been sent, and this node will not send it again. Search for it before you publish it again.",
  ],
  unknown: [
    "Unknown",
    "error",
    "This node no longer holds it: someone discarded it, it expired, or the disk was lost. Search for it before you publish it again.",
  ],
  saved: ["Saved", "success", ""],
};

/** @type {Map<string, Update>} This tab's updates, by outbox id, oldest first. */
const followed = new Map(JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]"));
/** @type {Map<string, Update>} The displayed updates of other clients, by outbox id, oldest first. */
const otherUpdates = new Map();
/** @type {WeakMap<Update, HTMLLIElement>} */
const items = new WeakMap();
/** @type {Map<string, Receipt>} The previous poll's list, by outbox id. */
let previousReceipts = new Map();
let entryLimit = PAGE_ENTRY_COUNT;
let requestPoll = () => {};

/** @param {OutboxEntry} entry */
export function followUpdate(entry) {
  followed.set(entry.outbox_id, entry);
  commitUpdates();
  requestPoll();
}

export async function runOutboxMonitor() {
  getElement("outbox-more", HTMLButtonElement).onclick = () => {
    entryLimit += PAGE_ENTRY_COUNT;
    requestPoll();
  };
  enableRowNavigation(getElement("outbox", HTMLOListElement));
  commitUpdates();
  for (;;) {
    const request = new Promise((resolve) => (requestPoll = () => resolve(undefined)));
    await refreshOutbox().catch((error) => setText("outbox-summary", `Not updating: ${describeError(error)}`, "error"));
    await Promise.race([request, sleep(POLL_INTERVAL_MS)]);
  }
}

/** Returns the number of updates whose only copy is in this tab, or would be if the node lost its disk. */
export function countUnconfirmedCopies() {
  const ownUpdates = [...followed.values()].filter(({ state, isDiscarded }) => state !== "saved" && !isDiscarded);
  return ownUpdates.length + [...otherUpdates.values()].filter(({ absence }) => absence).length;
}

/** Returns whether this tab displays an update that the node does not hold. */
export function hasOnlyCopy() {
  return listUpdates().some(({ absence, isDiscarded }) => absence && !isDiscarded);
}

/** Oldest first. */
function listUpdates() {
  return [...otherUpdates.values(), ...followed.values()];
}

/** Drops the updates that need no row any more, and stores and renders the others. */
function commitUpdates() {
  for (const [id, { state }] of otherUpdates) if (state === "saved" || followed.has(id)) otherUpdates.delete(id);
  const savedUpdates = [...followed.values()].filter(({ state }) => state === "saved");
  savedUpdates.slice(0, -MAX_SAVED_COUNT).forEach(removeUpdate);
  listUpdates()
    .filter(({ isDiscarded, absence }) => isDiscarded && absence === "unknown")
    .forEach(removeUpdate);
  storeValue(STORAGE_KEY, [...followed]);
  const rows = listUpdates().map((update) => {
    const item = items.get(update) ?? createRow(update);
    items.set(update, item);
    return item;
  });
  updateChildren(getElement("outbox", HTMLOListElement), rows.reverse());
}

/** @param {Update} update */
function removeUpdate({ outbox_id }) {
  followed.delete(outbox_id);
  otherUpdates.delete(outbox_id);
}

async function refreshOutbox() {
  /** @type {{ count: number, outbox: Receipt[] }} */
  const { count, outbox } = await getJson(`v1/outbox?limit=${entryLimit}`);
  const receipts = new Map(outbox.map((receipt) => [receipt.outbox_id, receipt]));
  for (const update of listUpdates()) {
    if (update.state !== "saved")
      applyLookup(update, receipts.get(update.outbox_id) ?? (await lookUpEntry(update.outbox_id)));
  }
  for (const id of receipts.keys()) {
    // Every update is briefly pending, so another client's update is displayed only if two polls list it.
    if (!previousReceipts.has(id) || followed.has(id) || otherUpdates.has(id)) continue;
    const entry = await lookUpEntry(id);
    if (typeof entry === "string") continue;
    otherUpdates.set(id, entry);
    commitUpdates();
  }
  previousReceipts = receipts;
  const unconfirmed = listUpdates().filter(({ state }) => state !== "saved");
  const absentCount = unconfirmed.filter(({ absence }) => absence).length;
  const unsentCount = unconfirmed.length > 0 ? Math.max(count + absentCount, unconfirmed.length) : 0;
  if (unsentCount > 0) setText("outbox-summary", `${formatCount(unsentCount, "update")} not confirmed.`, "warning");
  else
    setText(
      "outbox-summary",
      count > 0 ? `Sending ${formatCount(count, "update")}.` : "Nothing is waiting to be sent.",
      "muted",
    );
  setText("write-count", String(unsentCount || ""));
  getElement("outbox-more", HTMLButtonElement).hidden = Math.min(count, unsentCount) <= entryLimit;
}

/**
 * @param {string} outboxId
 * @returns {Promise<OutboxEntry | "checking" | "unknown">}
 */
function lookUpEntry(outboxId) {
  return getJson(`v1/outbox/${outboxId}`).catch((error) => {
    if (hasErrorCode(error, "unknown_message")) return "unknown";
    if (error instanceof ApiError && error.status === 503) return "checking";
    throw error;
  });
}

/**
 * @param {Update} update
 * @param {Receipt | "checking" | "unknown"} result
 */
function applyLookup(update, result) {
  const [{ id, seq, state, error, provisional }, absence] =
    typeof result === "string" ? [update, result] : [result, undefined];
  const isUnchanged =
    id === update.id &&
    state === update.state &&
    error?.detail === update.error?.detail &&
    absence === update.absence &&
    (!error || provisional === update.provisional);
  Object.assign(update, { id, seq, state, error, provisional, absence });
  if (isUnchanged) return;
  items.delete(update);
  commitUpdates();
}

/** @param {Update} update */
function getRowState({ state, seq, error, absence, provisional }) {
  if (absence || !error) return absence ?? state;
  if (["outcome_unknown", "unverifiable_retry"].includes(error.code)) return "outcomeUnknown";
  // Peers may hold a signed or damaged update, and a new key lets the node send those that its old key blocks.
  if (seq || ["damaged", "revoked", "equivocated", "fenced"].includes(error.code)) return "stopped";
  return provisional ? "checking" : state;
}

/** @param {Update} update */
function describeUpdate(update) {
  const state = getRowState(update);
  const [, , explanation] = STATES[state];
  if (update.isDiscarded && state === "checking") return `Discarded. ${explanation}`;
  if (update.isDiscarded && ["pending", "saved"].includes(state)) return "It was sent before you discarded it.";
  return state === "failed" || state === "stopped" ? `${explanation} ${update.error?.detail}` : explanation;
}

/** @param {Update} entry */
function createRow(entry) {
  const { id, timestamp, links } = entry;
  const state = getRowState(entry);
  const [label, severity] = STATES[state];
  const note = createElement("p", { className: "muted" }, describeUpdate(entry));
  const actions = createElement("div", { className: "row" });
  if (!entry.error && !entry.absence) actions.append(createReplyButton(cacheQuote(entry)));
  if (state === "saved") actions.append(createElement("a", { className: "action", href: `#message=${id}` }, "Thread"));
  else actions.append(createButton("Download", () => downloadPayload(entry)));
  if (state === "unknown") actions.append(createButton("Remove", () => dismissUpdate(entry)));
  if (!entry.absence && ["queued", "failed"].includes(entry.state)) {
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
    ...renderAttributes(entry),
    ...links.map(renderCitation),
    renderPayload(entry),
    note,
    actions,
  );
  return createElement("li", {}, article);
}

/** @param {Update} update */
function dismissUpdate(update) {
  if (!confirm(`Remove this update from the list? This may be its only copy.\n\n${createExcerpt(update)}`)) return;
  removeUpdate(update);
  commitUpdates();
  requestPoll();
}

/** @param {Update} entry */
async function discardEntry(entry) {
  const mayBeSent = entry.provisional || ["stopped", "outcomeUnknown"].includes(getRowState(entry));
  const effect = mayBeSent ? "That has no effect if it was already sent." : "It will not be sent.";
  if (!confirm(`Discard this update? ${effect}\n\n${createExcerpt(entry)}`)) return;
  try {
    const { status } = await sendRequest(`v1/outbox/${entry.outbox_id}`, { method: "DELETE" });
    removeUpdate(entry);
    if (status === 202) followed.set(entry.outbox_id, { ...entry, isDiscarded: true, absence: "checking" });
    commitUpdates();
  } catch (error) {
    alert(
      `${error instanceof ApiError && error.status < 500 ? "Not discarded" : "No confirmation"}: ${describeError(error)}`,
    );
  }
  requestPoll();
}
