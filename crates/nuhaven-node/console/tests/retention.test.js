// The marks for messages that retention has removed.

/** @import { Page } from "playwright-core" */
/** @import { NodeProcess } from "./testnet.js" */

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { getButton, listFeedIds, localNode, nodes, remoteNode, testPage, thirdNode } from "./browser.js";
import { TIMEOUT_MS, waitUntil } from "./testnet.js";

/** A node may search this long for a message before it records a gap. */
const GAP_TIMEOUT_MS = 60000;

/** @param {NodeProcess} node */
function restartWithSmallRetention(node) {
  return restartWithRetention(node, 4);
}

/**
 * @param {NodeProcess} node
 * @param {number} sizeMib
 */
async function restartWithRetention(node, sizeMib) {
  await node.killProcess();
  writeFileSync(
    node.configFile,
    readFileSync(node.configFile, "utf8").replace(/max_size_mib = \d+/, `max_size_mib = ${sizeMib}`),
  );
  await node.startProcess();
}

/**
 * Publishes at `remoteNode` until each of `holders` has pruned the first message. Returns the ids of all messages.
 * @param {NodeProcess[]} holders
 */
async function publishUntilPruned(holders) {
  const ids = [await remoteNode.publishMessage("Route 9 is closed.")];
  const isRetained = (/** @type {NodeProcess} */ holder) =>
    holder.fetchJson(`/v1/messages/${ids[0]}`).then(Boolean, () => false);
  for (const holder of holders) await waitUntil(() => isRetained(holder));
  for (const holder of holders) {
    while (await isRetained(holder)) ids.push(await remoteNode.publishMessage(Buffer.alloc(65536)));
  }
  return ids;
}

testPage("marks the messages that every peer pruned while the node was down", async (page) => {
  for (const node of nodes.slice(1)) await restartWithSmallRetention(node);
  const displayedId = await remoteNode.publishMessage("Before the outage");
  await page.locator(`#message-${displayedId}`).waitFor();
  await localNode.killProcess();
  const ids = await publishUntilPruned(nodes.slice(1));
  // A running node also serves recent messages from memory.
  for (const node of nodes.slice(1)) await restartWithSmallRetention(node);
  await localNode.startProcess();
  const marks = page.locator("#feed .error", { hasText: `from ${remoteNode.name}` });
  await page.locator(`#message-${ids.at(-1)}`).waitFor({ timeout: GAP_TIMEOUT_MS + TIMEOUT_MS });
  const missingCounts = (await marks.allTextContents()).map((text) =>
    Number(/^Missing: (\d+) message/.exec(text)?.[1]),
  );
  const displayedIds = await listFeedIds(page);
  assert.notEqual(missingCounts.length, 0);
  assert.equal(
    missingCounts.reduce((sum, count) => sum + count),
    ids.filter((id) => !displayedIds.includes(id)).length,
  );
});

testPage("reports the messages that its node pruned while the page was offline", async (page) => {
  await restartWithSmallRetention(localNode);
  await page.context().setOffline(true);
  await page.locator("#feed-summary", { hasText: "Not updating" }).waitFor();
  await publishUntilPruned([localNode]);
  await page.context().setOffline(false);
  await page.locator(`#message-${await remoteNode.publishMessage("After the outage")}`).waitFor();
  await page.locator("#feed-summary", { hasText: "Some messages expired unread" }).waitFor();
});

/**
 * Publishes maps until `localNode` has pruned `id`.
 * @param {string} id
 */
async function pruneMessage(id) {
  while (await localNode.fetchJson(`/v1/messages/${id}`).then(Boolean, () => false)) {
    await localNode.publishMessage(Buffer.alloc(65536), { contentType: "image/png" });
  }
}

/** Fills about a third of the small log, so that what precedes it is pruned long before what follows. */
async function publishMaps() {
  for (let index = 0; index < 24; index++) {
    await localNode.publishMessage(Buffer.alloc(65536), { contentType: "image/png" });
  }
}

testPage("lists the replies to a pruned message in their thread", async (page) => {
  await restartWithSmallRetention(localNode);
  const closureId = await localNode.publishMessage("Route 9 is closed.");
  await publishMaps();
  const replyIds = await localNode.publishMessages(2, { links: [closureId] });
  await pruneMessage(closureId);
  await page.goto(`${localNode.api}/#message=${replyIds[0]}`);
  await page.getByText("2 messages, oldest first").waitFor();
});

testPage("loads skipped messages after the row below them is pruned", async (page) => {
  // The first row must outlast the 500 messages, which take more of the log if fewer of them share a sync.
  await restartWithRetention(localNode, 8);
  await page.goto(`${localNode.api}/#content_type=text/plain`);
  const oldId = await localNode.publishMessage("Route 9 is closed.");
  await page.locator(`#message-${oldId}`).waitFor();
  await page.context().setOffline(true);
  await page.locator("#feed-summary", { hasText: "Not updating" }).waitFor();
  await publishMaps();
  const skippedId = await localNode.publishMessage("Route 4 is closed.");
  await localNode.publishMessages(500);
  await assert.doesNotReject(localNode.fetchJson(`/v1/messages/${oldId}`), "precondition: the first row is retained");
  await page.context().setOffline(false);
  const button = getButton(page, "Load skipped messages");
  await button.waitFor();
  await pruneMessage(oldId);
  await button.click();
  await page.locator(`#message-${skippedId}`).waitFor();
});

/**
 * Returns the new marks of a filtered page after `pruningNodes` have pruned what it skipped, and its node has lost its disk.
 * @param {Page} page
 * @param {NodeProcess[]} pruningNodes
 */
async function listMarksAfterDiskLoss(page, pruningNodes) {
  for (const node of pruningNodes) await restartWithSmallRetention(node);
  await page.goto(`${localNode.api}/#content_type=text/csv`);
  const firstId = await thirdNode.publishMessage("a,b", { contentType: "text/csv" });
  await page.locator(`#message-${firstId}`).waitFor();
  await publishUntilPruned(pruningNodes);
  // The page has read the status after the pruning, and has then read the log to its end.
  for (const path of ["status", "status", "deliveries", "deliveries"]) await page.waitForResponse(`**/v1/${path}*`);
  await page.locator(`#message-${await thirdNode.publishMessage("c,d", { contentType: "text/csv" })}`).waitFor();
  await localNode.killProcess();
  localNode.deleteData();
  await localNode.startProcess();
  await page.locator(`#message-${await thirdNode.publishMessage("e,f", { contentType: "text/csv" })}`).waitFor();
  // The rows below hold the gaps that earlier tests have left in the log.
  return page.locator(`#feed li:has(~ #message-${firstId}) .error`).allTextContents();
}

testPage("marks nothing as missing after a disk loss if its filter has skipped the pruned messages", async (page) => {
  assert.deepEqual(await listMarksAfterDiskLoss(page, [...nodes]), []);
});

testPage(
  "marks nothing as missing after a disk loss if only the peers have pruned the skipped messages",
  async (page) => {
    await restartWithRetention(localNode, 20480);
    assert.deepEqual(await listMarksAfterDiskLoss(page, nodes.slice(1)), []);
  },
);
