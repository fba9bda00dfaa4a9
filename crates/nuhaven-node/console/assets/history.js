// Reads pages of the delivery log. A list of rows is newest first, and has an omission wherever it skips records.

/** @import { Delivery, Gap } from "./types.js" */
/** @typedef {{ cursor?: undefined, after?: string, before?: string }} Omission The records between two cursors. */
/** @typedef {Delivery | Gap | Omission} Row */

import { getRecords } from "./api.js";
import { decodeText } from "./content.js";

/**
 * Reads the newest `recordCount` records of `range` that the node's filters match, and applies the text search to them.
 * @param {URLSearchParams} filter
 * @param {Omission} range
 * @param {number} recordCount
 */
export async function readPage(filter, { after, before }, recordCount) {
  const query = new URLSearchParams(filter);
  query.delete("search");
  query.set("last", String(recordCount));
  if (after) query.set("after", after);
  query.set("before", before ?? "end");
  const { records, headers, responseLength } = await getRecords(`v1/deliveries?${query}`);
  const terms = normalizeText(filter.get("search") ?? "").match(/\S+/g);
  const matches = records.filter((record) => !terms || !("id" in record) || containsTerms(record, terms));
  /** @type {Row[]} */
  const rows = matches.toReversed();
  if (records.length === recordCount) rows.push({ after, before: records[0]?.cursor });
  return {
    rows,
    matchCount: matches.length,
    responseLength,
    endCursor: headers.get("Nuhaven-End-Cursor") ?? undefined,
  };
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

/**
 * @param {Delivery} delivery
 * @param {string[]} terms
 */
function containsTerms(delivery, terms) {
  const text = normalizeText(decodeText(delivery) ?? "");
  return terms.every((term) => text.includes(term));
}

/**
 * Removes letter case, accents and invisible formatting characters.
 * @param {string} text
 */
function normalizeText(text) {
  return text
    .normalize("NFKD")
    .toUpperCase()
    .replace(/(?=\p{Diacritic})\p{Mn}|\p{Cf}/gu, "");
}
