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
  repairTestnet,
  restartCutOff,
  testPage,
} from "./browser.js";
import { startNodeWithEvidence, waitUntil } from "./testnet.js";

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
  const problems = [{ kind: "incomplete_senders", detail: "a fault of another member hides no warning" }];
  Object.assign(status, { mode: "following", is_throttled: true, problems });
  await page.locator("#banner.warning", { hasText: "Throttled" }).waitFor();
  await page.locator("#node-details dd", { hasText: "following" }).waitFor();
  status.problems = [{ kind: "roster_conflict", detail: "peers have another roster with version 2" }];
  for (const state of ["ready", "cut_off", "recovering"]) {
    status.state = state;
    await page.reload();
    await page.locator("#banner summary").click();
    await page.locator("#banner").getByText("peers have another roster with version 2").waitFor();
  }
  await checkLayout(page, "problem");
});

testPage("lists observers, and shows an observer's own mode without a warning", async (page) => {
  const [status, { peers }] = await Promise.all(["/v1/status", "/v1/peers"].map((path) => localNode.fetchJson(path)));
  const crew = { ...peers[0], name: "Crew 7", role: "observer", in_sample: false, responsive: false, idle_ms: 95_000 };
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, mode: "observing" } }));
  await page.route("**/v1/peers", (route) => route.fulfill({ json: { peers: [...peers, crew] } }));
  await page.getByText("Members whose votes").click();
  await page.locator("#peers dd:not(.error)", { hasText: "observer, last heard 95 s ago" }).waitFor();
  await page.locator("#node-details dd:not(.warning)", { hasText: "observing" }).waitFor();
});

testPage("says that a node is cut off if it restarts without its peers", async (page) => {
  await restartCutOff();
  await page.locator("#banner.error", { hasText: "Cut off. You are not receiving updates" }).waitFor();
  assert.match(await page.title(), /CUT OFF/);
  await repairTestnet();
  await page.locator("#banner").waitFor({ state: "hidden" });
});

testPage("says that a node is recovering while its peers respond and it lacks their messages", async (page) => {
  await localNode.killProcess();
  await remoteNode.publishMessage("Route 7 is closed. ".repeat(100));
  maxDatagramSizes.set(localNode, 400);
  await localNode.startProcess("recovering");
  await page.locator("#banner.warning", { hasText: "Recovering. Updates may be missing" }).waitFor();
});

testPage("warns while the node's own updates wait for its send window", async (page) => {
  maxDatagramSizes.set(localNode, 400);
  const banner = page.locator("#banner.warning", { hasText: "Throttled" });
  // The window shrinks once the first of these payloads, which cannot leave the node, is overdue.
  await waitUntil(() => localNode.publishMessage(Buffer.alloc(2000), { timeoutMs: 0 }).then(() => banner.isVisible()));
  assert.match(await page.title(), /THROTTLED/);
  maxDatagramSizes.clear();
  await page.getByText("Nothing is waiting to be sent").waitFor();
  await page.locator("#banner").waitFor({ state: "hidden" });
});

testPage("warns while the node's disk hangs, and continues afterwards", async (page) => {
  const message = page.locator("#feed li", { hasText: "Route 5 is closed." });
  await localNode.blockSystemCalls("fdatasync", async () => {
    // Each message causes a sync, whenever the tracer attaches.
    const banner = page.locator("#banner.error", { hasText: /Cut off.*disk thread has made no progress/s });
    await waitUntil(() => remoteNode.publishMessage("Gauge report").then(() => banner.isVisible()));
    await remoteNode.publishMessage("Route 5 is closed.");
    assert.equal(await message.count(), 0);
  });
  await message.waitFor();
  await page.locator("#banner").waitFor({ state: "hidden" });
});

testPage("names a blocked engine thread although the list of peers does not load", async (page) => {
  await page.getByText("Members whose votes").click();
  await localNode.blockSystemCalls("recvmsg,recvmmsg", async () => {
    await page.locator("#peers dt", { hasText: "Not updating" }).waitFor();
    await page.locator("#banner.error", { hasText: /Cut off.*engine thread has made no progress/s }).waitFor();
  });
  await page.locator("#peers dt", { hasText: remoteNode.name }).waitFor();
  await page.locator("#banner").waitFor({ state: "hidden" });
});

testPage("shows no outdated health while the node's process is stopped", async (page) => {
  await page.getByText("Members whose votes").click();
  await page.locator("#peers dt", { hasText: remoteNode.name }).waitFor();
  await localNode.suspendProcess(async () => {
    await page.locator("#banner.error", { hasText: "Disconnected" }).waitFor();
    assert.doesNotMatch(await page.locator("#node-panel").innerText(), /members respond|Lag|voting/);
    await page.locator("#peers dt", { hasText: "Not updating" }).waitFor();
  });
  await page.locator("#node-details dd", { hasText: "voting" }).waitFor();
  await page.locator("#banner").waitFor({ state: "hidden" });
});

testPage("reports a storage failure until the node restarts", async (page) => {
  await localNode.failWrites();
  const id = await remoteNode.publishMessage("Route 3 is closed.");
  await page.locator("#banner.error", { hasText: "Storage failure. Nothing is received or sent" }).waitFor();
  assert.match(await page.title(), /STORAGE FAILURE/);
  assert.equal(
    await page.locator("#storage-error").textContent(),
    (await localNode.fetchJson("/v1/status")).storage.error,
  );
  await repairTestnet();
  await page.locator(`#message-${id}`).waitFor();
  await page.locator("#banner").waitFor({ state: "hidden" });
  assert.ok(await page.locator("#storage-error").isHidden());
});
