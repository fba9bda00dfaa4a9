// The feed of a page that stays open while its node loses its disk.

/** @import { Page } from "playwright-core" */
/** @import { CheckpointEntry } from "../assets/types.js" */

import assert from "node:assert/strict";
import { isDeepStrictEqual } from "node:util";
import {
  checkLayout,
  getButton,
  listFeedIds,
  localNode,
  maxDatagramSizes,
  nodes,
  openConsole,
  remoteNode,
  repairTestnet,
  restartCutOff,
  testPage,
  thirdNode,
  waitForFeedIds,
} from "./browser.js";
import { waitUntil } from "./testnet.js";

/**
 * Publishes more messages than the first page holds, and returns the displayed ids.
 * @param {Page} page
 */
async function openLongHistory(page) {
  await localNode.publishMessages(400);
  await openConsole(page);
  return listFeedIds(page);
}

/** Returns the records in the log of `localNode`, in reverse order of arrival. */
async function listLogRecords() {
  const lines = (await localNode.fetchText("/v1/deliveries?payload=false")).trim().split("\n");
  return lines.map((line) => JSON.parse(line)).reverse();
}

async function listLogIds() {
  return (await listLogRecords()).map(({ id }) => id);
}

/** Returns the ids of the 100 messages that were written last, newest first. */
async function listLatestIds() {
  const records = (await listLogRecords()).sort((left, right) => right.timestamp.localeCompare(left.timestamp));
  return records.slice(0, 100).map(({ id }) => id);
}

testPage("shows a message that arrives amid the rebuilt history, and no old message as new", async (page) => {
  const displayedIds = await openLongHistory(page);
  await restartCutOff({ deleteData: true });
  const closureId = await thirdNode.publishMessage("Route 9 is closed.");
  await repairTestnet();
  await waitForFeedIds(page, [closureId, ...displayedIds]);
  await page.locator("#feed-summary", { hasText: "Newest first" }).waitFor();
  await waitForFeedIds(page, [await remoteNode.publishMessage("Route 9 is open."), closureId, ...displayedIds]);
});

testPage("shows every unseen message if the page reconnects only after the rebuild", async (page) => {
  const displayedIds = await openLongHistory(page);
  await page.context().setOffline(true);
  await restartCutOff({ deleteData: true });
  const unseenIds = [await thirdNode.publishMessage("Route 4 is closed."), ...(await remoteNode.publishMessages(600))];
  await repairTestnet();
  await page.context().setOffline(false);
  await waitUntil(async () => (await listFeedIds(page)).length >= unseenIds.length + displayedIds.length);
  const expectedIds = (await listLogIds()).filter((id) => unseenIds.includes(id));
  assert.deepEqual(await listFeedIds(page), [...expectedIds, ...displayedIds]);
});

testPage("keeps the unread messages of a paused, filtered list, and clears its error", async (page) => {
  await page.goto(`${localNode.api}/#sender=${thirdNode.name}&search=shelter`);
  const ids = [await thirdNode.publishMessage("Shelter 1 is open.")];
  await waitForFeedIds(page, ids);
  await page.locator("#pause").click();
  ids.unshift(await thirdNode.publishMessage("Shelter 2 is open."));
  await getButton(page, "Show 1 new").waitFor();
  await Promise.all([
    page.waitForResponse((response) => response.status() === 409),
    restartCutOff({ deleteData: true }),
  ]);
  await thirdNode.publishMessage("Does not match the search.");
  await remoteNode.publishMessage("Shelter of another sender.");
  ids.unshift(await thirdNode.publishMessage("Shelter 3 is open."));
  await repairTestnet();
  await page.locator("#feed-summary", { hasText: "Paused" }).waitFor();
  assert.doesNotMatch(await page.locator("#feed-view").innerText(), /Not updating/);
  await getButton(page, "Show 2 new").click();
  assert.deepEqual(await listFeedIds(page), ids);
});

testPage("reaches all older messages after the rebuild", async (page) => {
  await openLongHistory(page);
  await page.locator("#pause").click();
  await restartCutOff({ deleteData: true });
  const unreadId = await thirdNode.publishMessage("Route 2 is closed.");
  await repairTestnet();
  await getButton(page, "Show 1 new").waitFor();
  await page.locator("#feed-summary", { hasText: "Paused" }).waitFor();
  await getButton(page, "Load older messages").click();
  await getButton(page, "List the messages again").click();
  const [olderButton, end] = [
    getButton(page, "Load older messages"),
    page.getByText("This node has no older messages"),
  ];
  const seenIds = new Set();
  for (;;) {
    await olderButton.or(end).waitFor();
    for (const id of await listFeedIds(page)) seenIds.add(id);
    if (await end.isVisible()) break;
    await olderButton.click();
  }
  assert.deepEqual([...seenIds], [...new Set([unreadId, ...(await listLatestIds()), ...(await listLogIds())])]);
});

