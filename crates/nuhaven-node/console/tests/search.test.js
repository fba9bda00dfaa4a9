// Searches and filters for what a row visibly contains.

/** @import { Page } from "playwright-core" */

import assert from "node:assert/strict";
import {
  checkLayout,
  getButton,
  getOutboxRow,
  listFeedIds,
  localNode,
  remoteNode,
  testPage,
  thirdNode,
} from "./browser.js";

const CAP_TYPE = "application/cap+xml";

/** @param {string} headline */
function createAlert(headline, encoding = "UTF-8") {
  const elements = { identifier: "a", sender: "b", sent: "2020-01-01T00:00:00Z", status: "Test", msgType: "Alert" };
  const children = Object.entries({ ...elements, scope: "Public", note: headline });
  const content = children.map(([name, text]) => `<cap:${name}>${text}</cap:${name}>`).join("");
  const root = `<cap:alert xmlns:cap="urn:oasis:names:tc:emergency:cap:1.2">${content}</cap:alert>`;
  return `<?xml version="1.0" encoding="${encoding}"?>\n${root}`;
}

/**
 * Returns the ids of all results.
 * @param {Page} page
 * @param {string} text
 */
async function searchText(page, text) {
  await page.locator("#search").fill(text);
  await page.keyboard.press("Enter");
  await page.locator(".chip").getByText(text, { exact: true }).waitFor();
  await page.locator("#feed-end", { hasText: "matching messages" }).waitFor();
  return listFeedIds(page);
}

/** @type {[name: string, contentType: string, payload: string | Buffer<ArrayBuffer>, queries: string[]][]} */
const SEARCH_CASES = [
  ["a typographic apostrophe", "text/plain", "St Mary’s is full", ["Mary's", "Maryʼs", "Mary’s"]],
  ["a plain apostrophe", "text/plain", "St John's is full", ["John’s"]],
  [
    "a quoted phrase",
    "text/plain",
    "The north bridge is closed",
    ['"north bridge"', "“north bridge”", "« north bridge »"],
  ],
  ["punctuation around the words", "text/plain", "Route 9 is closed", ["Route 9,", "(route 9)", "¿Route 9 closed ?"]],
  ["a dash", "text/plain", "I‑95 exits 4–7", ["I-95 4-7"]],
  [
    "XML references",
    CAP_TYPE,
    createAlert("L&apos;h&#244;pital d&#xE9;borde, A&amp;E"),
    ["l'hôpital déborde A&E", "L&apos;h"],
  ],
  [
    "JSON escapes",
    "application/json",
    String.raw`{"a":"\u00e9vacu\u00e9 24\/7 \ud83d\udd25"}`,
    ["évacué 24/7 🔥", String.raw`\u00e9vacu`],
  ],
  [
    "a declared XML encoding",
    CAP_TYPE,
    Buffer.from(createAlert("Rivière en crue", "ISO-8859-1"), "latin1"),
    ["rivière", "riviere"],
  ],
  [
    "a byte order mark",
    CAP_TYPE,
    Buffer.from(`\ufeff${createAlert("Überflutung", "UTF-16")}`, "utf16le"),
    ["Überflutung"],
  ],
  ["UTF-8 that declares UTF-16", CAP_TYPE, createAlert("Tempête", "utf-16"), ["tempête"]],
  ["an unsupported XML encoding", CAP_TYPE, createAlert("Landslide", "IBM850"), ["landslide"]],
  ["stroked letters", "text/plain", "Tromsø, Łódź and Đà Nẵng", ["Tromso Lodz Da Nang", "tromsø łódź"]],
  ["an unknown charset label", "text/plain; charset=latin-1", "Ferry is cancelled", ["ferry"]],
];

for (const [name, contentType, payload, queries] of SEARCH_CASES) {
  testPage(`finds a message despite ${name}`, async (page) => {
    const id = await localNode.publishMessage(payload, { contentType });
    for (const query of queries) assert.deepEqual(await searchText(page, query), [id], query);
    assert.deepEqual(await searchText(page, `${queries[0]} absent`), []);
  });
}

testPage("finds a message by the short id or the sender in its row", async (page) => {
  const id = await remoteNode.publishMessage("Fuel has arrived.");
  const metadata = await page.locator(`#message-${id} .metadata`).textContent();
  await localNode.publishMessage("Fuel is low.");
  for (const query of [id.slice(0, 12), `${remoteNode.name} fuel`])
    assert.deepEqual(await searchText(page, query), [id]);
  assert.equal(metadata, `text/plain · ${id.slice(0, 12)}`);
});

