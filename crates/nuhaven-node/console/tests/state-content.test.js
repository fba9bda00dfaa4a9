// What the rows and the map of the current state show of alerts, maps and files.

/** @import { Locator, Page } from "playwright-core" */

import assert from "node:assert/strict";
import { DESKTOP, checkLayout, localNode, openState, submitText, testPage } from "./browser.js";
import { createAlert, createMap, createRing } from "./samples.js";

const [CAP_TYPE, GEOJSON_TYPE] = ["application/cap+xml", "application/geo+json"];
const SMOKE = { urgency: "Future", severity: "Minor", headline: "Smoke", instruction: "No action is needed." };
const EVACUATION = { headline: "EVACUATE", instruction: "Leave immediately." };
const [PENRITH, YELLOW_ROCK] = [
  { area: "Penrith", shapes: "<circle>-33.75,150.69 5</circle>" },
  { area: "Yellow Rock", shapes: "<circle>-33.69,150.63 2</circle>" },
];

/** @param {Locator} scope */
function listVisibleTexts(scope) {
  return scope.locator("p:visible").allTextContents();
}

/**
 * Returns whether the polygons of `subject` cover the center of the map.
 * @param {Page} page
 * @param {string} subject
 */
function coversCenter(page, subject) {
  const polygons = page.locator("#state-map a", { hasText: subject }).locator(".polygons");
  return polygons.evaluate((/** @type {SVGPathElement} */ path) => path.isPointInFill(new DOMPoint(150, 100)));
}

/**
 * @param {Page} page
 * @param {{ name: string, mimeType: string, buffer: Buffer }} file
 * @param {string} text
 */
async function publishFile(page, file, text, subject = "") {
  await page.locator("#attributes").evaluate((/** @type {HTMLDetailsElement} */ details) => (details.open = true));
  await page.locator("#attributes [name=subject]").fill(subject);
  await page.locator("#file").setInputFiles(file);
  await page.locator("#choose-file", { hasText: file.name }).waitFor();
  await submitText(page, text);
  await page.locator("#publish-result", { hasText: /Saved|outbox/ }).waitFor();
}

testPage("shows the blocks of an alert that apply to the selected area, the gravest first", async (page) => {
  const alert = createAlert("two-areas", [
    { ...SMOKE, ...PENRITH },
    { ...EVACUATION, ...YELLOW_ROCK },
  ]);
  const id = await localNode.publishUpdate("subject=two-areas", alert, CAP_TYPE);
  assert.deepEqual(await page.locator(`#message-${id} .headline`).first().textContent(), "EVACUATE");
  const evacuation = ["EVACUATE", "For Yellow Rock", "Leave immediately."];
  const smoke = ["Smoke", "For Penrith", "No action is needed."];
  const row = await openState(page, "subject=two-areas&near=-33.69,150.63,500");
  assert.deepEqual(await listVisibleTexts(row), evacuation);
  await checkLayout(page, "state-alert");
  await row.getByText("1 part for other areas").click();
  assert.deepEqual(await listVisibleTexts(row), [...evacuation, ...smoke]);
  assert.deepEqual(await listVisibleTexts(await openState(page, "subject=two-areas&near=-33.75,150.69,500")), smoke);
  assert.deepEqual(await listVisibleTexts(await openState(page, "subject=two-areas")), [...evacuation, ...smoke]);
  await checkLayout(page, "state-alert-blocks");
});

/** @param {string} value */
function formatGeocode(value) {
  return `<geocode><valueName>postcode</valueName><value>${value}</value></geocode>`;
}

testPage("shows a block wherever one of its areas without a shape may be", async (page) => {
  const shapes = `${YELLOW_ROCK.shapes}</area><area><areaDesc>Penrith</areaDesc>${formatGeocode("2750")}`;
  const blocks = [
    { ...SMOKE, ...PENRITH },
    { ...EVACUATION, ...YELLOW_ROCK, shapes },
  ];
  await localNode.publishUpdate("subject=geocode", createAlert("geocode", blocks), CAP_TYPE);
  const row = await openState(page, "subject=geocode&near=-33.75,150.69,500");
  assert.deepEqual(await row.locator(".headline:visible").allTextContents(), ["EVACUATE", "Smoke"]);
});

