// Drafts, publishing and the outbox.

import assert from "node:assert/strict";
import {
  checkLayout,
  getButton,
  getOutboxRow,
  localNode,
  maxDatagramSizes,
  remoteNode,
  repairTestnet,
  restartCutOff,
  submitText,
  submitWithoutResponse,
  testPage,
} from "./browser.js";
import { ALERT } from "./samples.js";
import { createIncompressibleBytes } from "./testnet.js";

/** Browsers take `.cap` for a packet capture. */
const ALERT_FILE = { name: "alert.CAP", mimeType: "application/vnd.tcpdump.pcap", buffer: Buffer.from(ALERT) };

testPage("publishes both the text and the file that was attached after it", async (page) => {
  const text = "Evacuate the area in this alert.";
  await page.locator("#text").fill(text);
  await page.locator("#file").setInputFiles(ALERT_FILE);
  await page.locator("#publish").click();
  await page.locator("#publish-result", { hasText: /Saved|outbox/ }).waitFor();
  await localNode.publishMessage("Delivered after the earlier messages of this sender");
  const [[file], captions] = [await localNode.findDeliveries(ALERT), await localNode.findDeliveries(text)];
  assert.deepEqual(
    captions.map(({ links }) => links),
    [[file?.id]],
  );
  assert.equal(file?.content_type, "application/cap+xml");
  assert.equal(await page.locator("#text").inputValue(), "");
  assert.equal(await page.locator("#links .quote").count(), 0);
});

testPage("keeps the draft's text, file and quote across a reload", async (page) => {
  const id = await remoteNode.publishMessage("Who has the bed list?");
  await getButton(page.locator(`#message-${id}`), "Reply").click();
  await page.locator("#text").fill("Here it is.");
  await page.locator("#file").setInputFiles({ ...ALERT_FILE, buffer: createIncompressibleBytes(65537) });
  await page.getByText("65537 bytes exceed the limit of 65536").waitFor();
  assert.ok(await page.locator("#publish").isDisabled());
  await page.locator("#file").setInputFiles({ name: "beds.csv", mimeType: "text/csv", buffer: Buffer.from("ward,12") });
  await getButton(page, "Remove beds.csv").waitFor();
  await page.reload();
  await page.locator("#state", { hasText: "Ready" }).waitFor();
  assert.equal(await page.locator("#text").inputValue(), "Here it is.");
  await page.locator("#composer").getByText("Who has the bed list?").waitFor();
  await checkLayout(page, "draft");
  await page.locator("#publish").click();
  await getOutboxRow(page, "Saved", "Here it is.").waitFor();
  const [[file], [caption]] = [
    await localNode.findDeliveries("ward,12"),
    await localNode.findDeliveries("Here it is."),
  ];
  assert.deepEqual([file?.links, caption?.links.toSorted()], [[id], [id, file?.id].sort()]);
});

testPage("reports an unknown outcome after a failed write, and publishes the retry once", async (page) => {
  const text = "Written during a disk failure";
  await page.locator("#text").fill(text);
  await localNode.publishMessage("Saved after all earlier writes");
  await localNode.failWrites();
  // The second response proves only that the second request published nothing.
  for (const expectedStatus of [500, 503]) {
    const [response] = await Promise.all([page.waitForResponse(/v1\/messages\?/), page.locator("#publish").click()]);
    assert.equal(response.status(), expectedStatus);
    assert.doesNotMatch(await page.locator("#publish-result.error").innerText(), /Not published/);
    await page.getByText("may already be published").waitFor();
  }
  await page.locator("#banner", { hasText: "Storage failure" }).waitFor();
  await checkLayout(page, "unknown-outcome");
  await localNode.killProcess();
  await localNode.startProcess();
  await page.locator("#publish").click();
  await getOutboxRow(page, "Saved", text).waitFor();
  assert.equal((await localNode.findDeliveries(text)).length, 1);
  assert.ok(await page.locator("#outcome-warning").isHidden());
});

testPage("does not publish twice after a lost response, a reload or an edit", async (page) => {
  const submitWithLostResponse = async (/** @type {string} */ text) => {
    await submitWithoutResponse(page, text);
    await page.reload();
    await page.getByText("may already be published").waitFor();
  };
  await submitWithLostResponse("Send 5 ambulances");
  await page.locator("#publish").click();
  await getOutboxRow(page, "Saved", "Send 5 ambulances").waitFor();
  assert.equal((await localNode.findDeliveries("Send 5 ambulances")).length, 1);

  await submitWithLostResponse("Send 2 boats");
  await submitText(page, "Send 3 boats");
  await page.getByText("has accepted the version before your edit").waitFor();
  assert.deepEqual(await localNode.findDeliveries("Send 3 boats"), []);
  await page.locator("#publish").click();
  await getOutboxRow(page, "Saved", "Send 3 boats").waitFor();
});

testPage(
  "states a retry's first attempt by the node's clock, and offers a new update if the key is forgotten",
  async (page) => {
    const text = "Send 4 generators";
    await page.clock.setSystemTime(Date.now() + 3_600_000);
    await page.waitForResponse("**/v1/status");
    await page.route(/v1\/messages\?/, (route) => route.abort(), { times: 1 });
    await submitText(page, text);
    await page.getByText("may already be published").waitFor();
    const failureTime = Date.now();
    await page.reload();
    const json = { status: 500, code: "outcome_unknown", detail: "first_attempt precedes the key horizon" };
    await page.route(/v1\/messages\?/, (route) => route.fulfill({ status: 500, json }), { times: 1 });
    const [retry] = await Promise.all([page.waitForRequest(/v1\/messages\?/), page.locator("#publish").click()]);
    const ageMs = failureTime - Date.parse(new URL(retry.url()).searchParams.get("first_attempt") ?? "");
    assert.ok(ageMs >= 0 && ageMs < 1_800_000, `first_attempt is ${ageMs} ms before the failure`);
    await page.getByText("cannot tell whether it has published").waitFor();
    await checkLayout(page, "forgotten-key");
    const [request] = await Promise.all([
      page.waitForRequest(/v1\/messages\?/),
      getButton(page, "as a new update").click(),
    ]);
    assert.doesNotMatch(request.url(), /first_attempt/);
    assert.notEqual(request.headers()["idempotency-key"], retry.headers()["idempotency-key"]);
    await getOutboxRow(page, "Saved", text).waitFor();
    assert.equal((await localNode.findDeliveries(text)).length, 1);
  },
);

