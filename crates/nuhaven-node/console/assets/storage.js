// Values that survive a reload, in the tab's session storage.

import { setText } from "./dom.js";

const QUOTA_TEXT =
  "This tab's storage is full. A reload would lose your draft or the copies of your unconfirmed updates.";

/** @type {Set<string>} The keys whose latest value exceeded the quota. */
const failedKeys = new Set();

/**
 * Returns false, and warns the user, if `value` exceeds the quota. The previous value then remains.
 * @param {string} key
 * @param {unknown} value
 */
export function storeValue(key, value) {
  try {
    sessionStorage.setItem(key, JSON.stringify(value));
    failedKeys.delete(key);
  } catch (error) {
    if (!(error instanceof DOMException && error.name === "QuotaExceededError")) throw error;
    failedKeys.add(key);
  }
  setText("quota-warning", failedKeys.size > 0 ? QUOTA_TEXT : "");
  return !failedKeys.has(key);
}
