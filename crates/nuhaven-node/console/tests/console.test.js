// The console in Chromium, against real nodes. SCREENSHOT_DIRECTORY, if set, receives screenshots.

/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { fetchJson, startTestnet } from "./testnet.js";

const HOSTILE_MARKUP = `<img src=x onerror="document.title='injected'"><script>document.title='injected'</script>`;

const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
const { nodes, stopTestnet } = await startTestnet();
const [localNode, remoteNode] = nodes;
const browser = await chromium.launch({ executablePath });
after(() => Promise.all([browser.close(), stopTestnet()]));

/**
 * Fails the test on a script error, a policy violation or a request to another origin.
 * @param {string} name
 * @param {(page: Page) => Promise<void>} runScenario
 */
function testPage(name, runScenario) {
  test(name, async (context) => {
    const page = await browser.newPage();
    context.after(() => page.close());
    page.setDefaultTimeout(60000);
    /** @type {string[]} */
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => /Content Security Policy/.test(message.text()) && errors.push(message.text()));
    page.on("request", (request) => new URL(request.url()).origin === localNode.api || errors.push(request.url()));
    await page.goto(`${localNode.api}/#token=${localNode.token}`);
    await page.locator("#state", { hasText: "Ready" }).waitFor();
    await runScenario(page);
    assert.deepEqual(errors, []);
  });
}

/**
 * @param {BodyInit} body
 * @returns {Promise<string>} The message id.
 */
async function publishRemotely(body, contentType = "text/plain") {
  const options = { method: "POST", body, headers: { "Content-Type": contentType } };
  return (await fetchJson(remoteNode, "/v1/messages?timeout_ms=60000", options)).id;
}

/**
 * Asserts that the page needs no horizontal scrolling at phone and desktop width.
 * @param {Page} page
 * @param {string} name
 */
async function checkLayout(page, name) {
  for (const width of [360, 1280]) {
    await page.setViewportSize({ width, height: 800 });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    await page.evaluate(() => scrollTo(0, 0));
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await page.screenshot({ path: `${directory}/${name}-${width}.png`, fullPage: true });
  }
}

testPage("requires a valid token and keeps it out of the URL", async (page) => {
  assert.equal(page.url(), `${localNode.api}/`);
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("API token").fill("invalid");
  await page.keyboard.press("Enter");
  await page.getByText("The node refused the token").waitFor();
  assert.equal(await page.locator("main").isVisible(), false);
  await checkLayout(page, "sign-in");
  await page.getByLabel("API token").fill(` ${localNode.token} `);
  await page.keyboard.press("Enter");
  await page.locator("#node-name", { hasText: localNode.name }).waitFor();
});

testPage("publishes a reply and shows it under the cited message", async (page) => {
  await publishRemotely("Shelter 4 (Eastside school) has 120 free beds and needs drinking water.");
  const id = await publishRemotely("Route 9 is closed at the river bridge. Water is over the deck.");
  const message = page.locator(`#message-${id}`);
  await message.getByRole("button", { name: "Reply" }).click();
  await page.getByLabel("Publish an update").fill("Convoy 2 is diverting to Route 12.");
  await checkLayout(page, "draft");
  await page.getByRole("button", { name: "Publish" }).click();
  await message.locator(".replies").getByText("Convoy 2 is diverting").waitFor();
  const reply = await fetchJson(localNode, "/v1/deliveries?last=1");
  assert.deepEqual([reply.sender, reply.links], [localNode.name, [id]]);
  await page.getByText("Members whose votes").click();
  await page.locator("#peers dt").first().waitFor();
  await checkLayout(page, "feed");
});

testPage("refuses an oversized file, and publishes, previews and downloads an image", async (page) => {
  const input = page.locator("#file");
  await input.setInputFiles({ name: "large.png", mimeType: "image/png", buffer: Buffer.alloc(65537) });
  await page.getByText("65537 bytes exceed the limit of 65536").waitFor();
  assert.ok(await page.locator("#publish").isDisabled());
  const buffer = await page.locator("nav img").screenshot();
  await input.setInputFiles({ name: "map.png", mimeType: "image/png", buffer });
  await page.locator("#publish").click();
  await page.getByRole("button", { name: "Show the image" }).click();
  await page.waitForFunction(() => document.querySelector("article")?.querySelector("img")?.naturalWidth === 28);
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download" }).first().click();
  assert.deepEqual(await readFile(await (await download).path()), buffer);
});

