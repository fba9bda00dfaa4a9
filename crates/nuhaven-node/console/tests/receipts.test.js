// The receipts of a message.

import assert from "node:assert/strict";
import { checkLayout, getButton, localNode, nodes, testPage, thirdNode } from "./browser.js";
import { waitUntil } from "./testnet.js";

testPage("receipts name the member that does not answer, and can be renewed", async (page) => {
  const article = page.locator("article", { hasText: "Evacuate zone 3" });
  await localNode.publishMessage("Evacuate zone 3");
  await thirdNode.suspendProcess(async () => {
    await getButton(article, "Receipts").click();
    const group = article.locator("details", { hasText: `No answer from 1 of ${nodes.length} members` });
    await group.waitFor();
    assert.deepEqual(await group.locator("li").allInnerTexts(), [thirdNode.name]);
    await checkLayout(page, "receipts");
  });
  for (const node of nodes) await waitUntil(async () => (await node.findDeliveries("Evacuate zone 3")).length > 0);
  await getButton(article, "Receipts").click();
  await article.locator("summary", { hasText: `Delivered at ${nodes.length} of ${nodes.length} members` }).waitFor();
});
