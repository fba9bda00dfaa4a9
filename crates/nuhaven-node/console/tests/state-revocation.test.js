// A change of the current state that no record expresses. A revocation is permanent, so it needs a testnet of its own.

import assert from "node:assert/strict";
import { localNode, openState, remoteNode, testPage } from "./browser.js";

testPage("removes the entries of a revoked member, and then reads only changes again", async (page) => {
  const rows = await openState(page, "");
  await localNode.publishUpdate("subject=road/9", "Route 9 is closed");
  await remoteNode.publishUpdate("subject=road/8", "Route 8 is closed");
  await page.getByText("2 current updates").waitFor();
  await localNode.revokeMember(remoteNode);
  await page.getByText("1 current update,").waitFor();
  assert.equal(await rows.locator(".payload").textContent(), "Route 9 is closed");
  // The log has no new record, so a cursor from the stream would be outdated at every other request.
  const statuses = [];
  while (statuses.slice(-3).join() !== "200,200,200") {
    statuses.push((await page.waitForResponse(/v1\/deliveries.*state=true/)).status());
    assert.ok(statuses.length < 30, `the statuses are ${statuses}`);
  }
});
