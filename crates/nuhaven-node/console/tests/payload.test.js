// Sign-in, and the display of untrusted content.

import assert from "node:assert/strict";
import { checkLayout, clickDownload, getButton, localNode, openConsole, remoteNode, testPage } from "./browser.js";

const HOSTILE_MARKUP = `<img src=x onerror="document.title='injected'"><script>document.title='injected'</script>`;

testPage("requires a valid token and keeps it out of the URL", async (page) => {
  assert.equal(page.url(), `${localNode.api}/`);
  await getButton(page, "Sign out").click();
  await page.getByLabel("API token").fill("invalid");
  await page.keyboard.press("Enter");
  await page.getByText("The node refused the token").waitFor();
  assert.equal(await page.locator("main").isVisible(), false);
  await checkLayout(page, "sign-in");
  await page.getByLabel("API token").fill(` ${localNode.token} `);
  await page.keyboard.press("Enter");
  await page.locator("#node-name", { hasText: localNode.name }).waitFor();
});

testPage("has no composer and no Reply button for a read token", async (page) => {
  await openConsole(page, localNode, localNode.readToken("read"));
  await page.locator(`#message-${await remoteNode.publishMessage("Shelter 4 needs drinking water.")}`).waitFor();
  assert.equal(await page.locator("#composer").isVisible(), false);
  assert.equal(await getButton(page, "Reply").count(), 0);
  await checkLayout(page, "read-only");
});

testPage("decodes text in its declared charset", async (page) => {
  /** @type {[contentType: string, hex: string, expected: string][]} */
  const cases = [
    ["text/plain; charset=ISO-8859-1", "6665726de965", "fermée"],
    ['Text/CSV;header=present; Charset="windows-1251"', "cceef1f2", "Мост"],
    ["text/plain; charset=Shift_JIS", "92c39467", "津波"],
    ["application/cap+xml; charset=utf-16", "fffe4f00e900", "Oé"],
    ["text/plain; charset=utf-16be", "004f00e9", "Oé"],
    ["text/plain", "efbbbfc3a90d0a410d42", "é\nA\nB"],
    ["text/plain", "6665726de965", "ferm\ufffde"],
  ];
  for (const [contentType, hex, expected] of cases) {
    const message = page.locator(
      `#message-${await remoteNode.publishMessage(Buffer.from(hex, "hex"), { contentType })}`,
    );
    await message.locator(".payload").waitFor();
    assert.deepEqual(await message.locator(".payload").allTextContents(), [expected]);
  }
});

testPage("keeps the groups of a phone number in order in Arabic text", async (page) => {
  for (const [start, end] of ["\u202a\u202c", "\u202d\u202c", "\u2066\u2069"]) {
    const id = await remoteNode.publishMessage(`اتصل بالمستشفى على ${start}+961 71 234 567${end} فوراً`);
    const offsets = await page.locator(`#message-${id} .payload`).evaluate((element) =>
      ["961", "71", "234", "567"].map((group) => {
        const [range, index] = [new Range(), element.textContent.indexOf(group)];
        range.setStart(element.firstChild ?? element, index);
        range.setEnd(element.firstChild ?? element, index + group.length);
        return range.getBoundingClientRect().left;
      }),
    );
    assert.deepEqual(
      offsets,
      offsets.toSorted((left, right) => left - right),
    );
  }
  await checkLayout(page, "arabic");
});

testPage("downloads a payload with an extension that fits its type and is not executable", async (page) => {
  const extensions = {
    "application/geo+json": "geojson",
    "application/cap+xml": "cap",
    "Text/CSV; charset=utf-8": "csv",
    "image/jpeg": "jpg",
    "application/pdf": "pdf",
    "application/fhir+json": "json",
    "text/html": "txt",
    "application/x-msdownload": "bin",
  };
  const bytes = Buffer.from([0, 1, 254, 255]);
  for (const [contentType, extension] of Object.entries(extensions)) {
    const id = await remoteNode.publishMessage(bytes, { contentType });
    const download = await clickDownload(getButton(page.locator(`#message-${id}`), "Download"));
    assert.deepEqual(download, { name: `${id.slice(0, 12)}.${extension}`, bytes });
    await page.mouse.move(0, 0);
  }
});