testPage("takes blocks without shapes for translations only if their names and geocodes are equal", async (page) => {
  const blocks = [
    { language: "en-CA", headline: "Shelter", area: "Ottawa", shapes: formatGeocode("K1A") },
    { language: "fr-CA", headline: "Abri", area: "Ottawa", shapes: formatGeocode("K1A") },
    { language: "fr-CA", headline: "Other geocode", area: "Ottawa", shapes: formatGeocode("K2P") },
    { language: "fr-CA", headline: "Other name", area: "Gatineau", shapes: formatGeocode("K1A") },
  ];
  await localNode.publishUpdate("subject=named-areas", createAlert("named-areas", blocks), CAP_TYPE);
  const row = await openState(page, "subject=named-areas&near=45.48,-75.7,500");
  const headlines = await row.locator(".headline:visible").allTextContents();
  assert.deepEqual(headlines, ["Shelter", "Other geocode", "Other name"]);
});

testPage("marks an alert that is not public, in the history and in the state", async (page) => {
  const alert = createAlert("private", [{ ...EVACUATION, ...PENRITH }]);
  const privateAlert = alert.replace("Public</scope>", "Private</scope><addresses>police</addresses>");
  const id = await localNode.publishUpdate("subject=scope/private", privateAlert, CAP_TYPE);
  await page.locator(`#message-${id} .badge`, { hasText: "Not a public alert: Private" }).waitFor();
  await localNode.publishUpdate("subject=scope/public", alert.replace("private", "public"), CAP_TYPE);
  const rows = await openState(page, "subject=scope/*");
  const labels = await rows.locator(".entry-content .badge").allTextContents();
  assert.deepEqual([await rows.count(), labels], [2, ["Not a public alert: Private"]]);
  await checkLayout(page, "state-private-alert");
});

testPage("marks an expired block in the history, after the live one", async (page) => {
  const blocks = [
    { ...EVACUATION, ...PENRITH, expires: "2020-01-01T00:00:00-00:00" },
    { ...SMOKE, ...PENRITH },
  ];
  const id = await localNode.publishUpdate("subject=expired-block", createAlert("expired-block", blocks), CAP_TYPE);
  await page.locator(`#message-${id} .badge`, { hasText: "Expired at" }).waitFor();
  assert.deepEqual(await page.locator(`#message-${id} .headline`).allTextContents(), ["Smoke", "EVACUATE"]);
});

testPage("removes a block that expires before its alert", async (page) => {
  const row = await openState(page, "subject=partly-expired");
  const expires = new Date(Date.now() + 5000).toISOString().replace(/\..*/, "-00:00");
  const blocks = [
    { ...EVACUATION, ...YELLOW_ROCK, expires },
    { ...SMOKE, ...PENRITH },
  ];
  await localNode.publishUpdate("subject=partly-expired", createAlert("partly-expired", blocks), CAP_TYPE);
  await row.getByText("No action is needed.").waitFor();
  await row.getByText("EVACUATE").waitFor({ state: "detached" });
  assert.deepEqual(await row.locator(".headline").allTextContents(), ["Smoke"]);
});

for (const [locale, expected] of Object.entries({ "en-GB": "Flood", "fr-FR": "Crue", "de-DE": "Crue" })) {
  testPage(
    `shows an alert in the best language for ${locale}, and each block that has no translation`,
    async (page) => {
      const blocks = [
        { ...EVACUATION, ...PENRITH, language: "fr-CA", headline: "Crue" },
        { ...EVACUATION, ...PENRITH, language: "en-CA", headline: "Flood" },
        { ...EVACUATION, ...YELLOW_ROCK, language: "es", headline: "Incendio" },
      ];
      await localNode.publishUpdate(`subject=${locale}`, createAlert(locale, blocks), CAP_TYPE);
      const row = await openState(page, `subject=${locale}`);
      assert.deepEqual(await row.locator(".headline:visible").allTextContents(), [expected, "Incendio"]);
      await row.getByText("1 part in other languages").waitFor();
    },
    { ...DESKTOP, locale },
  );
}

