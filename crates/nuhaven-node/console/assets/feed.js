// The live feed: the last MAX_RECORD_COUNT records, with each reply under a message that it cites.

/** @import { Delivery, Gap } from "./types.js" */

import { ApiError, followDeliveries, sleep } from "./api.js";
import { createElement, getElement, setText } from "./dom.js";
import { renderMessage } from "./message.js";

const MAX_RECORD_COUNT = 200;
/** Reconnecting skips to the end of the log, so a slow browser lags by at most this many records. */
const MAX_RECORDS_PER_CONNECTION = 2000;
const MAX_REPLY_DEPTH = 3;
const RENDER_INTERVAL_MS = 250;
const RECONNECT_DELAY_MS = 1000;

const feed = getElement("feed", HTMLOListElement);
/** @type {Map<string, { item: HTMLLIElement, replies: HTMLOListElement }>} Rendered records, oldest first. */
const entries = new Map();
/** @type {(Delivery | Gap)[]} */
const unrenderedRecords = [];
let isPaused = false;
let streamError = "";

export async function runFeed() {
  getElement("pause", HTMLButtonElement).onclick = () => {
    isPaused = !isPaused;
    setText("pause", isPaused ? "Resume" : "Pause");
    renderFeed();
  };
  setInterval(renderFeed, RENDER_INTERVAL_MS);
  for (;;) {
    const delay = sleep(RECONNECT_DELAY_MS);
    try {
      if (!isPaused) await readRecords();
    } catch (error) {
      streamError = error instanceof ApiError ? `Interrupted: ${error.message}` : "Disconnected; reconnecting";
    }
    await delay;
  }
}

async function readRecords() {
  let recordCount = 0;
  for await (const line of followDeliveries(MAX_RECORD_COUNT)) {
    if ("error" in line) throw new ApiError(line.error);
    streamError = "";
    if (isPaused) return;
    if ("heartbeat" in line) continue;
    if (unrenderedRecords.push("gap" in line ? line.gap : line) > MAX_RECORD_COUNT) unrenderedRecords.shift();
    if (++recordCount === MAX_RECORDS_PER_CONNECTION) return;
  }
}

function renderFeed() {
  unrenderedRecords.splice(0).forEach(insertRecord);
  for (const [key, { item, replies }] of entries) {
    if (entries.size <= MAX_RECORD_COUNT) break;
    item.replaceWith(...replies.children);
    entries.delete(key);
  }
  const warning = isPaused ? "Paused: new messages are not shown" : streamError;
  const summary = entries.size === 0 ? "No messages yet" : `Latest ${entries.size}, newest thread first`;
  setText("feed-summary", warning || summary, warning ? "error fill" : "muted fill");
}

/** @param {Delivery | Gap} record */
function insertRecord(record) {
  const key = "id" in record ? `message-${record.id}` : `gap-${record.sender_id}-${record.last_seq}`;
  if (entries.has(key)) return;
  const replies = createElement("ol", { className: "replies" });
  const item = createElement("li", { id: key }, "id" in record ? renderMessage(record) : renderGap(record), replies);
  const parent = "id" in record ? record.links.map((id) => entries.get(`message-${id}`)).findLast(Boolean) : undefined;
  /** @type {Element[]} The reply lists that enclose the new item, outermost first. */
  const lists = [];
  for (
    let /** @type {Element | null | undefined} */ list = parent?.replies;
    list;
    list = list.parentElement?.closest(".replies")
  ) {
    lists.unshift(list);
  }
  lists.slice(0, MAX_REPLY_DEPTH).at(-1)?.append(item);
  const thread = lists[0]?.parentElement ?? item;
  if (feed.firstChild !== thread) feed.prepend(thread);
  entries.set(key, { item, replies });
}

/** @param {Gap} gap */
function renderGap(gap) {
  const count = BigInt(gap.last_seq) - BigInt(gap.first_seq) + 1n;
  const sender = createElement("bdi", {}, gap.sender);
  return createElement(
    "p",
    { className: "error" },
    `${count} messages from `,
    sender,
    " are missing: no peer retains them.",
  );
}
