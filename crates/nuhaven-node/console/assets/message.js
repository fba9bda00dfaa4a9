// Rendering of one record of the delivery log. Every field is untrusted.

/** @import { Delivery, Gap } from "./types.js" */

import { renderAttributes } from "./attributes.js";
import { createReplyButton } from "./composer.js";
import { getMediaType } from "./content.js";
import { observeCurrency } from "./currency.js";
import { renderContent } from "./document.js";
import { createBadge, createButton, createElement } from "./dom.js";
import { abbreviateId, formatCount, formatDuration, formatTime } from "./format.js";
import { downloadPayload } from "./payload.js";
import { cacheQuote, renderCitation } from "./quote.js";
import { createReceiptsButton } from "./receipts.js";

/** The network delivers to a reachable node within this time. */
const MAX_DELAY_MS = 5000;

/**
 * @param {Delivery} delivery
 * @param {number} maxQuoteCount
 */
export function renderMessage(delivery, maxQuoteCount) {
  const { id, sender, timestamp, links, unverified_links } = delivery;
  const heading = createElement(
    "div",
    { className: "row" },
    createElement(
      "a",
      { href: `#${new URLSearchParams({ sender })}`, title: "Show only this sender" },
      createElement("bdi", { className: "sender" }, sender),
    ),
    createElement(
      "time",
      { className: "muted", dateTime: timestamp, title: "By the sender's clock" },
      `Written ${formatTime(timestamp)}`,
    ),
    ...listWarnings(delivery).map((label) => createBadge(label, "warning")),
  );
  const notes = [
    links.length > maxQuoteCount &&
      `The thread shows ${formatCount(links.length - maxQuoteCount, "more cited message")}.`,
    unverified_links &&
      `Claims to cite ${formatCount(unverified_links.length, "message")} that this node could not check.`,
  ];
  const footer = createElement(
    "div",
    { className: "row" },
    createReplyButton(cacheQuote(delivery)),
    createElement("a", { className: "action", href: `#message=${id}` }, "Thread"),
    createButton("Download", () => downloadPayload(delivery)),
    createReceiptsButton(id),
    createElement(
      "span",
      { className: "metadata muted fill", title: id },
      `${getMediaType(delivery)} · ${abbreviateId(id)}`,
    ),
  );
  const article = createElement(
    "article",
    {},
    heading,
    ...renderAttributes(delivery),
    ...links.slice(0, maxQuoteCount).map(renderCitation),
    ...notes.flatMap((note) => (note ? [createElement("p", { className: "muted" }, note)] : [])),
    renderContent(delivery),
    footer,
  );
  observeCurrency(article, delivery);
  return article;
}

/** @param {Gap} gap */
export function renderGap(gap) {
  const count = BigInt(gap.last_seq) - BigInt(gap.first_seq) + 1n;
  return createElement(
    "p",
    { className: "error" },
    `Missing: ${formatCount(count, "message")} from `,
    createElement("bdi", {}, gap.sender),
    ". This node was away for longer than its peers retain history.",
  );
}

/** @param {Delivery} delivery */
export function isDelayed(delivery) {
  return computeDelay(delivery) > MAX_DELAY_MS;
}

/** @param {Delivery} delivery */
function computeDelay({ timestamp, delivered_at }) {
  return Date.parse(delivered_at) - Date.parse(timestamp);
}

/** @param {Delivery} delivery */
function listWarnings(delivery) {
  const [{ delivered_at, late }, delay] = [delivery, computeDelay(delivery)];
  const warnings = [];
  if (isDelayed(delivery)) warnings.push(`Delayed by ${formatDuration(delay)}: may be outdated`);
  if (delay < -MAX_DELAY_MS) warnings.push(`Clock error: arrived ${formatTime(delivered_at)}`);
  if (late) warnings.push("Out of order: this sender has newer messages");
  if (delivery.possible_duplicate) warnings.push("Possible duplicate: may repeat an earlier message");
  return warnings;
}