testPage("keeps a pending update visible across keystrokes and a reload, until it is saved", async (page) => {
  const text = "Ward 3 has lost power.";
  maxDatagramSizes.set(localNode, 0);
  await submitText(page, text);
  await page.getByText("Pending").waitFor();
  await page.locator("#text").fill("N");
  assert.ok(await page.getByText("Pending").isVisible());
  await page.reload();
  await getOutboxRow(page, "Pending", text).waitFor();
  await page.locator("#banner", { hasText: "Cut off" }).waitFor();
  assert.match(await page.title(), /CUT OFF/);
  await checkLayout(page, "cut-off");
  await repairTestnet();
  await getOutboxRow(page, "Saved", text).waitFor();
  await page.locator("#banner").waitFor({ state: "hidden" });
  assert.equal((await localNode.findDeliveries(text)).length, 1);
});

testPage("queues, cites and discards updates on a node that restarted while cut off", async (page) => {
  const [report, correction, mistake] = ["Crew 7 found 4 people.", "Correction: 5 people.", "Sent by mistake."];
  await restartCutOff();
  await submitText(page, report);
  await getButton(getOutboxRow(page, "Queued", report), "Reply").click();
  await submitText(page, correction);
  await getOutboxRow(page, "Queued", correction).locator(".quote", { hasText: report }).waitFor();
  await submitText(page, mistake);
  await getButton(getOutboxRow(page, "Queued", mistake), "Reply").click();
  await submitText(page, "Cites a discarded update.");
  await localNode.fetchText("/v1/messages?queue=true&timeout_ms=0", {
    method: "POST",
    body: "From another application",
  });
  await getOutboxRow(page, "Queued", "From another application").waitFor();
  await page.getByText("5 updates not confirmed").waitFor();
  await page.locator("#banner", { hasText: "Cut off" }).waitFor();
  await checkLayout(page, "queued");
  await getButton(getOutboxRow(page, "Queued", mistake), "Discard").click();
  await getOutboxRow(page, "Queued", mistake).waitFor({ state: "detached" });
  const repairTime = Date.now();
  await repairTestnet();
  await getOutboxRow(page, "Saved", correction).waitFor();
  const [delivery] = await localNode.findDeliveries(correction);
  assert.ok(delivery && Date.parse(delivery.timestamp) < repairTime, "the timestamp is not the time of writing");
  await page.locator("#feed li", { hasText: correction }).locator(".quote", { hasText: report }).waitFor();
  assert.match(await getOutboxRow(page, "Failed", "Cites a discarded update.").innerText(), /will never be sent: \S/);
  await checkLayout(page, "failed");
  assert.deepEqual(await localNode.findDeliveries(mistake), []);
});

testPage("stops retrying an unconfirmed update that was discarded", async (page) => {
  const [report, reply] = ["Crew 4 is on site.", "Crew 4 returns to base."];
  await restartCutOff();
  await submitText(page, report);
  await getButton(getOutboxRow(page, "Queued", report), "Reply").click();
  await submitWithoutResponse(page, reply);
  await getButton(getOutboxRow(page, "Queued", report), "Discard").click();
  await getOutboxRow(page, "Queued", report).waitFor({ state: "detached" });
  // The reply fails, and the node can then rule out that it was sent.
  await repairTestnet();
  await getButton(getOutboxRow(page, "Failed", reply), "Discard").click();
  await getOutboxRow(page, "Failed", reply).waitFor({ state: "detached" });
  await page.locator("#publish").click();
  await page.locator("#publish-result", { hasText: "this update was discarded from the outbox" }).waitFor();
  assert.equal(await page.locator("#outcome-warning").textContent(), "");
  const [request] = await Promise.all([page.waitForRequest(/v1\/messages\?/), page.locator("#publish").click()]);
  assert.doesNotMatch(request.url(), /first_attempt/);
});

testPage("keeps the text of a queued update that the node lost with its disk", async (page) => {
  const text = "Crew 7 needs fuel.";
  await restartCutOff();
  await submitText(page, text);
  await getOutboxRow(page, "Queued", text).waitFor();
  await localNode.killProcess();
  localNode.deleteData();
  await repairTestnet();
  await getOutboxRow(page, "Unknown", text).waitFor();
});

testPage("publishes a file with text while cut off, and lists another application's pending update", async (page) => {
  const text = "This list replaces the one of this morning.";
  maxDatagramSizes.set(localNode, 0);
  await localNode.publishMessage("Pending for another application", { timeoutMs: 0 });
  await page.locator("#file").setInputFiles({ name: "beds.csv", mimeType: "text/csv", buffer: Buffer.from("ward,7") });
  await submitText(page, text);
  await getOutboxRow(page, "Pending", text).waitFor();
  await getOutboxRow(page, "Pending", "Pending for another application").waitFor();
  await repairTestnet();
  await page.locator("#feed li", { hasText: text }).locator(".quote", { hasText: "ward,7" }).waitFor();
});
