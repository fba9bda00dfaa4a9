// Authenticated requests to the node that served the page.

/** @import { Delivery, Gap, Problem, Receipt, StreamLine } from "./types.js" */

export const TOKEN_STORAGE_KEY = "nuhaven-token";
export const INCOMPLETE_HEADER = "Nuhaven-Incomplete";
/** Time without a byte of the response after which the node counts as unreachable. */
const IDLE_TIMEOUT_MS = 8000;
/** A complete stream of this type ends with an empty line. */
const END_LINE_MEDIA_TYPE = "application/x-ndjson; end-line=true";

/** How far the node's clock is ahead of this browser's, by the `Date` header of the last response. */
let clockOffsetMs = 0;

export class ApiError extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
    this.code = problem.code;
  }
}

/**
 * Throws an ApiError for a problem document. A slow response does not time out while it makes progress.
 * @param {string} path
 * @param {RequestInit} [options]
 */
export async function sendRequest(path, options, idleTimeoutMs = IDLE_TIMEOUT_MS) {
  const headers = new Headers(options?.headers);
  headers.set("Authorization", `Bearer ${sessionStorage.getItem(TOKEN_STORAGE_KEY)}`);
  headers.set("Accept", `${END_LINE_MEDIA_TYPE}, */*`);
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(), idleTimeoutMs);
  let timer = startTimer();
  try {
    const response = await fetch(path, { ...options, headers, cache: "no-store", signal: controller.signal });
    clockOffsetMs = (Date.parse(response.headers.get("Date") ?? "") || Date.now()) - Date.now();
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    let text = "";
    for (let chunk; (chunk = (await reader?.read())?.value) !== undefined;) {
      clearTimeout(timer);
      timer = startTimer();
      text += chunk;
    }
    if (!response.ok) throw new ApiError(JSON.parse(text));
    const hasEndLine = response.headers.get("Content-Type")?.startsWith(END_LINE_MEDIA_TYPE);
    if (hasEndLine && text !== "\n" && !text.endsWith("\n\n")) {
      throw new TypeError("the response is truncated");
    }
    return { text, status: response.status, headers: response.headers };
  } finally {
    clearTimeout(timer);
  }
}

/** Returns the time on the node's clock in RFC 3339. It may be a second and a response's transit time too early. */
export function estimateNodeTime() {
  return new Date(Date.now() + clockOffsetMs).toISOString();
}

/**
 * Returns whether `time` is present and has passed on the node's clock.
 * @param {string | undefined} time RFC 3339.
 */
export function hasPassed(time) {
  return time !== undefined && Date.parse(time) <= Date.now() + clockOffsetMs;
}

/** @param {string} path */
export async function getJson(path) {
  return JSON.parse((await sendRequest(path)).text);
}

/**
 * Resolves an alias in an old log to its original. Returns a receipt for an update that is still in the outbox.
 * @param {string} id
 * @returns {Promise<Delivery | Receipt>}
 */
export async function getMessage(id) {
  const message = await getJson(`v1/messages/${encodeURIComponent(id)}`);
  return (message.duplicate_of && (await getMessage(message.duplicate_of).catch(ignoreNotFound))) ?? message;
}

/**
 * Returns the lines of a JSON Lines response, and the deliveries and gaps among them, in log order.
 * @param {Parameters<typeof sendRequest>} request
 */
export async function getRecords(...request) {
  const { text, headers } = await sendRequest(...request);
  /** @type {StreamLine[]} */
  const lines = text
    .split("\n")
    .filter(Boolean)
    .map((json) => JSON.parse(json));
  /** @type {(Delivery | Gap)[]} */
  const records = [];
  for (const line of lines) {
    if ("error" in line) throw new ApiError(line.error);
    if ("gap" in line) records.push(line.gap);
    if ("id" in line) records.push(line);
  }
  const endCursor = headers.get("Nuhaven-End-Cursor") ?? undefined;
  return { lines, records, headers, endCursor, responseLength: text.length };
}

/**
 * Rethrows every error except a 404.
 * @param {unknown} error
 * @returns {undefined}
 */
export function ignoreNotFound(error) {
  if (!(error instanceof ApiError && error.status === 404)) throw error;
}

/**
 * Rethrows every error except that of a lost or pruned cursor.
 * @param {unknown} error
 * @returns {undefined}
 */
export function ignoreCursorError(error) {
  if (!isCursorError(error)) throw error;
}

/**
 * @param {unknown} error
 * @returns {error is ApiError}
 */
export function isCursorError(error) {
  return error instanceof ApiError && ["unknown_history", "pruned"].includes(error.code);
}

/**
 * @param {unknown} error
 * @param {string} code
 */
export function hasErrorCode(error, code) {
  return error instanceof ApiError && error.code === code;
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof ApiError ? error.message : "the node does not respond";
}

/** @param {number} milliseconds */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
