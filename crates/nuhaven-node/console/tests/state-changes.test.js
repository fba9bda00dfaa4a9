// How the view of the current state follows changes, and what it says while it cannot.

/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import { gzipSync } from "node:zlib";
import {
  PHONE,
  checkLayout,
  localNode,
  maxDatagramSizes,
  openState,
  remoteNode,
  repairTestnet,
  testPage,
} from "./browser.js";
import { createMap } from "./samples.js";
import { waitUntil } from "./testnet.js";

/**
 * @param {string} prefix Of the subjects.
 * @param {number} count
 */
async function publishEntries(prefix, count, query = "", node = localNode) {
  for (let start = 0; start < count; start += 100) {
    const indexes = Array.from({ length: Math.min(count - start, 100) }, (_, index) => start + index);
    await Promise.all(
      indexes.map((index) => node.publishUpdate(`subject=${prefix}/${index}&${query}`, `Entry ${index}`)),
    );
  }
}

/**
 * Returns the sizes of the page's later responses that have entries or their features.
 * @param {Page} page
 */
function recordStateSizes(page) {
  /** @type {number[]} */
  const sizes = [];
  page.on("requestfinished", async (request) => {
    if (!/v1\/(state|feeds)/.test(request.url())) return;
    sizes.push((await request.sizes().catch(() => undefined))?.responseBodySize ?? 0);
  });
  return sizes;
}

testPage("downloads only the changes of a state with large maps, and follows it across a restart", async (page) => {
  for (let index = 0; index < 30; index++) {
    const ring = Array.from({ length: 5001 }, (_, step) => {
      const angle = (2 * Math.PI * (step % 5000)) / 5000;
      return [20 + index + Math.cos(angle), 10 + Math.sin(angle)].map((degrees) => Number(degrees.toFixed(4)));
    });
    const body = gzipSync(createMap([`Perimeter ${index}`, "Polygon", [ring]]));
    await localNode.publishUpdate(`subject=maps/${index}&payload_encoding=gzip`, body, "application/geo+json");
  }
  const rows = await openState(page, "subject=maps/*");
  const sizes = recordStateSizes(page);
  for (const index of [0, 1]) {
    if (index === 1) await localNode.killProcess().then(repairTestnet);
    await localNode.publishUpdate(`subject=maps/${index}&cancel=true`, "");
    await remoteNode.publishUpdate(`subject=maps/order/${index}&priority=urgent&bbox=0,0,1,1`, `Evacuate ${index}`);
    await rows.first().getByText(`Evacuate ${index}`).waitFor();
    await rows.getByText(`Perimeter ${index}`, { exact: true }).waitFor({ state: "detached" });
    assert.equal(await page.locator("#state-map a").count(), 30);
  }
  // One map has about 90,000 bytes.
  assert.ok(Math.max(...sizes) < 50_000, `the largest response has ${Math.max(...sizes)} bytes`);
});

testPage("lists every urgent entry of a state above its limit", async (page) => {
  await publishEntries("many/routine", 2050);
  await remoteNode.publishUpdate("subject=many/last&priority=urgent", "Evacuate the valley");
  await localNode.publishUpdate("subject=many/important&priority=important", "Boil the water");
  await waitUntil(async () => (await localNode.findDeliveries("Evacuate the valley")).length > 0);
  const rows = await openState(page, "subject=many/*");
  assert.deepEqual((await rows.locator(".payload").allTextContents()).slice(0, 2), [
    "Evacuate the valley",
    "Boil the water",
  ]);
  assert.equal(await rows.count(), 1000);
  await page.locator("#state-warning", { hasText: "Not all updates are listed" }).waitFor();
  await publishEntries("many/urgent", 1010, "priority=urgent", remoteNode);
  await page.getByText("1,011 current updates").waitFor();
  assert.equal(await rows.locator(".badge", { hasText: "Urgent" }).count(), 1011);
});

