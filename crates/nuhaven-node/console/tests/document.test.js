// CAP alerts and maps: their display, and their publication from a file.

/** @import { Locator, Page } from "playwright-core" */

import assert from "node:assert/strict";
import { checkLayout, getButton, localNode, remoteNode, testPage } from "./browser.js";
import { ALERT, MAP } from "./samples.js";

const [CAP_TYPE, GEOJSON_TYPE] = ["application/cap+xml", "application/geo+json"];
const HOSTILE_MARKUP = `<img src=x onerror="throw 1">`;

/**
 * Returns the row of a new message.
 * @param {Page} page
 * @param {string} payload
 * @param {string} contentType
 */
async function publishRow(page, payload, contentType) {
  return page.locator(`#message-${await remoteNode.publishMessage(payload, { contentType })}`);
}

/**
 * Returns the width and the height of the drawn shapes of one kind.
 * @param {Locator} row
 * @param {string} kind
 */
function measureShapes(row, kind) {
  return row.locator(`path.${kind}`).evaluate((/** @type {SVGPathElement} */ path) => {
    const { width, height } = path.getBBox();
    return [width, height].map(Math.round);
  });
}

testPage("shows an alert's headline, instruction and area, and its source on request", async (page) => {
  const row = await publishRow(page, ALERT, CAP_TYPE);
  assert.equal(await row.locator(".headline").textContent(), "Flood in Zürich & Baden");
  await row.getByText("Move to higher ground.").waitFor();
  // 0.35° by 0.2° at 47.4° N.
  assert.deepEqual(await measureShapes(row, "polygons"), [194, 164]);
  assert.equal(await row.locator("figcaption").textContent(), "Around 47.400° N, 8.425° E");
  await checkLayout(page, "alert");
  await getButton(row, "Show the source").click();
  await row.locator(".payload", { hasText: "<identifier>flood-1" }).waitFor();
});

testPage("shows a map's points, lines, polygons and properties", async (page) => {
  const row = await publishRow(page, MAP, GEOJSON_TYPE);
  await row.getByText("name: Forêt du Var").waitFor();
  assert.deepEqual(await measureShapes(row, "lines"), [48, 164]);
  assert.deepEqual(await measureShapes(row, "polygons"), [95, 66]);
  assert.equal(await row.locator("path.points").getAttribute("d"), "M245.4,149.2h0");
  await checkLayout(page, "geojson");
  const islands = await publishRow(page, '{"type":"MultiPoint","coordinates":[[179,0],[-178,0]]}', GEOJSON_TYPE);
  assert.equal(await islands.locator("figcaption").textContent(), "Around 0.000° N, 179.500° W");
});

testPage("marks an exercise, and shows hostile documents as text", async (page) => {
  const exercise = ALERT.replace("Actual", "Exercise").replace(/Flood in.*Baden/, `<![CDATA[${HOSTILE_MARKUP}]]>`);
  const alertRow = await publishRow(page, exercise, CAP_TYPE);
  assert.equal(await alertRow.locator(".headline").textContent(), HOSTILE_MARKUP);
  await alertRow.getByText("Exercise: not an actual alert").waitFor();
  const mapRow = await publishRow(page, MAP.replace('"Forêt du Var"', JSON.stringify(HOSTILE_MARKUP)), GEOJSON_TYPE);
  await mapRow.getByText(`name: ${HOSTILE_MARKUP}`).waitFor();
  const entities = '<!DOCTYPE alert [<!ENTITY a "aa">]><alert>&a;</alert>';
  const invalidRow = await publishRow(page, entities, CAP_TYPE);
  await invalidRow.getByText("Shown as text: invalid CAP alert: a <!DOCTYPE>").waitFor();
  assert.equal(await invalidRow.locator(".payload").textContent(), entities);
  assert.equal(await page.locator("main img").count(), 0);
});

testPage("derives the attributes of an attached alert, and reports what is wrong with one", async (page) => {
  const publishAlert = async (/** @type {string} */ text, /** @type {string} */ expectedResult) => {
    await page.locator("#file").setInputFiles({ name: "alert.xml", mimeType: "text/xml", buffer: Buffer.from(text) });
    await page.locator("#publish").click();
    await page.locator("#publish-result", { hasText: expectedResult }).waitFor();
  };
  await publishAlert(ALERT.replace("Severe", "High"), "Not published: invalid CAP alert: line 14, <severity>");
  const references = "</scope><references>a,flood-0,2020-01-01T00:00:00-00:00</references>";
  const update = ALERT.replace("Alert", "Update").replace("</scope>", references);
  await publishAlert(update, '1 of 1 <references>, such as "flood-0", are not found');
  await localNode.publishMessage("Delivered after the earlier messages of this sender");
  const [record] = await localNode.findDeliveries(update);
  const expected = ["cap/ema@example.org/flood-1", "urgent", [8.25, 47.3, 8.6, 47.5]];
  assert.deepEqual([record?.subject, record?.priority, record?.bbox], expected);
});
