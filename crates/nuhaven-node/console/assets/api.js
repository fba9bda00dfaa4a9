// Authenticated requests to the node that served the page.

/** @import { StreamLine } from "./types.js" */

export const TOKEN_STORAGE_KEY = "nuhaven-token";
/** Time without a response or a heartbeat after which the node counts as unreachable. */
const SILENCE_TIMEOUT_MS = 6000;

export class ApiError extends Error {
  /** @param {{ status: number, detail: string }} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

/**
 * Throws an ApiError for every status other than 2xx.
 * @param {string} path
 * @param {RequestInit} options
 */
export async function sendRequest(path, options) {
  const headers = new Headers(options.headers);
  headers.set("Authorization", `Bearer ${sessionStorage.getItem(TOKEN_STORAGE_KEY)}`);
  const response = await fetch(path, { ...options, headers, cache: "no-store" });
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

/** @param {string} path */
export async function getJson(path) {
  return (await sendRequest(path, { signal: AbortSignal.timeout(SILENCE_TIMEOUT_MS) })).json();
}

/**
 * Yields the last `recordCount` records of the delivery log, and then every new line.
 * @param {number} recordCount
 * @returns {AsyncGenerator<StreamLine>}
 */
export async function* followDeliveries(recordCount) {
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
  let timer = startTimer();
  try {
    const response = await sendRequest(`v1/deliveries?follow=true&last=${recordCount}`, { signal: controller.signal });
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    for (let chunk; (chunk = (await reader?.read())?.value) !== undefined;) {
      clearTimeout(timer);
      timer = startTimer();
      const lines = (partialLine + chunk).split("\n");
      partialLine = lines.pop() ?? "";
      for (const line of lines) yield JSON.parse(line);
    }
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}

/** @param {number} milliseconds */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
