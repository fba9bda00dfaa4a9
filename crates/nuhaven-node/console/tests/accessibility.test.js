// Use by keyboard, and the banner on a phone.

/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import {
  PHONE,
  checkLayout,
  getButton,
  getOutboxRow,
  listFeedIds,
  localNode,
  maxDatagramSizes,
  openConsole,
  remoteNode,
  testPage,
} from "./browser.js";

/**
 * Presses Tab until the focus leaves the page, and returns the number of tab stops.
 * @param {Page} page
 */
async function countTabStops(page, maxCount = 100) {
  for (let count = 0; count < maxCount; count++) {
    await page.keyboard.press("Tab");
    if ((await page.locator(":focus").count()) === 0) return count;
  }
  return maxCount;
}

/**
 * @param {Page} page
 * @param {string} selector
 */
function waitForFocus(page, selector) {
  return page.locator(selector).and(page.locator(":focus")).waitFor();
}

testPage("has skip links, few tab stops in a long list, and arrow keys between its rows", async (page) => {
  await localNode.publishMessages(200);
  await openConsole(page);
  const stopCount = await countTabStops(page);
  assert.ok(stopCount > 10 && stopCount < 30, `${stopCount} tab stops`);
  await page.goto(`${localNode.api}/#sender=${localNode.name}`);
  await page.reload();
  await page.locator("#feed li").first().waitFor();
  await page.keyboard.press("Tab");
  await waitForFocus(page, "#skip-to-updates");
  await checkLayout(page, "skip-link");
  await page.keyboard.press("Enter");
  const ids = await listFeedIds(page);
  await waitForFocus(page, `#message-${ids[0]}`);
  for (const key of ["ArrowDown", "ArrowDown", "ArrowUp", "Tab", "Tab"]) await page.keyboard.press(key);
  await waitForFocus(page, `#message-${ids[1]} button:text("Reply")`);
  await checkLayout(page, "focused-row");
  await page.keyboard.press("End");
  await waitForFocus(page, ".omission");
  await page.locator("#skip-to-write").press("Enter");
  await waitForFocus(page, "#text");
  assert.equal(page.url(), `${localNode.api}/#sender=${localNode.name}`);
});

testPage("keeps the focus when the list replaces the pressed control", async (page) => {
  await localNode.publishMessages(120);
  const id = await localNode.publishMessage("Shelter list\n".repeat(20));
  await openConsole(page);
  await getButton(page, "Show the full text").press("Enter");
  await waitForFocus(page, `#message-${id} *`);
  await page.locator(`#message-${id}`).getByText("Thread").press("Enter");
  await waitForFocus(page, "#close-thread");
  await page.keyboard.press("Enter");
  await waitForFocus(page, `#message-${id} a:text("Thread")`);
  await getButton(page, "Load older messages").press("Enter");
  await waitForFocus(page, "#feed > li[id]:nth-child(101)");
  const newId = await remoteNode.publishMessage("Route 9 is closed.");
  await getButton(page, "Show 1 new").press("Enter");
  await waitForFocus(page, `#message-${newId}`);
  await page.locator("#toggle-filters").press("Enter");
  await page.locator("#filter [name=sender]").fill(remoteNode.name);
  await getButton(page, "Add filter").press("Enter");
  await waitForFocus(page, "#filter");
  await page.locator(".chip").press("Enter");
  await page.locator(".chip").waitFor({ state: "detached" });
  await waitForFocus(page, "#filter");
});

testPage("keeps the focus while an update is published and changes its state", async (page) => {
  const text = "Ward 3 has lost power.";
  maxDatagramSizes.set(localNode, 0);
  await page.locator("#text").fill(text);
  await page.locator("#publish").press("Enter");
  await getButton(getOutboxRow(page, "Pending", text), "Reply").waitFor();
  await waitForFocus(page, "#text");
  await getButton(getOutboxRow(page, "Pending", text), "Reply").focus();
  maxDatagramSizes.clear();
  await getOutboxRow(page, "Saved", text).waitFor();
  await waitForFocus(page, '#outbox button:text("Reply")');
});

testPage(
  "says briefly that updates wait while a phone's node is cut off, and keeps the details for the operator",
  async (page) => {
    maxDatagramSizes.set(localNode, 0);
    const banner = page.locator("#banner");
    await banner.getByText("Details").waitFor();
    assert.match(
      await banner.innerText(),
      /^Cut off\. You are not receiving updates\. Yours wait in the outbox\.\s+Details$/,
    );
    const box = await banner.boundingBox();
    assert.ok(box && box.height <= PHONE.viewport.height / 10, `banner height ${box?.height}`);
    await checkLayout(page, "cut-off-banner");
    await banner.getByText("Details").tap();
    await banner.getByText(/For this node's operator: \S/).waitFor();
    await checkLayout(page, "cut-off-details");
  },
  PHONE,
);
