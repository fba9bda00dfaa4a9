// Third-party SSE clients against a node that is killed and restarted.

import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { test } from "node:test";
import { EventSource } from "eventsource";
import { startTestnet, waitUntil } from "./testnet.js";

/** @type {{ EventSource: new (url: string, options: object) => EventSource }} */
const launchDarkly = createRequire(import.meta.url)("launchdarkly-eventsource");

/** @type {Record<string, (url: string, headers: Record<string, string>) => EventSource>} */
const CLIENTS = {
  eventsource: (url, headers) =>
    new EventSource(url, {
      fetch: (input, options) => fetch(input, { ...options, headers: { ...options.headers, ...headers } }),
    }),
  "launchdarkly-eventsource": (url, headers) => new launchDarkly.EventSource(url, { headers }),
};

const [node, publisher] = (await startTestnet()).nodes;

for (const [name, openSource] of Object.entries(CLIENTS)) {
  test(`${name} gets each message that is saved during a reconnect once`, async (context) => {
    await node.publishMessage("before the stream");
    const source = openSource(`${node.api}/v1/deliveries?follow=true&last=0`, {
      Authorization: `Bearer ${node.token}`,
    });
    context.after(() => source.close());
    /** @type {string[]} */
    const ids = [];
    let heartbeatCount = 0;
    source.addEventListener("message", (event) => ids.push(JSON.parse(event.data).id));
    source.addEventListener("heartbeat", () => (heartbeatCount += 1));
    await waitUntil(async () => heartbeatCount > 0);

    // The client has only the id of a heartbeat at the first reconnect.
    /** @type {string[]} */
    const expectedIds = [];
    for (const round of [1, 2]) {
      await node.killProcess();
      expectedIds.push(await publisher.publishMessage(`during reconnect ${round}`));
      await node.startProcess();
      const lastId = await publisher.publishMessage(`after restart ${round}`);
      expectedIds.push(lastId);
      await waitUntil(async () => ids.includes(lastId));
    }
    assert.deepEqual(ids, expectedIds);
  });
}
