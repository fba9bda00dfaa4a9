// Threads, links, older history, filters and search.

import assert from "node:assert/strict";
import { isDeepStrictEqual } from "node:util";
import {
  checkLayout,
  getButton,
  listFeedIds,
  localNode,
  remoteNode,
  testPage,
  thirdNode,
  waitForFeedIds,
} from "./browser.js";
import { waitUntil } from "./testnet.js";

/** @param {string} id */
function waitForDelivery(id) {
  return waitUntil(() => localNode.fetchJson(`/v1/messages/${id}`).then(Boolean, () => false));
}

testPage("quotes what a reply answers at every depth, and opens its thread by link", async (page) => {
  const texts = ["Shelter 4 is open.", "How many beds?", "120 beds.", "Is the water safe?", "Is there a fire?", "Yes."];
  const parentIndexes = [undefined, 0, 1, 2, 2, 3];
  /** @type {string[]} */
  const ids = [];
  for (const [index, text] of texts.entries()) {
    const links = ids.filter((_, parentIndex) => parentIndex === parentIndexes[index]);
    ids.push(await remoteNode.publishMessage(text, { links }));
  }
  const answer = page.locator(`#message-${ids[5]}`);
  assert.match(await answer.innerText(), /Is the water safe\?\s+Yes\./);
  await answer.getByText("Thread").click();
  assert.equal(page.url(), `${localNode.api}/#message=${ids[5]}`);

  // The link survives signing in.
  await page.locator("#sign-out").click();
  await page.getByLabel("API token").fill(localNode.token);
  await page.keyboard.press("Enter");
  await page.getByText("6 messages, oldest first").waitFor();
  assert.deepEqual(await page.locator("#thread .payload").allTextContents(), texts);
  assert.match(await page.locator("#thread [aria-current=true]").innerText(), /Is the water safe\?\s+Yes\./);
  await remoteNode.publishMessage("No fire.", { links: ids.slice(4, 5) });
  assert.match(await page.locator("#thread li").nth(6).innerText(), /Is there a fire\?\s+No fire\./);
  await checkLayout(page, "thread");
  await page.getByText("← Back").click();
  await answer.waitFor();

  await page.locator("#search").fill("0".repeat(64));
  await page.keyboard.press("Enter");
  await page.locator("#thread-summary.error", { hasText: "pruned" }).waitFor();
  await checkLayout(page, "unknown-message");
});

testPage("marks a thread that lacks a damaged reply", async (page) => {
  const id = await localNode.publishMessage("Route 9 is open.");
  const gap = { cursor: "0", sender: remoteNode.name, sender_id: 1, first_seq: "1", last_seq: "1" };
  await page.route(`**/${id}/replies?*`, (route) => route.fulfill({ body: `${JSON.stringify({ gap })}\n` }));
  await page.goto(`${localNode.api}/#message=${id}`);
  await page.locator("#thread-summary.error", { hasText: "a reply is damaged" }).waitFor();
});

testPage("loads a long thread in pages", async (page) => {
  const id = await localNode.publishMessage("All gauges, report.");
  await localNode.publishMessages(120, { links: [id] });
  await page.goto(`${localNode.api}/#message=${id}`);
  await page.getByText("101 messages, oldest first").waitFor();
  await page.locator("#thread-more").click();
  await page.getByText("121 messages, oldest first").waitFor();
  assert.equal(await page.locator("#thread li").count(), 121);
  assert.ok(await page.locator("#thread-more").isHidden());
});