/** Publishes at three nodes in turn, and returns the ids, newest first. */
async function publishInTurn() {
  const ids = [];
  for (let index = 0; index < 600; index++) {
    ids.unshift(await nodes[1 + (index % 3)]?.publishMessage(`Crew ${index % 3}, report ${index}`));
  }
  return /** @type {string[]} */ (ids);
}

testPage(
  "lists the latest messages first after a rebuild, also in a search and in a page opened meanwhile",
  async (page) => {
    const ids = await publishInTurn();
    const waitForLatestIds = (/** @type {string[]} */ expectedIds) =>
      waitUntil(async () => isDeepStrictEqual((await listFeedIds(page)).slice(0, expectedIds.length), expectedIds));
    await restartCutOff({ deleteData: true });
    await page.reload();
    await page.getByText("No messages yet").waitFor();
    await repairTestnet();
    assert.notDeepEqual(
      (await listLogIds()).slice(0, 100),
      ids.slice(0, 100),
      "the rebuilt log is in order of writing",
    );
    await waitForLatestIds(ids.slice(0, 100));
    await openConsole(page);
    assert.deepEqual((await listFeedIds(page)).slice(0, 100), ids.slice(0, 100));
    await page.getByText("in order of arrival").scrollIntoViewIfNeeded();
    await checkLayout(page, "rebuilt");
    await openConsole(page);
    ids.unshift(await remoteNode.publishMessage("Crew 0, final report"));
    await waitForLatestIds(ids.slice(0, 101));
    await page.goto(`${localNode.api}/#search=report`);
    await page.locator(".chip").waitFor();
    await waitForLatestIds(ids.slice(0, 100));
  },
);

testPage("keeps one sender's delayed message on top after a reload", async (page) => {
  maxDatagramSizes.set(thirdNode, 0);
  const delayedId = await thirdNode.publishMessage("Crew 7 found 4 people.", { timeoutMs: 0 });
  await localNode.publishMessages(150, { messagesPerSecond: 25 });
  maxDatagramSizes.clear();
  await page.locator(`#message-${delayedId}`, { hasText: "Delayed" }).waitFor();
  await openConsole(page);
  assert.equal((await listFeedIds(page))[0], delayedId);
});

testPage("resumes with the origin of a renumbered record, and compacts its checkpoint", async (page) => {
  const record = await localNode.fetchJson(`/v1/messages/${await localNode.publishMessage("Route 9 is closed.")}`);
  const sender_id = 999;
  const createSeq = (/** @type {number} */ incarnation, /** @type {number} */ index) =>
    String(incarnation * 2 ** 18 + index);
  const mark = { sender_id, seq: createSeq(5, 0), covers: [createSeq(1, 7), createSeq(3, 7)] };
  const lines = [
    { heartbeat: { last_seen: [createSeq(1, 7), createSeq(3, 8)].map((seq) => ({ sender_id, seq })) } },
    { heartbeat: { ancestors: [mark] } },
    { ...record, id: "1".repeat(64), sender_id, seq: createSeq(6, 0), origin_seq: createSeq(5, 1) },
  ];
  const body = lines.map((line) => `${JSON.stringify(line)}\n`).join("");
  const headers = { "Nuhaven-End-Cursor": record.cursor };
  await page.route(/v1\/deliveries.*accept_gap/, (route) => route.fulfill({ body, headers }), { times: 1 });
  await restartCutOff({ deleteData: true });
  await page.locator(`#message-${"1".repeat(64)}`).waitFor();
  const request = await page.waitForRequest(/v1\/deliveries.*accept_gap/);
  /** @type {CheckpointEntry[]} */
  const entries = request.postDataJSON().last_seen;
  assert.deepEqual(
    entries.filter((entry) => entry.sender_id === sender_id),
    [
      { sender_id, seq: createSeq(3, 8) },
      { sender_id, seq: createSeq(5, 1), ancestors: true },
    ],
  );
});
