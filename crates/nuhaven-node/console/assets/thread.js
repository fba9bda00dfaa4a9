// A thread: one message, the messages that it cites, and the replies to all of these, transitively.

/** @import { Delivery } from "./types.js" */

import { describeError, getMessage, getRecords, ignoreNotFound, isCursorError, sleep } from "./api.js";
import { createElement, getElement, setText } from "./dom.js";
import { enableRowNavigation } from "./focus.js";
import { formatCount } from "./format.js";
import { renderMessage } from "./message.js";

/** The thread asks before it loads more than this many cited messages, or this many replies. */
const PAGE_MESSAGE_COUNT = 100;
const POLL_INTERVAL_MS = 1000;
/** A poll makes one request per message, so a long thread is polled less often. */
const POLL_INTERVAL_PER_MESSAGE_MS = 50;

const list = getElement("thread", HTMLOListElement);
const moreButton = getElement("thread-more", HTMLButtonElement);
enableRowNavigation(list);

export class Thread {
  /** @type {Map<string, { delivery: Delivery, item?: HTMLLIElement }>} By message id. */
  #entries = new Map();
  /** @type {Map<string, string | undefined>} The last reply of each message in the thread, including pruned messages. */
  #replyCursors = new Map();
  /** @type {Set<string>} Cited ids that have been requested. */
  #requestedIds = new Set();
  /** @type {Set<string>} */
  #citedIds = new Set();
  #replyCount = 0;
  #limit = PAGE_MESSAGE_COUNT;
  #needsSorting = true;
  #isStopped = false;
  #hasLostReply = false;
  #selectedId;

  /** @param {string} id */
  constructor(id) {
    this.#selectedId = id;
    list.replaceChildren();
    moreButton.hidden = true;
    setText("thread-summary", "Loading…", "muted fill");
    this.#runPolling();
  }

  stopPolling() {
    this.#isStopped = true;
  }

  async #runPolling() {
    while (!this.#isStopped) {
      const errorText = await this.#loadMessages().catch((error) => {
        if (isCursorError(error)) for (const id of this.#replyCursors.keys()) this.#replyCursors.set(id, undefined);
        return `Not loaded: ${describeError(error)}`;
      });
      if (this.#isStopped) return;
      this.#renderMessages();
      const summary = `${formatCount(this.#entries.size, "message")}, oldest first`;
      setText("thread-summary", errorText ?? summary, errorText ? "error" : "muted fill");
      moreButton.hidden = this.#replyCount < this.#limit && this.#citedIds.size <= this.#limit;
      await new Promise((resolve) => {
        sleep(POLL_INTERVAL_MS + POLL_INTERVAL_PER_MESSAGE_MS * this.#replyCursors.size).then(resolve);
        moreButton.onclick = (event) => {
          this.#limit += PAGE_MESSAGE_COUNT;
          this.#needsSorting = moreButton.hidden = true;
          resolve(event);
        };
      });
    }
  }

  /** Returns an explanation if the selected message is not delivered. */
  async #loadMessages() {
    if (this.#entries.size === 0) {
      const message = await getMessage(this.#selectedId);
      if ("state" in message) return `This message is in the outbox, in state ${message.state}.`;
      this.#selectedId = message.id;
      this.#addAncestor(message);
    }
    // Both loops also visit the elements that are added during the iteration.
    for (const id of this.#citedIds) {
      if (this.#isStopped || this.#requestedIds.size >= this.#limit) break;
      if (this.#requestedIds.has(id)) continue;
      const message = await getMessage(id).catch(ignoreNotFound);
      this.#requestedIds.add(id);
      if (message && "payload" in message) this.#addAncestor(message);
      else this.#replyCursors.set(id, undefined);
    }
    for (const [id, cursor] of this.#replyCursors) {
      if (this.#isStopped || this.#replyCount >= this.#limit) break;
      const query = new URLSearchParams({ limit: String(PAGE_MESSAGE_COUNT) });
      if (cursor) query.set("after", cursor);
      const page = await getRecords(`v1/messages/${id}/replies?${query}`).catch(ignoreNotFound);
      for (const record of page?.records ?? []) {
        this.#replyCursors.set(id, record.cursor);
        if (!("id" in record)) this.#hasLostReply = true;
        if (!("id" in record) || this.#entries.has(record.id)) continue;
        this.#addEntry(record);
        this.#replyCount++;
      }
    }
    return this.#hasLostReply ? "Missing: a reply is damaged on this node, and no member has it." : undefined;
  }

  /** @param {Delivery} delivery */
  #addEntry(delivery) {
    this.#entries.set(delivery.id, { delivery });
    this.#replyCursors.set(delivery.id, undefined);
  }

  /** @param {Delivery} delivery */
  #addAncestor(delivery) {
    if (!this.#entries.has(delivery.id)) this.#addEntry(delivery);
    for (const id of delivery.links) this.#citedIds.add(id);
  }

  /** Appends new messages, each after those that it cites. Displayed ones move only after a request for more. */
  #renderMessages() {
    const wasEmpty = list.childElementCount === 0;
    if (this.#needsSorting) list.replaceChildren();
    this.#needsSorting = false;
    const appendMessage = (/** @type {string} */ id) => {
      const entry = this.#entries.get(id);
      if (!entry || entry.item?.isConnected) return;
      entry.delivery.links.forEach(appendMessage);
      const ariaCurrent = String(id === this.#selectedId);
      list.append((entry.item ??= createElement("li", { ariaCurrent }, renderMessage(entry.delivery, Infinity))));
    };
    const deliveries = Array.from(this.#entries.values(), (entry) => entry.delivery);
    deliveries.sort((left, right) => Date.parse(left.delivered_at) - Date.parse(right.delivered_at));
    for (const { id } of deliveries) appendMessage(id);
    if (wasEmpty) this.#entries.get(this.#selectedId)?.item?.scrollIntoView({ block: "center" });
  }
}
