// Unconfirmed updates of a node that restarts or loses its disk.

import assert from "node:assert/strict";
import { cpSync, renameSync } from "node:fs";
import { join } from "node:path";
import {
  getButton,
  getOutboxRow,
  localNode,
  maxDatagramSizes,
  repairTestnet,
  restartCutOff,
  submitText,
  submitWithoutResponse,
  testPage,
} from "./browser.js";
import { waitUntil } from "./testnet.js";

/** @param {string} text */
function waitUntilSaved(text) {
  return waitUntil(async () => (await localNode.findDeliveries(text)).length > 0);
}

testPage("advises waiting, not publishing again, while the node cannot know an update's outcome", async (page) => {
  const text = "Ward 3 has lost power.";
  maxDatagramSizes.set(localNode, 0);
  await submitText(page, text);
  await getOutboxRow(page, "Pending", text).waitFor();
  await restartCutOff({ deleteData: true });
  await getOutboxRow(page, "Pending", text).waitFor({ state: "detached" });
  assert.match(await page.locator("#outbox li").innerText(), /^Checking.*Wait for the recovery/s);
  await repairTestnet();
  await getOutboxRow(page, "Unknown", text).waitFor();
});

testPage("keeps every lost update in view until the user removes it", async (page) => {
  const texts = [1, 2, 3, 4, 5].map((crew) => `Crew ${crew} needs fuel.`);
  const listLostTexts = () => getOutboxRow(page, "Unknown", "").locator(".payload").allTextContents();
  await restartCutOff();
  for (const text of texts) {
    await submitText(page, text);
    await getOutboxRow(page, "Queued", text).waitFor();
  }
  await localNode.fetchText("/v1/messages?queue=true&timeout_ms=0", { method: "POST", body: "From an application" });
  await getOutboxRow(page, "Queued", "From an application").waitFor();
  await restartCutOff({ deleteData: true });
  await repairTestnet();
  for (const text of [...texts, "From an application"]) await getOutboxRow(page, "Unknown", text).waitFor();
  await page.getByText("6 updates not confirmed").waitFor();
  for (const text of ["A", "B", "C", "D"].map((name) => `Later update ${name}`)) {
    await submitText(page, text);
    await getOutboxRow(page, "Saved", text).waitFor();
  }
  await page.reload();
  await page.getByText("5 updates not confirmed").waitFor();
  assert.deepEqual(await listLostTexts(), texts.toReversed());
  assert.equal(await getOutboxRow(page, "Saved", "Later update").count(), 3);
  await getButton(getOutboxRow(page, "Unknown", "Crew 1"), "Remove").click();
  await page.getByText("4 updates not confirmed").waitFor();
  assert.deepEqual(await listLostTexts(), texts.slice(1).reverse());
});

testPage("asks before signing out or leaving the page discards the only copy of an update", async (page) => {
  const text = "Ward 4 needs blood.";
  maxDatagramSizes.set(localNode, 0);
  await submitText(page, text);
  await page.getByText("Added to the outbox").waitFor();
  await restartCutOff({ deleteData: true });
  await repairTestnet();
  const row = getOutboxRow(page, "Unknown", text);
  await row.waitFor();
  page.removeAllListeners("dialog");
  const dismissDialog = async (/** @type {() => Promise<unknown>} */ runAction) => {
    const dismissal = page.waitForEvent("dialog").then((dialog) => dialog.dismiss().then(() => dialog));
    await runAction();
    return dismissal;
  };
  const confirmation = await dismissDialog(() => page.locator("#sign-out").click());
  assert.match(confirmation.message(), /copy of 1 unconfirmed update/);
  const leavePage = () => page.evaluate(() => location.assign("/livez"));
  assert.equal((await dismissDialog(leavePage)).type(), "beforeunload");
  page.on("dialog", (dialog) => dialog.accept());
  await page.reload();
  await row.waitFor();
  await page.locator("#sign-out").click();
  await page.getByLabel("API token").waitFor();
});

testPage("does not call a queued update published when its edit is refused", async (page) => {
  await restartCutOff();
  await submitWithoutResponse(page, "Send 2 pumps");
  await submitText(page, "Send 3 pumps");
  const result = await page.locator("#publish-result", { hasText: "before your edit" }).innerText();
  assert.doesNotMatch(result, /was published/);
  await getOutboxRow(page, "Queued", "Send 2 pumps").waitFor();
});

