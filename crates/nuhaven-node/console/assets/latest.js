// The messages that were written last. A node that catches up appends one sender's messages after another's, so the
// end of its log need not hold them.

/** @import { Page } from "./history.js" */
/** @import { Delivery } from "./types.js" */

import { getMessage, ignoreNotFound } from "./api.js";
import { BATCH_RECORD_COUNT, MAX_SEARCH_LENGTH, PAGE_RECORD_COUNT, readRecords, selectRows } from "./history.js";
import { isDelayed } from "./message.js";

/**
 * Returns a page of the latest messages, newest first, or none if most of them arrived promptly and are in `lastPage`.
 * Order of arrival then keeps a sender's delayed message in view.
 * @param {URLSearchParams} filter
 * @param {Page} lastPage The end of the log.
 */
export async function readLatestRows(filter, lastPage) {
  const arrivals = lastPage.records.filter(isDelivery);
  const latest = await findLatestRecords(filter, lastPage);
  const promptCount = latest.filter((record) => arrivals.includes(record) && !isDelayed(record)).length;
  if (promptCount > latest.length / 2) return [];
  const loadedRows = lastPage.rows.filter(isDelivery).reverse();
  const loadedIds = new Set([...loadedRows, ...arrivals].map(({ id }) => id));
  const requests = latest.filter(({ id }) => !loadedIds.has(id)).map(({ id }) => getMessage(id).catch(ignoreNotFound));
  const fetchedRows = (await selectRows((await Promise.all(requests)).filter(isDelivery), filter)).filter(isDelivery);
  return selectLatest([...fetchedRows.reverse(), ...loadedRows]).reverse();
}

/**
 * Reads the log backwards without payloads, each time only what is not older than the latest page found so far.
 * @param {URLSearchParams} filter
 * @param {Page} lastPage
 */
async function findLatestRecords(filter, { records, remainder }) {
  const arrivals = records.filter(isDelivery);
  const query = new URLSearchParams([...filter, ["payload", "false"]]);
  const lastArrivalTime = arrivals.at(-1)?.delivered_at;
  if (lastArrivalTime && !query.has("until")) query.set("until", lastArrivalTime);
  let latest = selectLatest(arrivals);
  let range = remainder && { before: records[0]?.cursor };
  for (let length = 0; range && length < MAX_SEARCH_LENGTH;) {
    const [since] = latest.length === PAGE_RECORD_COUNT ? latest.map(getWritingTime).sort() : [];
    if (since && Date.parse(since) > Date.parse(query.get("since") ?? "1970")) query.set("since", since);
    const page = await readRecords(query, range, BATCH_RECORD_COUNT);
    latest = selectLatest([...page.records.filter(isDelivery), ...latest]);
    length += page.responseLength;
    range = page.remainder && { before: page.remainder.before };
  }
  return latest;
}

/**
 * Returns one page, oldest first. Whatever the senders' clocks say, a message follows those that it depends on.
 * @param {Delivery[]} deliveries In causal order.
 */
function selectLatest(deliveries) {
  /** @type {Map<string | null, string>} By message id. */
  const times = new Map();
  const getTime = (/** @type {string | null} */ id) => times.get(id) ?? "";
  for (const delivery of deliveries) {
    const candidates = [getWritingTime(delivery), ...[delivery.prev, ...delivery.links].map(getTime)];
    times.set(delivery.id, candidates.sort().at(-1) ?? "");
  }
  const isLater = (/** @type {Delivery} */ left, /** @type {Delivery} */ right) => getTime(left.id) > getTime(right.id);
  return deliveries
    .toSorted((left, right) => Number(isLater(left, right)) - Number(isLater(right, left)))
    .slice(-PAGE_RECORD_COUNT);
}

/**
 * A timestamp in the future does not keep a message on top. The node's times have a fixed width, so they sort as text.
 * @param {Delivery} delivery
 */
function getWritingTime({ timestamp, delivered_at }) {
  return timestamp < delivered_at ? timestamp : delivered_at;
}

/**
 * @param {object | undefined} record
 * @returns {record is Delivery}
 */
function isDelivery(record) {
  return record !== undefined && "delivered_at" in record;
}
