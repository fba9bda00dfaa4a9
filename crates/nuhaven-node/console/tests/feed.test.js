// The live feed under load.

/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import {
  DESKTOP,
  PHONE,
  checkLayout,
  getButton,
  listFeedIds,
  localNode,
  maxDatagramSizes,
  remoteNode,
  submitText,
  testPage,
  thirdNode,
} from "./browser.js";

/**
 * @param {Page} page
 * @param {string[]} ids Saved messages of `remoteNode`.
 */
async function assertDisplayed(page, ids) {
  await page.locator(`#message-${await remoteNode.publishMessage("End of the series")}`).waitFor();
  const displayedIds = new Set(await listFeedIds(page));
  assert.equal(ids.filter((id) => displayedIds.has(id)).length, ids.length);
}

testPage("shows every message that was published while the node restarted", async (page) => {
  await localNode.killProcess();
  await page.locator("#banner", { hasText: "Disconnected" }).waitFor();
  assert.match(await page.title(), /DISCONNECTED/);
  await checkLayout(page, "disconnected");
  // The page reconnects only after the node has caught up.
  await page.context().setOffline(true);
  const ids = await remoteNode.publishMessages(300, { messagesPerSecond: 100 });
  await localNode.startProcess();
  await page.context().setOffline(false);
  await assertDisplayed(page, ids);
});

testPage("shows every message after Resume, above a divider", async (page) => {
  const id = await remoteNode.publishMessage("Before the pause");
  await page.locator(`#message-${id}`).waitFor();
  await page.locator("#pause").click();
  const ids = await remoteNode.publishMessages(300);
  assert.equal((await listFeedIds(page))[0], id);
  await page.locator("#pause").click();
  await assertDisplayed(page, ids);
  assert.equal(await page.locator(".below-new").getAttribute("id"), `message-${id}`);
});

for (const [deviceName, device] of Object.entries({ desktop: DESKTOP, phone: PHONE })) {
  testPage(
    `keeps the Reply button still at 100 messages/s and quotes its message (${deviceName})`,
    async (page) => {
      const question = `Can any hospital take 12 burn patients? Asked by ${deviceName}.`;
      const id = await localNode.publishMessage(question);
      await page.reload();
      const box = await getButton(page.locator(`#message-${id}`), "Reply").boundingBox();
      assert.ok(box);
      const [x, y] = [box.x + box.width / 2, box.y + box.height / 2];
      if (device === DESKTOP) await page.mouse.move(x, y);
      const ids = await remoteNode.publishMessages(200, { messagesPerSecond: 100 });
      await getButton(page, "Show 200 new")
        .or(page.locator(`#message-${ids.at(-1)}`))
        .waitFor();
      assert.equal((await listFeedIds(page))[0], id);
      assert.equal(await page.title(), "200 new · Nuhaven");
      await (device === DESKTOP ? page.mouse.click(x, y) : page.touchscreen.tap(x, y));
      await page.locator("#composer").getByText(question).waitFor();
      await checkLayout(page, `reply-${deviceName}`);
      const answer = `We can take 8. Answered by ${deviceName}.`;
      await submitText(page, answer);
      await page.locator("#outbox li", { hasText: "Saved" }).waitFor();
      const [reply] = await localNode.findDeliveries(answer);
      assert.deepEqual(reply?.links, [id]);
      if (device === PHONE) {
        await page.locator("#tabs").getByText("Updates").tap();
        await checkLayout(page, "held");
        await getButton(page, "Show 201 new").tap();
      }
      await page.locator(`#message-${reply.id} .quote`, { hasText: question }).waitFor();
      await checkLayout(page, `feed-${deviceName}`);
    },
    device,
  );
}

testPage("holds a scrolled list still without a pointer on it", async (page) => {
  const id = await remoteNode.publishMessage("Route 9 is closed.");
  await assertDisplayed(page, await remoteNode.publishMessages(30));
  const message = page.locator(`#message-${id}`);
  await message.hover();
  await page.mouse.move(0, 0);
  const expectedIds = await listFeedIds(page);
  const ids = await remoteNode.publishMessages(3);
  await getButton(page, "Show 3 new").waitFor();
  assert.deepEqual(await listFeedIds(page), expectedIds);
  await getButton(page, "Show 3 new").click();
  await assertDisplayed(page, ids);
});

testPage("shows when a message was written, and marks a delayed one", async (page) => {
  maxDatagramSizes.set(thirdNode, 0);
  const openId = await thirdNode.publishMessage("Bridge 9 is OPEN", { timeoutMs: 0 });
  await sleep(5100);
  const collapsedId = await remoteNode.publishMessage("Bridge 9 has COLLAPSED");
  await page.locator(`#message-${collapsedId}`).waitFor();
  maxDatagramSizes.clear();
  for (const id of [openId, collapsedId]) {
    const text = await page.locator(`#message-${id}`).innerText();
    const { timestamp, delivered_at } = await localNode.fetchJson(`/v1/messages/${id}`);
    assert.match(text, new RegExp(new Date(timestamp).toLocaleTimeString("en-GB", { timeZone: "Asia/Kathmandu" })));
    assert.equal(text.includes("Delayed"), id === openId || Date.parse(delivered_at) - Date.parse(timestamp) > 5000);
  }
  await checkLayout(page, "delayed");
});

testPage("reloads the list without duplicates after the node has lost its disk", async (page) => {
  const ids = await remoteNode.publishMessages(3);
  await assertDisplayed(page, ids);
  await localNode.killProcess();
  localNode.deleteData();
  await localNode.startProcess();
  await assertDisplayed(page, await remoteNode.publishMessages(3));
  const displayedIds = await listFeedIds(page);
  assert.equal(new Set(displayedIds).size, displayedIds.length);
});

testPage("follows a thread after the node has lost its disk", async (page) => {
  const links = [await remoteNode.publishMessage("Who has a boat?")];
  await remoteNode.publishMessages(2, { links });
  await page.goto(`${localNode.api}/#message=${links[0]}`);
  await page.getByText("3 messages, oldest first").waitFor();
  await localNode.killProcess();
  localNode.deleteData();
  await localNode.startProcess();
  await remoteNode.publishMessages(1, { links });
  await page.getByText("4 messages, oldest first").waitFor();
});

testPage("reports that retention overtook the page, and continues", async (page) => {
  const json = { status: 410, code: "pruned", detail: "the cursor is pruned" };
  await page.route(/v1\/deliveries/, (route) => route.fulfill({ status: 410, json }), { times: 1 });
  await page.getByText("Some messages expired unread").waitFor();
  await assertDisplayed(page, await remoteNode.publishMessages(3));
  assert.ok(await page.getByText("Some messages expired unread").isVisible());
});
