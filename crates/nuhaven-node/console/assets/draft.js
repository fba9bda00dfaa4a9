// The unpublished update. The tab's session storage holds it, so that it survives a reload.

/** @import { Quote } from "./quote.js" */
/** @import { Content } from "./types.js" */
/**
 * @typedef {object} Draft
 * @property {string} text
 * @property {Content & { name: string }} [file]
 * @property {Record<string, string>} [attributes] The nonempty attribute fields, by name.
 * @property {string} [acceptedFileId] The cited file whose attributes the text has yet to take.
 * @property {Quote[]} quotes The cited messages.
 * @property {string} idempotencyKey Changes when the node confirms a message with this key, or on the user's request.
 * @property {boolean} isOutcomeUnknown Whether a request with this key may have published a message.
 * @property {string} [firstAttemptTime] When the first such request was sent, by the node's clock.
 */

import { storeValue } from "./storage.js";

const STORAGE_KEY = "nuhaven-draft";

/** @type {Draft} */
export const draft = JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "null") ?? { text: "", quotes: [] };
// A duplicated tab copies the session storage, and must not share an unused key.
if (!draft.isOutcomeUnknown) replaceIdempotencyKey();

export function saveDraft() {
  // An outdated draft may have been published, so it must not return after a reload.
  if (!storeValue(STORAGE_KEY, draft)) sessionStorage.removeItem(STORAGE_KEY);
}

export function replaceIdempotencyKey() {
  draft.idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  draft.isOutcomeUnknown = false;
}