testPage("filters history and new messages by sender, type and time", async (page) => {
  /** @type {(name: string, value: string) => Promise<void>} */
  const addFilter = async (name, value) => {
    await page.locator("#toggle-filters").click();
    const field = page.locator(`#filter [name=${name}]`);
    await (name === "content_type" ? field.selectOption(value) : field.fill(value));
    await getButton(page, "Add filter").click();
  };
  const contentType = "application/cap+xml";
  const firstAlert = await thirdNode.publishMessage("<alert>Flood</alert>", { contentType });
  const text = await thirdNode.publishMessage("Generator delivered.");
  await waitForDelivery(await remoteNode.publishMessage("<alert>Storm</alert>", { contentType }));
  await addFilter("sender", thirdNode.name);
  await page.mouse.move(0, 0);
  await waitForFeedIds(page, [text, firstAlert]);
  await addFilter("content_type", "CAP alerts");
  await page.mouse.move(0, 0);
  await waitForFeedIds(page, [firstAlert]);
  await page.reload();
  await thirdNode.publishMessage("Fuel delivered.");
  const secondAlert = await thirdNode.publishMessage("<alert>All clear</alert>", { contentType });
  await waitForFeedIds(page, [secondAlert, firstAlert]);

  // The browser's time zone is 345 minutes ahead of UTC.
  const formatLocalTime = (/** @type {number} */ offsetMinutes) =>
    new Date(Date.now() + (345 + offsetMinutes) * 60000).toISOString().slice(0, 16);
  await addFilter("since", formatLocalTime(-60));
  await page.locator(".chip", { hasText: "Written from" }).waitFor();
  await waitForFeedIds(page, [secondAlert, firstAlert]);
  await page.locator("#toggle-filters").click();
  await checkLayout(page, "filters");
  await page.locator("#toggle-filters").click();
  await addFilter("until", formatLocalTime(-30));
  await page.getByText("No matching messages yet").waitFor();
  await page.locator(".chip", { hasText: "Written until" }).click();
  await waitForFeedIds(page, [secondAlert, firstAlert]);
  await addFilter("sender", "no such agency");
  await page.locator("#feed-end", { hasText: "no such agency" }).waitFor();
  await checkLayout(page, "unknown-sender");
});

testPage("marks what it skips in a burst, and reaches all history with a bounded list", async (page) => {
  await page.context().setOffline(true);
  await localNode.publishMessages(1300);
  await page.context().setOffline(false);
  await page.getByText("Messages are skipped here").scrollIntoViewIfNeeded();
  await checkLayout(page, "skipped");
  const seenIds = new Set(await listFeedIds(page));
  // The omission in the second row holds rows that the list has already displayed.
  const omission = page.locator("#feed > .omission:nth-child(n + 3)").first();
  while ((await omission.count()) > 0) {
    const item = await omission.elementHandle();
    await omission.locator("button").click();
    await item?.waitForElementState("hidden");
    const ids = await listFeedIds(page);
    assert.ok(ids.length <= 1001, `the list has ${ids.length} messages`);
    for (const id of ids) seenIds.add(id);
  }
  const lines = (await localNode.fetchText("/v1/deliveries?payload=false")).trim().split("\n");
  const expectedIds = lines.map((line) => JSON.parse(line).id).reverse();
  assert.deepEqual([...seenIds].sort(), expectedIds.toSorted());
  assert.deepEqual((await listFeedIds(page)).slice(-900), expectedIds.slice(-900));
  await page.locator(".omission button").click();
  await waitUntil(async () => isDeepStrictEqual((await listFeedIds(page)).slice(0, 101), expectedIds.slice(0, 101)));
});

testPage("searches old and new messages, and loads the quote of an old one", async (page) => {
  const contentType = "text/plain; charset=iso-8859-1";
  const oldId = await localNode.publishMessage(Buffer.from("La route 9 est FERMÉE", "latin1"), { contentType });
  await localNode.publishMessages(700);
  const replyId = await localNode.publishMessage("Convoy 2 is diverting from route 9.", { links: [oldId] });
  await page.reload();
  await page.locator(`#message-${replyId} .quote`, { hasText: "La route 9 est FERMÉE" }).waitFor();
  await page.locator("#search").fill("fermee Route");
  await page.keyboard.press("Enter");
  await page.getByText("This node has no older matching messages").waitFor();
  assert.deepEqual(await listFeedIds(page), [oldId]);
  await waitForFeedIds(page, [await remoteNode.publishMessage("Route 12 fermée"), oldId]);
  await checkLayout(page, "search");
});

testPage("keeps the paging button still after a long scroll, so that a click counts", async (page) => {
  await Promise.all(Array.from({ length: 200 }, (_, index) => localNode.publishMessage(`Ward ${index}\n`.repeat(6))));
  await page.reload();
  const button = getButton(page, "Load older messages");
  const [aimedBox, settledBox] = await button.evaluate(async (element) => {
    element.scrollIntoView({ block: "end" });
    const box = element.getBoundingClientRect().toJSON();
    for (let frameCount = 0; frameCount < 10; frameCount++) await new Promise(requestAnimationFrame);
    return [box, element.getBoundingClientRect().toJSON()];
  });
  assert.deepEqual(settledBox, aimedBox);
  await page.mouse.click(aimedBox.x + aimedBox.width / 2, aimedBox.y + aimedBox.height / 2);
  await waitUntil(async () => (await listFeedIds(page)).length === 200);
});