testPage("shows a map at full size, or fitted to the screen", async (page) => {
  const png = await page.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 1600, height: 900 });
    canvas.getContext("2d")?.fillRect(100, 100, 1400, 40);
    return canvas.toDataURL().replace(/.*,/, "");
  });
  const svg = `<svg xmlns="http://www.w3.org/2000/svg" width="1600" height="900" onload="top.document.title='injected'"><circle r="800"/></svg>`;
  for (const [contentType, body] of Object.entries({ "image/png": Buffer.from(png, "base64"), "image/svg+xml": svg })) {
    const id = await remoteNode.publishMessage(body, { contentType });
    await getButton(page.locator(`#message-${id}`), "Show the image").click();
    const image = page.locator("img[alt*=image]");
    await image.evaluate((/** @type {HTMLImageElement} */ element) => element.decode());
    assert.equal((await image.boundingBox())?.width, 1600);
    await page.getByLabel("Fit to the screen").check();
    assert.ok(Number((await image.boundingBox())?.width) <= 1280);
    await checkLayout(page, "map");
    await getButton(page, "Close").click();
    assert.equal(await page.title(), "Nuhaven");
  }
});

testPage("shows hostile payloads, content types and names as text", async (page) => {
  for (const contentType of ["text/html", "application/xhtml+xml", `text/plain; a="<img src=x>"`]) {
    const id = await remoteNode.publishMessage(HOSTILE_MARKUP, { contentType });
    assert.equal(await page.locator(`#message-${id} .payload`).textContent(), HOSTILE_MARKUP);
    const replyId = await remoteNode.publishMessage("Reply", { links: [id] });
    await page.locator(`#message-${replyId} .quote`, { hasText: HOSTILE_MARKUP }).waitFor();
  }
  const id = await remoteNode.publishMessage(`\u202e\u001b${"W".repeat(60000)}`);
  await getButton(page.locator(`#message-${id}`), "Show the full text").click();
  assert.equal(await page.locator(`#message-${id} .payload`).textContent(), `\ufffd\ufffd${"W".repeat(60000)}`);
  assert.equal(await page.locator("main img[src=x], main script").count(), 0);

  // A testnet has no hostile names, so these responses are substituted.
  const status = { ...(await localNode.fetchJson("/v1/status")), name: HOSTILE_MARKUP, evidence_count: 1 };
  const delivery = {
    ...(await localNode.fetchJson(`/v1/messages/${id}`)),
    sender: HOSTILE_MARKUP,
    timestamp: "9999-12-30T22:00:00.999999Z",
    late: true,
    unverified_links: [id],
  };
  const evidence = [{ sender: HOSTILE_MARKUP, seq: "1", first: delivery, second: delivery }];
  const gap = {
    cursor: delivery.cursor,
    sender: HOSTILE_MARKUP,
    first_seq: "18446744073709551610",
    last_seq: "18446744073709551612",
  };
  const body = `${JSON.stringify(delivery)}\n${JSON.stringify({ gap })}\n`;
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await page.route("**/v1/evidence", (route) => route.fulfill({ json: { evidence } }));
  await page.route(/v1\/deliveries(?!.*after=)/, async (route) =>
    route.fulfill({ body, headers: { "Nuhaven-End-Cursor": delivery.cursor } }),
  );
  await page.reload();
  for (const selector of ["#node-name", "#evidence summary", ".sender"]) {
    await page.locator(selector, { hasText: HOSTILE_MARKUP }).waitFor();
  }
  await page.getByText(`Missing: 3 messages from ${HOSTILE_MARKUP}`).waitFor();
  assert.match(await page.locator(`#message-${id}`).innerText(), /Clock error.*Out of order.*could not check/s);
  assert.equal(await page.locator(".quote").count(), 0);
  assert.equal(await page.title(), "Nuhaven");
  await page.emulateMedia({ colorScheme: "dark" });
  await checkLayout(page, "hostile");
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = "<b>")),
    /TrustedHTML/,
  );
});

testPage("downloads a raw HTML payload instead of rendering it", async (page) => {
  const id = await localNode.publishMessage(HOSTILE_MARKUP, { contentType: "text/html" });
  await page.setExtraHTTPHeaders({ Authorization: `Bearer ${localNode.token}` });
  await assert.rejects(page.goto(`${localNode.api}/v1/messages/${id}/payload`), /Download is starting/);
  assert.equal(await page.title(), "Nuhaven");
});
