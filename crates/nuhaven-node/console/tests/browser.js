// Chromium and a testnet for one test file. SCREENSHOT_DIRECTORY, if set, receives screenshots.

/** @import { BrowserContextOptions, Locator, Page } from "playwright-core" */

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { chromium } from "playwright-core";
import { TIMEOUT_MS, startTestnet, waitUntil } from "./testnet.js";

export const PHONE = { viewport: { width: 360, height: 740 }, hasTouch: true, isMobile: true };
export const DESKTOP = { viewport: { width: 1280, height: 800 } };

const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
const [testnet, browser] = await Promise.all([startTestnet(), chromium.launch({ executablePath })]);
export const { nodes, maxDatagramSizes, repairTestnet } = testnet;
export const [localNode, remoteNode, thirdNode] = nodes;
after(() => browser.close());

/**
 * Runs a test on a page that is signed in to `localNode`. A script error, a policy violation or a request to
 * another origin fails it.
 * @param {string} name
 * @param {(page: Page) => Promise<void>} runScenario
 * @param {BrowserContextOptions} device
 */
export function testPage(name, runScenario, device = DESKTOP) {
  test(name, async (context) => {
    const page = await browser.newPage({ locale: "en-GB", timezoneId: "Asia/Kathmandu", ...device });
    context.after(() => Promise.all([page.close(), repairTestnet().then(deleteFailedUpdates)]));
    page.setDefaultTimeout(TIMEOUT_MS);
    /** @type {string[]} */
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => /Content Security Policy/.test(message.text()) && errors.push(message.text()));
    page.on("request", (request) => {
      const isSameOrigin = new URL(request.url()).origin === new URL(page.url()).origin;
      if (!isSameOrigin && !request.isNavigationRequest()) errors.push(request.url());
    });
    page.on("dialog", (dialog) => dialog.accept());
    await openConsole(page);
    await runScenario(page);
    assert.deepEqual(errors, []);
  });
}

/** A failed update would show the next test's page a fault. */
async function deleteFailedUpdates() {
  for (const { state, outbox_id } of (await localNode.fetchJson("/v1/outbox")).outbox) {
    if (state === "failed") await localNode.fetchText(`/v1/outbox/${outbox_id}`, { method: "DELETE" });
  }
}

/** @param {Page} page */
export async function openConsole(page, node = localNode, token = node.token) {
  await page.goto("about:blank");
  await page.goto(`${node.api}/#token=${token}`);
  await page.locator("#state", { hasText: "Ready" }).waitFor();
  await page.locator("#feed li").or(page.getByText("No messages yet")).first().waitFor();
}

/**
 * Opens the current state, and returns its rows once they have their content.
 * @param {Page} page
 * @param {string} filter
 */
export async function openState(page, filter) {
  await page.goto("about:blank");
  await page.goto(`${localNode.api}/#view=state&${filter}`);
  await page.locator("#state-summary", { hasText: "current update" }).waitFor();
  return page.locator("#state-entries > li");
}

/**
 * @param {Page | Locator} scope
 * @param {string | RegExp} name
 */
export function getButton(scope, name) {
  // Much faster than `getByRole` on a list of 1,000 rows.
  return scope.locator("button", { hasText: name }).filter({ visible: true });
}

/**
 * @param {Page} page
 * @param {string} text
 */
export async function submitText(page, text) {
  await page.locator("#text").fill(text);
  await page.locator("#publish").click();
}

/**
 * Returns the ids of the feed's messages, from top to bottom.
 * @param {Page} page
 */
export function listFeedIds(page) {
  return page.evaluate(() =>
    Array.from(document.querySelectorAll("#feed li[id]"), ({ id }) => id.replace("message-", "")),
  );
}

/**
 * @param {Page} page
 * @param {string[]} expectedIds
 */
export function waitForFeedIds(page, expectedIds) {
  return waitUntil(async () => isDeepStrictEqual(await listFeedIds(page), expectedIds));
}

/**
 * @param {Page} page
 * @param {string} state
 * @param {string} text
 */
export function getOutboxRow(page, state, text) {
  return page
    .locator("#outbox li", { has: page.locator(".badge", { hasText: state }) })
    .filter({ has: page.locator(".payload", { hasText: text }) });
}

/**
 * The node handles the request, but the page gets no response.
 * @param {Page} page
 * @param {string} text
 */
export async function submitWithoutResponse(page, text) {
  await page.route(/v1\/messages\?/, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await submitText(page, text);
  await page.locator("#publish-result.error").waitFor();
}

/** `localNode` then stays in state `recovering` until `repairTestnet`. */
export async function restartCutOff({ deleteData = false } = {}) {
  maxDatagramSizes.set(localNode, 0);
  await localNode.killProcess();
  if (deleteData) localNode.deleteData();
  await localNode.startProcess("recovering");
}

/** @param {Locator} button */
export async function clickDownload(button) {
  const [download] = await Promise.all([button.page().waitForEvent("download"), button.click()]);
  return { name: download.suggestedFilename(), bytes: await readFile(await download.path()) };
}

/**
 * Asserts that no panel needs horizontal scrolling at phone and desktop width.
 * @param {Page} page
 * @param {string} name
 */
export async function checkLayout(page, name) {
  const original = page.viewportSize() ?? DESKTOP.viewport;
  for (const viewport of original.width === PHONE.viewport.width ? [original] : [PHONE.viewport, original]) {
    await page.setViewportSize(viewport);
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: `${directory}/${name}-${viewport.width}.png` });
    const overflowing = await page.evaluate(() =>
      [...document.querySelectorAll("html, .scroller, [id$=-panel]")]
        .filter((element) => element.scrollWidth > element.clientWidth)
        .map((element) => element.id || element.tagName),
    );
    assert.deepEqual(overflowing, []);
  }
}
