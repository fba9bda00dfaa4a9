// The node's condition and the equivocation evidence.

import assert from "node:assert/strict";
import {
  PHONE,
  checkLayout,
  clickDownload,
  getButton,
  localNode,
  maxDatagramSizes,
  openConsole,
  remoteNode,
  testPage,
} from "./browser.js";
import { startNodeWithEvidence } from "./testnet.js";

testPage("warns while the node lags, without moving the list", async (page) => {
  const message = page.locator(`#message-${await remoteNode.publishMessage("Route 9 is open.")}`);
  const expectedBox = await message.boundingBox();
  // Votes fit in this size, but the smallest fragments that the transport can make of this payload do not.
  maxDatagramSizes.set(localNode, 400);
  const id = await remoteNode.publishMessage("Route 9 is closed. ".repeat(100));
  await page.locator("#banner", { hasText: /Behind.*lagged for \d+ s.*1 update\b/ }).waitFor();
  assert.match(await page.title(), /BEHIND/);
  assert.deepEqual(await message.boundingBox(), expectedBox);
  await checkLayout(page, "behind");
  maxDatagramSizes.clear();
  await page.locator(`#message-${id}`).waitFor();
  await page.locator("#banner").waitFor({ state: "hidden" });
});

testPage(
  "shows and downloads the evidence against a real equivocator",
  async (page) => {
    const node = await startNodeWithEvidence();
    await openConsole(page, node);
    await page.locator("#node-count", { hasText: "!" }).tap();
    await page.locator("#evidence summary", { hasText: "node-0004" }).tap();
    const expected = await node.fetchJson("/v1/evidence");
    const [{ first, second }] = expected.evidence;
    assert.deepEqual(await page.locator("#evidence code").allTextContents(), [first.id, second.id]);
    const { bytes } = await clickDownload(getButton(page, "Download the evidence"));
    assert.deepEqual(JSON.parse(bytes.toString()), expected);
    await checkLayout(page, "evidence");
    await page.getByText("Members whose votes").tap();
    await page.locator("#peers dt", { hasText: "node-0004" }).waitFor();
  },
  PHONE,
);

testPage("shows the node's mode, throttling and problems", async (page) => {
  const status = await localNode.fetchJson("/v1/status");
  await page.locator("#node-details dd", { hasText: "voting" }).waitFor();
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  Object.assign(status, { mode: "following", is_throttled: true });
  await page.locator("#banner.warning", { hasText: "Throttled" }).waitFor();
  await page.locator("#node-details dd", { hasText: "following" }).waitFor();
  status.problems = [{ kind: "roster_conflict", detail: "peers have another roster with version 2" }];
  for (const state of ["ready", "cut_off", "recovering"]) {
    status.state = state;
    await page.reload();
    await page.locator("#banner", { hasText: "peers have another roster with version 2" }).waitFor();
  }
  await checkLayout(page, "problem");
});
