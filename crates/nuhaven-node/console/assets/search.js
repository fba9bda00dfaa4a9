// The text search, which runs in the browser.

/** @import { Delivery } from "./types.js" */

import { decodeText, getMediaType } from "./content.js";
import { abbreviateId } from "./format.js";
import { decodeReferences } from "./markup.js";

/** With the letters, accents and primes that serve as apostrophes. */
const QUOTATION_MARKS = /[\p{Quotation_Mark}`´ʻʼ′″]/gu;
const JSON_ESCAPES = /(?:\\(?:u\p{ASCII_Hex_Digit}{4}|["\\/bfnrt]))+/gu;
/** Compares letters without their accents, including the strokes that Unicode does not decompose. */
const BASE_COLLATOR = new Intl.Collator("en", { sensitivity: "base" });
const ASCII_LETTERS = [..."ABCDEFGHIJKLMNOPQRSTUVWXYZ"];

/** @param {string} text */
export function parseTerms(text) {
  return normalizeText(text).split(/\s+/).filter(Boolean);
}

/**
 * A term matches any part of the payload's text, with or without its escapes, or a whole word of the row's labels.
 * @param {Delivery} delivery
 * @param {string[]} terms
 */
export function containsTerms(delivery, terms) {
  if (terms.length === 0) return true;
  const text = decodeText(delivery) ?? "";
  const unescaped = decodeReferences(text.replace(JSON_ESCAPES, (escapes) => JSON.parse(`"${escapes}"`)));
  const content = normalizeText(unescaped === text ? text : `${text}\n${unescaped}`);
  const labels = parseTerms(
    [delivery.sender, getMediaType(delivery), delivery.id, abbreviateId(delivery.id)].join(" "),
  );
  return terms.every((term) => content.includes(term) || labels.includes(term));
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
