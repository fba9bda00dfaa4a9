// Drafts that would not change the current state as expected, and the marks of updates that are no longer current.

/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import { checkLayout, localNode, remoteNode, restartCutOff, submitText, testPage } from "./browser.js";
import { createMap } from "./samples.js";

/**
 * @param {Page} page
 * @param {string} subject
 * @param {string | RegExp} expectedResult
 */
async function cancelSubject(page, subject, expectedResult) {
  await page.locator("#attributes [name=subject]").fill(subject);
  await page.getByLabel("Cancel this subject").check();
  await page.locator("#publish").click();
  await page.locator("#publish-result", { hasText: expectedResult }).waitFor();
}

testPage("refuses to cancel a mistyped subject or that of another member", async (page) => {
  await localNode.publishUpdate("subject=road/9", "Route 9 is closed");
  const id = await remoteNode.publishUpdate("subject=road/8", "Route 8 is closed");
  await page.locator(`#message-${id}`).waitFor();
  await page.locator("#attributes summary").click();
  for (const subject of ["Road/9", "road/*", "road/8"]) {
    await cancelSubject(page, subject, `Not published: node-0000 has no current update with the subject "${subject}"`);
  }
  await checkLayout(page, "cancel-refused");
  await cancelSubject(page, "road/9", /^(Saved|Added)(?!.*Note)/);
  await page.locator("#feed .badge", { hasText: /^Cancelled$/ }).waitFor();
  assert.equal((await localNode.findDeliveries("")).length, 1);
});

testPage("cancels a queued subject, and warns if an incomplete state lacks the subject", async (page) => {
  await restartCutOff();
  await page.locator("#attributes summary").click();
  await page.locator("#attributes [name=subject]").fill("queued/1");
  await submitText(page, "Ford 1 is closed");
  await page.locator("#publish-result", { hasText: "Added to the outbox" }).waitFor();
  await cancelSubject(page, "queued/1", /^Added(?!.*Note)/);
  await cancelSubject(page, "queued/2", /^Added.*this may cancel nothing/);
});

testPage("refuses a past expiry, and warns of a map without a subject", async (page) => {
  await page.locator("#attributes summary").click();
  await page.locator("#attributes [name=subject]").fill("bridge/2");
  await page.locator("#attributes [name=expires]").fill("2020-01-01T00:00");
  await submitText(page, "Bridge 2 stays closed");
  await page.locator("#publish-result", { hasText: 'Not published: "Valid until" is in the past' }).waitFor();
  assert.deepEqual(await localNode.findDeliveries("Bridge 2 stays closed"), []);
  for (const name of ["subject", "expires"]) await page.locator(`#attributes [name=${name}]`).fill("");
  const buffer = Buffer.from(createMap(["Fire", "Point", [6.5, 43.25]]));
  await page.locator("#file").setInputFiles({ name: "fire.geojson", mimeType: "application/geo+json", buffer });
  await page.locator("#choose-file", { hasText: "fire.geojson" }).waitFor();
  await page.locator("#publish").click();
  await page.locator("#publish-result.warning", { hasText: "this map has no subject" }).waitFor();
});

testPage("marks the search results that are replaced, cancelled or expired, and moves no row", async (page) => {
  const publishClosure = (/** @type {string} */ query, node = remoteNode) => node.publishUpdate(query, "Tunnel closed");
  const ids = [
    await publishClosure("subject=tunnel/1"),
    await publishClosure("subject=tunnel/2"),
    await publishClosure("subject=tunnel/3&expires=2020-01-01T00:00:00Z"),
    await publishClosure("subject=tunnel/1", localNode),
  ];
  await page.locator("#search").fill("tunnel closed");
  await page.keyboard.press("Enter");
  await page.locator("#active-filters .chip").waitFor();
  const [replaced, cancelled, expired, current] = ids.map((id) => page.locator(`#message-${id}`));
  assert.ok(replaced && cancelled && expired && current);
  await expired.locator(".mark", { hasText: "Expired" }).waitFor();
  const position = await replaced.boundingBox();
  await remoteNode.publishUpdate("subject=tunnel/1", "One lane is open");
  await remoteNode.publishUpdate("subject=tunnel/2&cancel=true", "");
  await replaced.locator(".mark", { hasText: "Replaced" }).waitFor();
  await cancelled.locator(".mark", { hasText: "Cancelled or ended" }).waitFor();
  await current.locator(".mark").waitFor({ state: "detached" });
  assert.deepEqual(await replaced.boundingBox(), position);
  await checkLayout(page, "marks");
  await replaced.getByRole("link", { name: "Thread" }).click();
  await page.locator("#thread .mark", { hasText: "Replaced" }).waitFor();
});
