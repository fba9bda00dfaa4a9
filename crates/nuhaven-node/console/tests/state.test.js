// The view of the current state.

import assert from "node:assert/strict";
import { checkLayout, clickDownload, getButton, localNode, restartCutOff, testPage } from "./browser.js";
import { ALERT, MAP } from "./samples.js";

const HOSTILE_MARKUP = `<img src=x onerror="throw 1">`;

testPage("shows the current updates of an area on a map and in a list, and follows their changes", async (page) => {
  await localNode.publishUpdate("subject=road/9&bbox=8.5,47.35,8.52,47.36", "Route 9 is open");
  await localNode.publishUpdate("subject=road/9&bbox=8.5,47.35,8.52,47.36", `Route 9 is closed ${HOSTILE_MARKUP}`);
  await localNode.publishUpdate("expires=2100-01-01T00:00:00Z", ALERT, "application/cap+xml");
  await localNode.publishUpdate("subject=fire/7", MAP, "application/geo+json");
  await page.getByRole("link", { name: "Current state" }).click();
  const [rows, shapes] = [page.locator("#state-entries > li"), page.locator("#state-map a")];
  await page.getByText("3 current updates").waitFor();
  assert.deepEqual(await rows.locator(".headline:visible").allTextContents(), [
    "Flood in Zürich & Baden",
    "Forêt du Var",
  ]);
  assert.equal(await rows.last().locator(".payload").textContent(), `Route 9 is closed ${HOSTILE_MARKUP}`);
  assert.equal(await shapes.count(), 3);

  await page.locator("#state-filter [name=near]").fill("47.37,8.54,30000");
  await page.keyboard.press("Enter");
  await page.getByText("2 current updates").waitFor();
  assert.equal(await page.locator("#state-map figcaption").textContent(), "Around 47.370° N, 8.540° E");
  await checkLayout(page, "state");
  const downloadFeed = (/** @type {string} */ label) => clickDownload(getButton(page.locator("#state-view"), label));
  const [map, alerts] = [
    await downloadFeed("Download the map (GeoJSON)"),
    await downloadFeed("Download the alerts (Atom)"),
  ];
  assert.deepEqual([map.name, JSON.parse(String(map.bytes)).features.length], ["current.geojson", 2]);
  assert.match(String(alerts.bytes), /<title[^>]*>Flood in Zürich &amp; Baden</);
  await shapes.and(page.locator(".routine")).click();
  await page.locator("#thread").getByText("Route 9 is closed").waitFor();
  await page.locator("#close-thread").click();
  await page.getByText("2 current updates").waitFor();

  await localNode.publishUpdate("subject=road/9&cancel=true", "Route 9 is open");
  await page.getByText("1 current update,").waitFor();
  assert.equal(await shapes.count(), 1);

  await restartCutOff();
  await page.locator("#state-warning", { hasText: "Incomplete" }).waitFor();
  assert.equal(await rows.count(), 1);
  assert.equal((await downloadFeed("Download the map (GeoJSON)")).name, "incomplete-current.geojson");
});
