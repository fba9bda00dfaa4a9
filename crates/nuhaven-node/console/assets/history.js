// Reads pages of the delivery log. A list of rows is newest first, and has an omission wherever it skips records.

/** @import { Checkpoint } from "./checkpoint.js" */
/** @import { Delivery, Gap } from "./types.js" */
/** @typedef {{ cursor?: undefined, after?: string, before?: string }} Omission The records between two cursors. */
/** @typedef {Delivery | Gap | Omission} Row */

import { getRecords } from "./api.js";
import { containsTerms, parseTerms } from "./search.js";

/** A node sends nothing for up to 30 s while it waits for the messages of a checkpoint. */
const RESUME_TIMEOUT_MS = 40_000;

/**
 * Reads the newest `recordCount` records of `range` that the node's filters match, and applies the text search to them.
 * @param {URLSearchParams} filter
 * @param {Omission} range
 * @param {number} recordCount
 */
export async function readPage(filter, { after, before }, recordCount) {
  const query = createQuery(filter);
  query.set("last", String(recordCount));
  if (after) query.set("after", after);
  query.set("before", before ?? "end");
  const { records, ...page } = await getRecords(`v1/deliveries?${query}`);
  const rows = selectRows(records, filter);
  if (records.length === recordCount) rows.push({ after, before: records[0]?.cursor });
  return { ...page, rows };
}

/**
 * Reads the oldest `recordCount` records that `checkpoint` lacks. Their cursors would not bound the rows next to them
 * in the list, so they get `lostCursor`, with which an omission fails to load instead of skipping records.
 * @param {URLSearchParams} filter
 * @param {Checkpoint} checkpoint
 * @param {string} lostCursor
 * @param {number} recordCount
 */
export async function readUnseenPage(filter, checkpoint, lostCursor, recordCount) {
  const query = createQuery(filter);
  query.set("limit", String(recordCount));
  query.set("aliases", "true");
  query.set("accept_gap", "true");
  const options = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(checkpoint) };
  const { records, ...page } = await getRecords(`v1/deliveries?${query}`, options, RESUME_TIMEOUT_MS);
  for (const record of records) record.cursor = lostCursor;
  return { ...page, rows: selectRows(records, filter) };
}

/**
 * Replaces the rows from index `start`, at least 1, up to index `end` by an omission.
 * @param {Row[]} rows
 * @param {number} start
 * @param {number} end
 * @param {string} [after] The cursor that precedes the oldest row.
 */
export function omitRows(rows, start, end, after) {
  if (start >= end) return rows;
  const omission = { before: rows[start - 1]?.cursor, after: rows[end]?.cursor ?? after };
  return mergeOmissions(rows.toSpliced(start, end - start, omission));
}

/** @param {Row[]} rows */
export function mergeOmissions(rows) {
  /** @type {Row[]} */
  const merged = [];
  for (const row of rows) {
    const newer = merged.at(-1);
    if (newer && isOmission(newer) && isOmission(row)) merged.splice(-1, 1, { before: newer.before, after: row.after });
    else merged.push(row);
  }
  return merged;
}

/**
 * @param {Row} row
 * @returns {row is Omission}
 */
export function isOmission(row) {
  return row.cursor === undefined;
}

/** @param {Row[]} rows */
export function countRecords(rows) {
  return rows.filter((row) => !isOmission(row)).length;
}

/**
 * Returns the parameters of `filter` that the node applies.
 * @param {URLSearchParams} filter
 */
function createQuery(filter) {
  return new URLSearchParams([...filter].filter(([name]) => name !== "search"));
}

/**
 * Returns the gaps, and the deliveries that match the text search, newest first.
 * @param {(Delivery | Gap)[]} records
 * @param {URLSearchParams} filter
 * @returns {Row[]}
 */
function selectRows(records, filter) {
  const terms = parseTerms(filter.get("search") ?? "");
  return records.filter((record) => !("id" in record) || containsTerms(record, terms)).reverse();
}