testPage("removes an entry that expires or leaves the selected area", async (page) => {
  await localNode.publishUpdate("subject=ends/moved&bbox=1,1,2,2", "Convoy");
  await localNode.publishUpdate("subject=ends/*&bbox=1,1,2,2", "A subject that is also a pattern");
  const rows = await openState(page, "subject=ends/*&bbox=0,0,3,3");
  await localNode.publishUpdate("subject=ends/moved&bbox=50,50,51,51", "Convoy");
  await rows.getByText("Convoy").waitFor({ state: "detached" });
  const expires = new Date(Date.now() + 3_600_000).toISOString();
  await localNode.publishUpdate(`subject=ends/expired&expires=${expires}`, "Curfew");
  await rows.getByText("Curfew").waitFor();
  // The page takes the node's time from this header, whatever the browser's clock says.
  await page.route(/v1\//, async (route) => {
    const response = await route.fetch();
    const date = new Date(Date.parse(expires) + 1000).toUTCString();
    await route.fulfill({ response, headers: { ...response.headers(), date } });
  });
  await rows.getByText("Curfew").waitFor({ state: "detached" });
  assert.deepEqual(await rows.locator(".payload").allTextContents(), ["A subject that is also a pattern"]);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

testPage("says that it is not current before a request times out, and while the node is cut off", async (page) => {
  await openState(page, "subject=none");
  const warning = page.locator("#state-warning");
  await localNode.suspendProcess(async () => {
    await warning.filter({ hasText: /^Not current: this is the state of [^.]*\.$/ }).waitFor();
    await checkLayout(page, "state-outdated");
  });
  await warning.waitFor({ state: "hidden" });
  maxDatagramSizes.set(localNode, 0);
  await warning.filter({ hasText: "Incomplete: this node is behind" }).waitFor();
  await repairTestnet();
  await warning.waitFor({ state: "hidden" });
});

testPage("names the senders for which the node's answer is incomplete", async (page) => {
  await openState(page, "subject=none");
  // A node names a sender only after the loss of its entries at most members.
  await page.route(/v1\/state/, async (route) => {
    const response = await route.fetch();
    await route.fulfill({
      response,
      headers: { ...response.headers(), "nuhaven-incomplete": "Fire%2C%20north, %74rue" },
    });
  });
  const expected = /^Incomplete: updates of Fire, north, true may be missing or outdated\.$/;
  await page.locator("#state-warning", { hasText: expected }).waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.locator("#state-warning").waitFor({ state: "hidden" });
});

testPage("keeps the row under the pointer in position while entries arrive and end", async (page) => {
  for (const index of [0, 1, 2]) await localNode.publishUpdate(`subject=stable/${index}`, `Road ${index}`);
  const rows = await openState(page, "subject=stable/*");
  const link = rows.filter({ hasText: "Road 1" }).getByRole("link", { name: "Open" });
  await link.hover();
  const position = await link.boundingBox();
  const checkPosition = async () =>
    assert.ok(Math.abs(Number((await link.boundingBox())?.y) - Number(position?.y)) <= 1);
  await localNode.publishUpdate("subject=stable/2&cancel=true", "");
  await rows.getByText("Road 2").waitFor({ state: "detached" });
  await checkPosition();
  await publishEntries("stable/new", 3, "priority=urgent&bbox=1,1,2,2");
  await page.getByText("5 current updates").waitFor();
  await checkPosition();
  await localNode.publishUpdate("subject=stable/1&cancel=true", "");
  await rows.filter({ hasText: "Road 1" }).getByText("Replaced or ended").waitFor();
  await checkPosition();
  await page.mouse.down();
  await page.mouse.up();
  await page.locator("#thread").getByText("Road 1").waitFor();
  await rows.getByText("Road 1").waitFor({ state: "detached" });
});

// A touch screen reports no pointer before a tap. The inner assertion is expected to fail.
testPage(
  "known_issue_v25: keeps the row that is about to be tapped in position",
  async (page) => {
    await localNode.publishUpdate("subject=tapped/0", "Road 0");
    const row = (await openState(page, "subject=tapped/*")).filter({ hasText: "Road 0" });
    const position = await row.boundingBox();
    await localNode.publishUpdate("subject=tapped/1&priority=urgent", "Road 1");
    await page.getByText("2 current updates").waitFor();
    const offset = Math.abs(Number((await row.boundingBox())?.y) - Number(position?.y));
    assert.throws(() => assert.ok(offset <= 1, "the row has moved"), /the row has moved/);
  },
  PHONE,
);

testPage("returns from an entry to the same position", async (page) => {
  await publishEntries("scrolled", 40);
  const link = (await openState(page, "subject=scrolled/*")).nth(25).getByRole("link", { name: "Open" });
  await link.scrollIntoViewIfNeeded();
  const position = await link.boundingBox();
  for (const goBack of [() => page.locator("#close-thread").click(), () => page.goBack()]) {
    await link.click();
    await page.locator("#thread li").waitFor();
    await goBack();
    await link.waitFor();
    assert.deepEqual(await link.boundingBox(), position);
    assert.ok(await link.evaluate((element) => element === document.activeElement));
  }
});

testPage("reports an invalid area", async (page) => {
  await openState(page, "subject=none");
  await page.locator("#state-filter [name=near]").fill("Sydney");
  await page.keyboard.press("Enter");
  await page.locator("#state-warning", { hasText: /^Invalid selection: .*LATITUDE,LONGITUDE,METERS/ }).waitFor();
  assert.equal(await page.locator("#state-summary").textContent(), "");
  await checkLayout(page, "state-invalid");
  await page.locator("#state-filter [name=near]").fill("-33.87, 151.21, 500");
  await page.keyboard.press("Enter");
  await page.getByText("0 current updates").waitFor();
});
