// Marks the messages on the screen that have a subject, and are no longer its entry in the current state.

/** @import { Delivery } from "./types.js" */

import { hasPassed, sleep } from "./api.js";
import { isInViewport, setRowMark } from "./dom.js";
import { findEntries } from "./entries.js";

const POLL_INTERVAL_MS = 1000;
const UNCERTAIN_TEXT = "May be outdated";

/** @type {WeakMap<Element, Delivery>} */
const deliveries = new WeakMap();
/** @type {Set<Element>} */
const visibleRows = new Set();
const observer = new IntersectionObserver((entries) => {
  for (const { target, isIntersecting } of entries) visibleRows[isIntersecting ? "add" : "delete"](target);
});

/**
 * @param {Element} row
 * @param {Delivery} delivery
 */
export function observeCurrency(row, delivery) {
  if (hasPassed(delivery.expires)) setRowMark(row, "Expired");
  else if (!delivery.cancel && (delivery.subject || delivery.expires)) {
    deliveries.set(row, delivery);
    observer.observe(row);
  }
}

export async function runCurrencyMonitor() {
  for (;;) {
    const rows = [...visibleRows].filter(isInViewport).flatMap((row) => {
      const delivery = deliveries.get(row);
      if (delivery && hasPassed(delivery.expires)) setRowMark(row, "Expired");
      else if (delivery?.subject) return [{ row, delivery }];
      return [];
    });
    const results = await findEntries(rows.map(({ delivery }) => delivery)).catch(() => undefined);
    for (const [index, { row, delivery }] of rows.entries()) {
      const result = results?.[index];
      if (result) setRowMark(row, describeCurrency(delivery, result.entry, result.isCertain));
      else if (!row.querySelector(".mark")) setRowMark(row, UNCERTAIN_TEXT);
    }
    await sleep(POLL_INTERVAL_MS);
  }
}

/**
 * @param {Delivery} delivery
 * @param {Delivery | undefined} entry The present one of its sender and subject.
 * @param {boolean} isCertain
 */
function describeCurrency(delivery, entry, isCertain) {
  const getOrder = (/** @type {Delivery} */ { origin_seq, seq }) => BigInt(origin_seq ?? seq);
  if (entry && getOrder(entry) > getOrder(delivery)) return "Replaced";
  if (!isCertain) return UNCERTAIN_TEXT;
  return entry ? "" : "Cancelled or ended";
}