testPage("draws shapes on both sides of the antimeridian, and warns of an edge that is not cut there", async (page) => {
  const shapes = "<polygon>-16.5,179.6 -16.5,-179.6 -17.1,-179.6 -17.1,179.6 -16.5,179.6</polygon>";
  const cyclone = createAlert("cyclone", [{ ...EVACUATION, area: "Taveuni", shapes }]);
  await localNode.publishUpdate("subject=fiji/cyclone", cyclone, CAP_TYPE);
  const halves = [[createRing(179.8, -16.9, 180, -16.7)], [createRing(-180, -16.9, -179.7, -16.7)]];
  await localNode.publishUpdate("subject=fiji/fire", createMap(["Fire", "MultiPolygon", halves]), GEOJSON_TYPE);
  for (const filter of ["near=-16.8,-179.8,5000", "near=-16.8,179.9,90000", "bbox=179,-18,-178.9,-15.6", ""]) {
    const rows = await openState(page, `subject=fiji/*&${filter}`);
    const isCovered = [await coversCenter(page, "fiji/cyclone"), await coversCenter(page, "fiji/fire")];
    assert.deepEqual(isCovered, [true, true], filter);
    assert.equal(await rows.locator("p.warning").count(), 0);
  }
  assert.match(String(await page.locator("#state-map figcaption").textContent()), /16.800° S, 180.000°/);
  await checkLayout(page, "state-antimeridian");

  const buffer = Buffer.from(createMap(["Uncut", "Polygon", [createRing(179.8, -16.9, -179.9, -16.7)]]));
  await publishFile(page, { name: "uncut.geojson", mimeType: GEOJSON_TYPE, buffer }, "", "fiji/uncut");
  await page.locator("#publish-result.warning", { hasText: "spans every longitude" }).waitFor();
  await page.locator("#state-entries .warning", { hasText: "drawn around the world" }).waitFor();
});

testPage("describes a whole map, and shows the text that was published with a file", async (page) => {
  const map = createMap(
    ["Staging area (safe)", "Point", [150.48, -33.6]],
    ["Fire perimeter", "Polygon", [createRing(150.5, -33.7, 150.62, -33.62)]],
  );
  const rows = await openState(page, "subject=files/*");
  const file = { name: "fire.geojson", mimeType: GEOJSON_TYPE, buffer: Buffer.from(map) };
  await publishFile(page, file, "Spreading east", "files/map");
  await rows.getByText("Spreading east").waitFor();
  const expected = ["Map with 2 features", "Staging area (safe) · Fire perimeter", "Spreading east"];
  assert.deepEqual(await listVisibleTexts(rows), expected);

  const buffer = Buffer.from([0xff, 0xd8, 0xff, 0]);
  await publishFile(page, { name: "order.pdf", mimeType: "application/pdf", buffer }, "Curfew from 8", "files/order");
  await rows.getByText("Curfew from 8").waitFor();
  await publishFile(page, { name: "bridge.jpg", mimeType: "image/jpeg", buffer }, "Bridge 2 is closed", "files/bridge");
  await rows.getByText("Bridge 2 is closed").waitFor();
  // The state retains the text of an image after the history has pruned it.
  assert.equal((await localNode.findDeliveries("Bridge 2 is closed"))[0]?.subject, "files/bridge");
  assert.equal(await rows.count(), 3);
  await checkLayout(page, "state-files");
});

testPage("gives the text of an alert the alert's priority and area, also after a failed lookup", async (page) => {
  const alert = createAlert("with-text", [{ ...EVACUATION, ...YELLOW_ROCK }]);
  await page.route(/v1\/outbox\/\w+$/, (route) => route.abort());
  await publishFile(
    page,
    { name: "alert.xml", mimeType: "text/xml", buffer: Buffer.from(alert) },
    "Use the north road",
  );
  await page.locator("#publish-result.error", { hasText: "your text is still here" }).waitFor();
  await page.unrouteAll();
  await page.locator("#publish").click();
  await page.locator("#feed .payload", { hasText: "Use the north road" }).waitFor();
  const [[file], [text]] = [
    await localNode.findDeliveries(alert),
    await localNode.findDeliveries("Use the north road"),
  ];
  assert.ok(file?.bbox);
  assert.deepEqual([text?.priority, text?.bbox, text?.subject], ["urgent", file.bbox, undefined]);
});
