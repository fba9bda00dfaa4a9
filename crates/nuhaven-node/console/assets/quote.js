// Quotes of cited messages. A quote has a fixed height, so that loading it moves nothing.

/** @typedef {{ id: string, sender: string, timestamp: string, excerpt: string }} Quote */
/** @import { Delivery, OutboxEntry } from "./types.js" */

import { getJson, getMessage, ignoreNotFound, sleep } from "./api.js";
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";
import { createExcerpt } from "./payload.js";

const MAX_CACHED_QUOTE_COUNT = 2000;
const RETRY_DELAY_MS = 2000;

/** @type {Map<string, Quote>} By message id, oldest first. */
const cache = new Map();

/** @param {Delivery | OutboxEntry} message */
export function cacheQuote(message) {
  const { id, sender, timestamp } = message;
  const quote = { id, sender, timestamp, excerpt: createExcerpt(message) };
  cache.set(id, quote);
  if (cache.size > MAX_CACHED_QUOTE_COUNT) cache.delete(cache.keys().next().value ?? id);
  return quote;
}

/** @param {Quote} quote */
export function renderQuote({ id, sender, timestamp, excerpt }) {
  return createElement(
    "a",
    { className: "quote", href: `#message=${id}` },
    createElement(
      "p",
      { className: "muted" },
      "Reply to ",
      createElement("bdi", {}, sender),
      `, ${formatTime(timestamp)}`,
    ),
    createElement("p", { dir: "auto" }, excerpt),
  );
}

/**
 * Returns the quote of the message `id`, or a placeholder that loads it on becoming visible.
 * @param {string} id
 */
export function renderCitation(id) {
  const quote = cache.get(id);
  if (quote) return renderQuote(quote);
  const placeholder = createElement("p", { className: "quote muted" }, "Reply to an earlier message. Loading it…");
  const observer = new IntersectionObserver(async (entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    observer.disconnect();
    try {
      const message = await getMessage(id).catch(ignoreNotFound);
      if (message) {
        const content = "state" in message ? await getJson(`v1/outbox/${id}`) : message;
        placeholder.replaceWith(renderQuote(cacheQuote(content)));
      } else placeholder.textContent = "Reply to a message that this node no longer holds.";
    } catch {
      await sleep(RETRY_DELAY_MS);
      observer.observe(placeholder);
    }
  });
  observer.observe(placeholder);
  return placeholder;
}
