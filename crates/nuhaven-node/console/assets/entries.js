// Queries for single entries of the current state, and the senders for which an answer is incomplete.

/** @import { Delivery } from "./types.js" */
/** @typedef {Pick<Delivery, "sender" | "subject">} EntryKey */

import { INCOMPLETE_HEADER, getRecords } from "./api.js";

/** Reverse proxies accept a request line of 8 KiB by default. */
const MAX_QUERY_LENGTH = 6000;
/** Below the node's limit of 256 values per parameter. */
const MAX_BATCH_COUNT = 200;
/** Of the signed payloads in one batch. An urgent entry's content waits for at most one batch. */
const MAX_BATCH_SIZE = 256 * 1024;
/** The item of `Nuhaven-Incomplete` that stands for any sender. */
const ANY_SENDER = "true";

/** @param {EntryKey} entry */
export function getEntryKey({ sender, subject }) {
  return JSON.stringify([sender, subject]);
}

/** @param {string | null} value Of the header `Nuhaven-Incomplete`. */
export function parseIncompleteSenders(value) {
  const items = value?.split(",").map((item) => item.trim()) ?? [];
  const names = items.filter((item) => item !== ANY_SENDER).map(decodeURIComponent);
  return { names, hasOthers: items.includes(ANY_SENDER) };
}

/**
 * Returns the first of `entries` that fit in one request, and a filter that matches at least them.
 * @template {EntryKey & { size?: number }} T
 * @param {T[]} entries
 */
export function takeBatch(entries) {
  const query = new URLSearchParams({ provisional: "true" });
  // The filter has no escape for `*`, so such a subject must not select the entries of other senders.
  const isPattern = ({ subject = "" } = /** @type {EntryKey} */ ({})) => subject.includes("*");
  /** @type {T[]} */
  const batch = [];
  let [length, size] = [0, 0];
  for (const entry of entries) {
    const parameters = new URLSearchParams({ sender: entry.sender, subject: entry.subject ?? "" });
    [length, size] = [length + String(parameters).length, size + (entry.size ?? 0)];
    const isFull = length > MAX_QUERY_LENGTH || size > MAX_BATCH_SIZE || batch.length === MAX_BATCH_COUNT;
    if (batch.length > 0 && (isFull || isPattern(entry) || isPattern(batch[0]))) break;
    batch.push(entry);
    for (const [name, value] of parameters) if (!query.has(name, value)) query.append(name, value);
  }
  return { batch, query };
}

/**
 * Returns for each of `keys` its present entry without the payload, if any, and whether the node is certain of that.
 * @param {EntryKey[]} keys
 */
export async function findEntries(keys) {
  /** @type {{ entry?: Delivery, isCertain: boolean }[]} */
  const results = [];
  while (results.length < keys.length) {
    const { batch, query } = takeBatch(keys.slice(results.length).map(({ sender, subject }) => ({ sender, subject })));
    const { records, headers } = await getRecords(`v1/state?${query}&payload=false`);
    const entries = new Map(/** @type {Delivery[]} */ (records).map((entry) => [getEntryKey(entry), entry]));
    const { names, hasOthers } = parseIncompleteSenders(headers.get(INCOMPLETE_HEADER));
    for (const key of batch) {
      results.push({ entry: entries.get(getEntryKey(key)), isCertain: !hasOthers && !names.includes(key.sender) });
    }
  }
  return results;
}