testPage("shows hostile payloads, content types and names as text", async (page) => {
  for (const contentType of ["text/html", "image/svg+xml", `text/plain; a="<img src=x>"`]) {
    const id = await publishRemotely(HOSTILE_MARKUP, contentType);
    assert.equal(await page.locator(`#message-${id} .payload`).textContent(), HOSTILE_MARKUP);
  }
  const id = await publishRemotely(`\u202e\u001b${"W".repeat(60000)}`);
  await page.locator(`#message-${id}`).getByRole("button", { name: "Show the full text" }).click();
  assert.equal(await page.locator(`#message-${id} .payload`).textContent(), `\ufffd\ufffd${"W".repeat(60000)}`);
  assert.equal(await page.locator("main img[src=x], main script").count(), 0);

  // A testnet has neither hostile names nor equivocators, so these responses are substituted.
  const status = { ...(await fetchJson(localNode, "/v1/status")), name: HOSTILE_MARKUP, evidence_count: 1 };
  const evidence = [{ sender: HOSTILE_MARKUP, seq: "1", first: { id }, second: { id } }];
  const delivery = { ...(await fetchJson(localNode, `/v1/messages/${id}`)), sender: HOSTILE_MARKUP, late: true };
  const gap = {
    sender: HOSTILE_MARKUP,
    sender_id: 1,
    first_seq: "18446744073709551610",
    last_seq: "18446744073709551612",
  };
  const body = `${JSON.stringify(delivery)}\n${JSON.stringify({ gap })}\n`;
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await page.route("**/v1/evidence", (route) => route.fulfill({ json: { evidence } }));
  await page.route(/v1\/deliveries/, (route) => route.fulfill({ body }));
  await page.reload();
  for (const selector of ["#node-name", "#evidence summary", ".sender"]) {
    await page.locator(selector, { hasText: HOSTILE_MARKUP }).waitFor();
  }
  await page.getByText(`3 messages from ${HOSTILE_MARKUP} are missing`).waitFor();
  assert.equal(await page.title(), "Nuhaven");
  await page.emulateMedia({ colorScheme: "dark" });
  await checkLayout(page, "hostile");
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = "<b>")),
    /TrustedHTML/,
  );
});

testPage("downloads a raw HTML payload instead of rendering it", async (page) => {
  const id = await publishRemotely(HOSTILE_MARKUP, "text/html");
  await page.locator(`#message-${id}`).waitFor();
  await page.setExtraHTTPHeaders({ Authorization: `Bearer ${localNode.token}` });
  await assert.rejects(page.goto(`${localNode.api}/v1/messages/${id}/payload`), /Download is starting/);
  assert.equal(await page.title(), "Nuhaven");
});

testPage("shows a banner while the node is cut off, and delivers the pending update afterwards", async (page) => {
  const signalPeers = (/** @type {string} */ signal) => nodes.slice(1).forEach(({ pid }) => process.kill(pid, signal));
  const banner = page.locator("#banner");
  assert.equal(await banner.isVisible(), false);
  signalPeers("SIGSTOP");
  try {
    await page.getByLabel("Publish an update").fill("Written while cut off");
    await page.locator("#publish").click();
    await page.getByText("Pending as").waitFor();
    await banner.filter({ hasText: "Cut off" }).waitFor();
    assert.match(await page.title(), /CUT OFF/);
    await checkLayout(page, "cut-off");
  } finally {
    signalPeers("SIGCONT");
  }
  await banner.waitFor({ state: "hidden" });
  await page.locator("#feed").getByText("Written while cut off").waitFor();
});

testPage("keeps only the latest 200 records", async (page) => {
  await Promise.all(Array.from({ length: 250 }, (_, index) => publishRemotely(`update ${index}`)));
  await page.locator(`#message-${await publishRemotely("last update")}`).waitFor();
  assert.equal(await page.locator("#feed li").count(), 200);
});

testPage("shows a banner when the node stops", async (page) => {
  process.kill(localNode.pid, "SIGKILL");
  await page.locator("#banner", { hasText: "Disconnected" }).waitFor();
  assert.match(await page.title(), /DISCONNECTED/);
});
