// Reads pages of the delivery log. A list of rows is newest first, and has an omission wherever it skips records.

/** @import { Checkpoint } from "./checkpoint.js" */
/** @import { Delivery, Gap } from "./types.js" */
/**
 * @typedef {object} Omission The records between two cursors. Without `after`, it reaches to the start of the log.
 * @property {undefined} [cursor]
 * @property {string} [after]
 * @property {string} [before]
 * @property {string} [readUntil] The arrival time of the record at `before`, if a read stopped there.
 */
/** @typedef {Delivery | Gap | Omission} Row */
/** @typedef {Awaited<ReturnType<typeof readPage>>} Page */

import { getRecords, ignoreCursorError } from "./api.js";
import { containsTerms, parseTerms } from "./search.js";

export const PAGE_RECORD_COUNT = 100;
/** Records per request when polling. */
export const BATCH_RECORD_COUNT = 500;
/** A search asks before it continues beyond this many response characters. */
export const MAX_SEARCH_LENGTH = 16 * 1024 * 1024;
/** The characters of a record with the largest payload and the most links. */
const MAX_RECORD_LENGTH = 100_000;
/** A node sends nothing for up to 30 s while it waits for the messages of a checkpoint. */
const RESUME_TIMEOUT_MS = 40_000;

/**
 * Reads the newest `recordCount` records of `range` that the node's filters match. `remainder` is the rest of `range`.
 * @param {URLSearchParams} filter
 * @param {Omission} range
 * @param {number} recordCount
 */
export async function readRecords(filter, { after, before }, recordCount) {
  const query = createQuery(filter);
  query.set("last", String(recordCount));
  if (after) query.set("after", after);
  query.set("before", before ?? "end");
  const page = await getRecords(`v1/deliveries?${query}`);
  const readUntil = page.records.find((record) => "id" in record)?.delivered_at;
  /** @type {Omission | undefined} */
  const remainder =
    page.records.length === recordCount ? { after, before: page.records[0]?.cursor, readUntil } : undefined;
  return { ...page, remainder };
}

/**
 * Returns the rows of the newest `recordCount` records of `range`. A text search continues until it has a page of
 * matches or reaches `MAX_SEARCH_LENGTH`. `remainder` and `records` are those of the first request.
 * @param {URLSearchParams} filter
 * @param {Omission} range
 * @param {number} recordCount
 * @param {(rows: Row[]) => void} reportProgress Is called before each further request, which it can prevent by throwing.
 */
export async function readPage(filter, range, recordCount, reportProgress) {
  const page = await readRecords(filter, range, recordCount);
  const rows = await selectRows(page.records, filter);
  let { remainder, responseLength } = page;
  while (remainder && filter.has("search") && rows.length < PAGE_RECORD_COUNT) {
    reportProgress(rows);
    const maxRecordCount = Math.floor((MAX_SEARCH_LENGTH - responseLength) / MAX_RECORD_LENGTH);
    if (maxRecordCount < PAGE_RECORD_COUNT) break;
    const olderPage = await readRecords(filter, remainder, maxRecordCount).catch(ignoreCursorError);
    if (!olderPage) break;
    rows.push(...(await selectRows(olderPage.records, filter)));
    responseLength += olderPage.responseLength;
    remainder = olderPage.remainder;
  }
  return { ...page, rows: remainder ? [...rows, remainder] : rows };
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
  query.set("ancestors", "true");
  query.set("accept_gap", "true");
  const options = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(checkpoint) };
  const { records, ...page } = await getRecords(`v1/deliveries?${query}`, options, RESUME_TIMEOUT_MS);
  for (const record of records) record.cursor = lostCursor;
  return { ...page, rows: await selectRows(records, filter) };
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
  // An adjacent omission has no cursor to bound the new one, so the two are always joined.
  return mergeOmissions(rows.toSpliced(start, end - start, omission), omission);
}

/**
 * Joins adjacent omissions, except that skipped messages stay apart from the older history, which has no warning.
 * @param {Row[]} rows
 * @param {Omission} [unbounded] Is joined with any adjacent omission.
 */
export function mergeOmissions(rows, unbounded) {
  /** @type {Row[]} */
  const merged = [];
  for (const [index, row] of rows.entries()) {
    const newer = merged.at(-1);
    const isForced = unbounded && [row, rows[index - 1]].includes(unbounded);
    if (newer && isOmission(newer) && isOmission(row) && (row.after || isForced)) {
      merged.splice(-1, 1, { ...newer, after: row.after });
    } else merged.push(row);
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
 */
export async function selectRows(records, filter) {
  const terms = parseTerms(filter.get("search") ?? "");
  /** @type {Row[]} */
  const rows = [];
  // Only one expanded payload is in memory at a time.
  for (const record of records) if (!("id" in record) || (await containsTerms(record, terms))) rows.push(record);
  return rows.reverse();
}
