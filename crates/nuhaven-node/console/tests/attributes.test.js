// Signed attributes, their filters, and compressed payloads.

import assert from "node:assert/strict";
import { gunzipSync, gzipSync } from "node:zlib";
import { checkLayout, clickDownload, getButton, localNode, remoteNode, testPage, waitForFeedIds } from "./browser.js";

/**
 * @param {string} query
 * @param {BodyInit} body
 * @returns {Promise<string>}
 */
async function publishUpdate(query, body) {
  const options = { method: "POST", body, headers: { "Content-Type": "text/plain" } };
  return JSON.parse(await remoteNode.fetchText(`/v1/messages?timeout_ms=50000&${query}`, options)).id;
}

/** @param {import("playwright-core").Page} page */
async function publishDraft(page) {
  await page.locator("#publish").click();
  await page.locator("#publish-result", { hasText: /Saved|outbox/ }).waitFor();
  await localNode.publishMessage("Delivered after the earlier messages of this sender");
  const text = await localNode.fetchText(`/v1/deliveries?sender=${localNode.name}&last=3`);
  return text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line))
    .slice(0, -1);
}

testPage("publishes a large file compressed, with the attributes that survive a reload", async (page) => {
  const buffer = Buffer.from("ward,12\n".repeat(50000));
  await page.locator("#text").fill("Beds as of noon");
  await page.locator("#attributes summary").click();
  await page.locator("#attributes [name=subject]").fill("beds/<b>north</b>");
  await page.locator("#attributes [name=priority]").selectOption("Urgent");
  await page.locator("#attributes [name=expires]").fill("2031-01-01T05:45");
  await page.locator("#attributes [name=bbox]").fill("150, -34, , -33");
  await page.locator("#file").setInputFiles({ name: "beds.csv", mimeType: "text/csv", buffer });
  await getButton(page, /Remove beds.csv .* compressed/).waitFor();
  await page.locator("#publish").click();
  await page
    .locator("#publish-result", { hasText: /Not published: the area "150, -34, , -33" is not four numbers/ })
    .waitFor();
  await page.locator("#attributes [name=bbox]").fill("150, -34, 151.5, -33");
  await page.reload();
  await page.locator("#state", { hasText: "Ready" }).waitFor();
  await checkLayout(page, "attribute-fields");

  const [file, caption] = await publishDraft(page);
  assert.deepEqual(
    [file.subject, file.priority, file.expires, file.bbox, file.file_name, file.payload_encoding],
    ["beds/<b>north</b>", "urgent", "2031-01-01T00:00:00Z", [150, -34, 151.5, -33], "beds.csv", "gzip"],
  );
  assert.ok(gunzipSync(Buffer.from(file.payload, "base64")).equals(buffer));
  assert.deepEqual([caption.subject, caption.priority, caption.links], [undefined, "urgent", [file.id]]);
  assert.equal(await page.locator("#attributes [name=priority]").inputValue(), "");
  const row = page.locator(`#message-${file.id}`);
  await row.locator(".chip", { hasText: "beds/<b>north</b>" }).scrollIntoViewIfNeeded();
  await row.locator(".payload", { hasText: "ward,12" }).waitFor();
  await checkLayout(page, "attributes");
  const download = await clickDownload(getButton(row, "Download"));
  assert.ok(download.name === "beds.csv" && download.bytes.equals(buffer));

  await page.locator("#attributes [name=subject]").fill("beds/<b>north</b>");
  await page.getByLabel("Cancel this subject").check();
  const cancellation = (await publishDraft(page)).at(-1);
  assert.deepEqual([cancellation.subject, cancellation.cancel, cancellation.size], [file.subject, true, 0]);
  await page.reload();
  await page.locator(`#message-${cancellation.id} .badge`, { hasText: "Cancelled" }).waitFor();
});

testPage("filters by attributes, and searches compressed text", async (page) => {
  const ids = [
    await publishUpdate(
      "subject=road/9&priority=urgent&bbox=10,10,10.1,10.1&payload_encoding=gzip",
      gzipSync("Culvert"),
    ),
    await publishUpdate("subject=road/8&priority=urgent&bbox=11,11,12,12", "Bridge"),
    await publishUpdate("subject=road/7&priority=important&bbox=50,50,51,51", "Ford"),
    await publishUpdate("subject=road/6", "Tunnel"),
  ];
  const filters = Object.entries({
    subject: "road/*",
    min_priority: "important",
    bbox: "0,0,20,20",
    near: "10,10,500",
  });
  for (const [index, [name, value]] of filters.entries()) {
    await page.locator("#toggle-filters").click();
    const field = page.locator(`#filter [name=${name}]`);
    await (name === "min_priority" ? field.selectOption(value) : field.fill(value));
    await getButton(page, "Add filter").click();
    await waitForFeedIds(page, ids.slice(0, ids.length - index).reverse());
  }
  await page.evaluate(() => (location.hash = "near=100,10,500"));
  await page.locator("#feed-summary", { hasText: "latitude 100 is outside the range" }).waitFor();
  await page.evaluate(() => (location.hash = "search=culvert"));
  await waitForFeedIds(page, ids.slice(0, 1));
});

testPage("survives a hostile file name and payloads that cannot be expanded", async (page) => {
  // An honest node refuses these payloads, so the test substitutes them in its responses.
  const payloads = [gzipSync(Buffer.alloc(60 << 20, "a")), Buffer.from("not gzip")];
  const query = `subject=hostile&payload_encoding=gzip&file_name=${encodeURIComponent("..\\..//.\u202erun.exe")}`;
  const signedPayloads = payloads.map((_, index) => gzipSync(String(index)));
  await page.route(/v1\/deliveries/, async (route) => {
    const response = await route.fetch();
    const body = signedPayloads.reduce(
      (text, signed, index) => text.replace(signed.toString("base64"), payloads[index]?.toString("base64") ?? ""),
      await response.text(),
    );
    await route.fulfill({ response, body });
  });
  await page.evaluate(() => (location.hash = "subject=hostile"));
  for (const [index, signed] of signedPayloads.entries()) {
    const row = page.locator(`#message-${await publishUpdate(query, signed)}`);
    await row.getByText(index === 0 ? "exceeds 1048576 bytes" : "cannot expand it").waitFor();
    assert.deepEqual(await clickDownload(getButton(row, "Download")), {
      name: "run.exe.txt.gz",
      bytes: payloads[index],
    });
    // The list does not update while the pointer or the focus is in it.
    await page.locator("#text").click();
  }
  await page.unrouteAll({ behavior: "ignoreErrors" });
});