testPage("finds messages by the names of their format", async (page) => {
  /** @type {[contentType: string, payload: string | Buffer<ArrayBuffer>, queries: string[]][]} */
  const cases = [
    ["image/png", Buffer.alloc(9), ["png", ".PNG", "PNG image", "image/png"]],
    ["image/jpeg", Buffer.alloc(9), ["jpg", "jpeg"]],
    ["application/geo+json", '{"type":"Point"}', ["geojson", "geo+json", "GeoJSON point"]],
    ["application/x-survey", Buffer.alloc(9), ["binary file", "survey"]],
    ["text/plain", "The flood plain is dry", ["plain"]],
  ];
  const ids = [];
  for (const [contentType, payload] of cases) ids.push(await localNode.publishMessage(payload, { contentType }));
  for (const [index, [, , queries]] of cases.entries()) {
    for (const query of queries) assert.deepEqual(await searchText(page, query), [ids[index]], query);
  }
});

testPage("searches hostile markup without loading or running it", async (page) => {
  const id = await localNode.publishMessage(`<style>*{}</style><img src=x onerror="throw 1"><!-- avalanch&#101;`);
  assert.deepEqual(await searchText(page, "avalanche"), [id]);
});

testPage("publishes an attached alert.xml as a CAP alert, and other XML as XML", async (page) => {
  const files = {
    Wildfire: Buffer.from(createAlert("Wildfire, attached")),
    Séisme: Buffer.from(createAlert("Séisme, attached", "ISO-8859-1"), "latin1"),
    Inventory: Buffer.from(
      '<alert xmlns="urn:example">Inventory, attached, of urn:oasis:names:tc:emergency:cap:1.2</alert>',
    ),
  };
  for (const [text, buffer] of Object.entries(files)) {
    await page.locator("#file").setInputFiles({ name: "alert.xml", mimeType: "text/xml", buffer });
    await page.locator("#publish").click();
    await getOutboxRow(page, "Saved", text).waitFor();
  }
  await page.locator("#search").fill("attached");
  await page.locator("#toggle-filters").click();
  await page.locator("#filter [name=content_type]").selectOption("CAP alerts");
  await getButton(page, "Add filter").click();
  await page.locator("#feed-end", { hasText: "matching messages" }).waitFor();
  const expected = [createAlert("Séisme, attached", "ISO-8859-1"), createAlert("Wildfire, attached")];
  for (const count of [2, 1]) {
    await page
      .locator("#feed button", { hasText: "Show the source" })
      .nth(count - 1)
      .click();
  }
  assert.deepEqual(await page.locator("#feed .payload").allTextContents(), expected);
});

testPage("asks before a search downloads more than 16 MiB", async (page) => {
  const publishMap = () => localNode.publishMessage(Buffer.alloc(65536, "a"));
  for (let batchCount = 0; batchCount < 30; batchCount++) await Promise.all(Array.from({ length: 10 }, publishMap));
  await page.locator(`#message-${await localNode.publishMessage("End of the maps")}`).waitFor();
  let totalSize = 0;
  await page.route("**/v1/deliveries?*", async (route) => {
    const response = await route.fetch();
    const body = await response.body();
    totalSize += body.length;
    await route.fulfill({ response, body });
  });
  await page.locator("#search").fill("absent");
  await page.keyboard.press("Enter");
  await page.locator(".chip").getByText("absent", { exact: true }).waitFor();
  await getButton(page, "Search older messages").or(page.getByText("no matching messages")).first().waitFor();
  await page.unrouteAll({ behavior: "wait" });
  assert.ok(totalSize > 65536 && totalSize <= 16 * 1024 * 1024, `total size ${totalSize}`);
  assert.match(await page.locator(".omission").innerText(), /^Searched back to messages that arrived at \d/);
  await checkLayout(page, "search-stopped");
});

/**
 * Searches the maps of the previous test for `word`, and stops `localNode` while a match and more than a batch of
 * later messages are published. Returns the id of the match.
 * @param {Page} page
 * @param {string} word
 * @param {() => Promise<unknown>} publishLaterMessages
 */
async function publishMatchDuringOutage(page, word, publishLaterMessages) {
  await page.goto(`${localNode.api}/#search=${word}`);
  await getButton(page, "Search older messages").waitFor();
  await localNode.killProcess();
  await page.context().setOffline(true);
  const id = await thirdNode.publishMessage(`The ${word} has failed.`);
  await publishLaterMessages();
  await localNode.startProcess();
  await page.context().setOffline(false);
  return id;
}

testPage("finds a match amid the messages that arrived during an outage", async (page) => {
  const id = await publishMatchDuringOutage(page, "dam", () => thirdNode.publishMessages(1200));
  await page.locator(`#message-${id}`).waitFor();
  assert.equal(await getButton(page, "Search skipped messages").count(), 0);
});

testPage("warns of new messages that exceed the limit of a search", async (page) => {
  const id = await publishMatchDuringOutage(page, "levee", async () => {
    const publishMap = () => thirdNode.publishMessage(Buffer.alloc(65536, "a"));
    for (let batchCount = 0; batchCount < 20; batchCount++) await Promise.all(Array.from({ length: 10 }, publishMap));
    await thirdNode.publishMessages(500);
  });
  await page.getByText("Messages are skipped here").waitFor();
  await checkLayout(page, "search-skipped");
  await getButton(page, "Search skipped messages").click();
  await page.locator(`#message-${id}`).waitFor();
});