testPage("follows an update and warns if the tab's storage is full", async (page) => {
  await page.evaluate(() => {
    for (let size = 1 << 23; size >= 1; size /= 2) {
      try {
        sessionStorage.setItem(`padding-${size}`, "x".repeat(size));
      } catch {
        continue;
      }
    }
  });
  const text = "Ward 8 needs oxygen. ".repeat(20);
  await submitText(page, text);
  await getOutboxRow(page, "Saved", "Ward 8 needs oxygen.").waitFor();
  await page.getByText("This tab's storage is full").waitFor();
});

testPage("never shows Saved beside an edit that the rebuilt node did not send", async (page) => {
  await submitWithoutResponse(page, "Send 2 boats");
  await waitUntilSaved("Send 2 boats");
  await restartCutOff({ deleteData: true });
  await submitText(page, "Send 3 boats");
  await getOutboxRow(page, "Queued", "Send 3 boats").waitFor();
  await repairTestnet();
  assert.equal(await page.locator("#outbox .badge", { hasText: /Saved|Failed/ }).innerText(), "Failed");
  await getOutboxRow(page, "Failed", "Send 3 boats").waitFor();
  assert.deepEqual(await localNode.findDeliveries("Send 3 boats"), []);
});

testPage("reports that a discarded retry had been sent before the disk loss", async (page) => {
  const text = "Evacuate sector 5.";
  await submitWithoutResponse(page, text);
  await waitUntilSaved(text);
  await restartCutOff({ deleteData: true });
  await page.locator("#publish").click();
  const [dialog] = await Promise.all([
    page.waitForEvent("dialog"),
    getButton(getOutboxRow(page, "Queued", text), "Discard").click(),
  ]);
  assert.match(dialog.message(), /no effect if it was already sent/);
  await getOutboxRow(page, "Checking", text).getByText("Discarded.").waitFor();
  await repairTestnet();
  await getOutboxRow(page, "Saved", text).getByText("It was sent before you discarded it").waitFor();
  assert.equal((await localNode.findDeliveries(text)).length, 1);
});

testPage("does not say that a queued update from a backup was never sent", async (page) => {
  const text = "Close the east gate.";
  const [dataDirectory, backupDirectory] = [join(localNode.directory, "data"), join(localNode.directory, "backup")];
  await restartCutOff();
  await submitText(page, text);
  await getOutboxRow(page, "Queued", text).waitFor();
  await localNode.killProcess();
  cpSync(dataDirectory, backupDirectory, { recursive: true });
  // The page does not see that another client discards the update and publishes a newer one.
  await page.context().setOffline(true);
  await localNode.startProcess("recovering");
  const { outbox } = await localNode.fetchJson("/v1/outbox");
  await localNode.fetchText(`/v1/outbox/${outbox.at(-1).outbox_id}`, { method: "DELETE" });
  await repairTestnet();
  await localNode.publishMessage("Keep the east gate open.");
  await localNode.killProcess();
  localNode.deleteData();
  renameSync(backupDirectory, dataDirectory);
  await repairTestnet();
  await page.context().setOffline(false);
  const row = getOutboxRow(page, "Unknown", text);
  assert.match(await row.innerText(), /It may have been sent, and this node will not send it again/);
  await getButton(row, "Discard").click();
  await getOutboxRow(page, "", text).waitFor({ state: "detached" });
});

testPage("does not say that a signed update which failed will never be sent", async (page) => {
  const entry = await localNode.fetchJson(`/v1/outbox/${await localNode.publishMessage("Gauge report")}`);
  const error = { status: 503, code: "damaged", detail: "both copies are damaged" };
  const json = { ...entry, state: "failed", error, payload: "" };
  await page.route(/v1\/outbox\?/, (route) => route.fulfill({ json: { count: 1, outbox: [json] } }));
  await page.route(`**/v1/outbox/${entry.outbox_id}`, (route) => route.fulfill({ json }));
  const text = await page.locator("#outbox li").innerText();
  assert.match(text, /^Failed.*stopped sending it.*both copies are damaged/s);
});

testPage("does not say that a provisionally failed update will never be sent", async (page) => {
  const entry = await localNode.fetchJson(`/v1/outbox/${await localNode.publishMessage("Levee report")}`);
  const error = { status: 422, code: "unknown_link", detail: "the link is unknown" };
  const json = { ...entry, state: "failed", seq: undefined, error, provisional: true };
  await page.route(/v1\/outbox\?/, (route) => route.fulfill({ json: { count: 1, outbox: [json] } }));
  await page.route(`**/v1/outbox/${entry.outbox_id}`, (route) => route.fulfill({ json }));
  assert.match(await page.locator("#outbox li").innerText(), /^Checking.*cannot tell yet/s);
  json.provisional = false;
  assert.match(await getOutboxRow(page, "Failed", "Levee report").innerText(), /will never be sent/);
});
