// The marks for messages that retention has removed.

/** @import { NodeProcess } from "./testnet.js" */

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { listFeedIds, localNode, nodes, remoteNode, testPage } from "./browser.js";
import { TIMEOUT_MS, waitUntil } from "./testnet.js";

/** A node may search this long for a message before it records a gap. */
const GAP_TIMEOUT_MS = 60000;

/** @param {NodeProcess} node */
async function restartWithSmallRetention(node) {
  await node.killProcess();
  writeFileSync(
    node.configFile,
    readFileSync(node.configFile, "utf8").replace(/max_size_mib = \d+/, "max_size_mib = 4"),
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
