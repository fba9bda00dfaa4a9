// The text search, which runs in the browser.

/** @import { Delivery } from "./types.js" */

import { expandContent } from "./compression.js";
import { decodeText, getFileExtension, getMediaType, isImage } from "./content.js";
import { abbreviateId } from "./format.js";
import { decodeReferences } from "./markup.js";
import { describeFormat } from "./payload.js";

/** With the letters, accents and primes that serve as apostrophes. */
const QUOTATION_MARKS = /[\p{Quotation_Mark}`´ʻʼ′″]/gu;
const PUNCTUATION = String.raw`[\p{Terminal_Punctuation}\p{Ps}\p{Pe}¿¡]+`;
const OUTER_PUNCTUATION = new RegExp(`^${PUNCTUATION}|${PUNCTUATION}$`, "gu");
const JSON_ESCAPES = /(?:\\(?:u\p{ASCII_Hex_Digit}{4}|["\\/bfnrt]))+/gu;
/** Compares letters without their accents, including the strokes that Unicode does not decompose. */
const BASE_COLLATOR = new Intl.Collator("en", { sensitivity: "base" });
const ASCII_LETTERS = [..."ABCDEFGHIJKLMNOPQRSTUVWXYZ"];

/**
 * Returns the words of `text` without the punctuation around them, or the punctuation if there is no word.
 * @param {string} text
 */
export function parseTerms(text) {
  const tokens = normalizeText(text).split(/\s+/).filter(Boolean);
  const words = tokens.map((token) => token.replace(OUTER_PUNCTUATION, "")).filter(Boolean);
  return words.length > 0 ? words : tokens;
}

/**
 * A term matches any part of the subject, the file name or the payload's text, with or without its escapes, or
 * a whole word of the row's labels.
 * @param {Delivery} delivery
 * @param {string[]} terms
 */
export async function containsTerms(delivery, terms) {
  if (terms.length === 0) return true;
  const decoded = decodeText(await expandContent(delivery).catch(() => delivery));
  const text = decoded ?? "";
  const unescaped = decodeReferences(text.replace(JSON_ESCAPES, (escapes) => JSON.parse(`"${escapes}"`)));
  const content = normalizeText(
    [delivery.subject, delivery.file_name, text, unescaped === text ? "" : unescaped].join("\n"),
  );
  const labels = listLabels(delivery, decoded === undefined || isImage(delivery));
  return terms.every((term) => content.includes(term) || labels.includes(term));
}

/**
 * Returns the sender, the id and the names of the format, whole and split into words.
 * @param {Delivery} delivery
 * @param {boolean} isFile Whether the row describes the payload instead of displaying it.
 */
function listLabels(delivery, isFile) {
  const mediaType = getMediaType(delivery);
  // "Plain" and "text" would match most rows.
  const formatNames = mediaType === "text/plain" ? [] : [mediaType, getFileExtension(delivery)];
  if (isFile) formatNames.push(describeFormat(delivery));
  const names = [delivery.sender, ...formatNames].join(" ");
  const parts = [names.replaceAll("/", " "), names.replace(/[\p{P}+]/gu, " ")];
  return parseTerms([names, ...parts, mediaType, delivery.id, abbreviateId(delivery.id)].join(" "));
}

/**
 * Removes letter case, accents, quotation marks and invisible formatting characters, and makes all dashes equal.
 * @param {string} text
 */
function normalizeText(text) {
  return text
    .replace(QUOTATION_MARKS, "")
    .normalize("NFKD")
    .toUpperCase()
    .replace(/(?=\p{Diacritic})\p{Mn}|\p{Cf}/gu, "")
    .replace(/(?![A-Z])\p{Script=Latin}/gu, findBaseLetter)
    .replace(/\p{Dash}/gu, "-");
}

/** @type {Map<string, string>} */
const baseLetters = new Map();

/** @param {string} letter */
function findBaseLetter(letter) {
  const base =
    baseLetters.get(letter) ?? ASCII_LETTERS.find((base) => BASE_COLLATOR.compare(letter, base) === 0) ?? letter;
  baseLetters.set(letter, base);
  return base;
}
