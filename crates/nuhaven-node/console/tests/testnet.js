// A real testnet for the browser tests.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";

/** @typedef {{ name: string, api: string, token: string, pid: number }} TestnetNode */

const TARGET_DIRECTORY = process.env.CARGO_TARGET_DIR ?? join(import.meta.dirname, "../../../../target");
const BINARY = process.env.NUHAVEN_BINARY ?? join(TARGET_DIRECTORY, "debug/nuhaven");

export async function startTestnet() {
  const directory = await mkdtemp(join(tmpdir(), "nuhaven-console-"));
  const options = ["--json", "--dir", directory, "--base-port", String(await reservePortBlock())];
  const child = spawn(BINARY, ["testnet", ...options], { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(child, "exit");
  process.on("exit", () => child.kill());
  const stopTestnet = async () => {
    child.kill();
    await exit;
    await rm(directory, { recursive: true });
  };
  for await (const line of createInterface(child.stdout)) {
    /** @type {[TestnetNode, TestnetNode, ...TestnetNode[]]} */
    const nodes = JSON.parse(line).nodes;
    return { nodes, stopTestnet };
  }
  throw new Error("the testnet exited before it was ready");
}

/**
 * @param {TestnetNode} node
 * @param {string} path
 * @param {RequestInit} [options]
 */
export async function fetchJson(node, path, options) {
  const headers = { Authorization: `Bearer ${node.token}`, ...options?.headers };
  const response = await fetch(node.api + path, { ...options, headers });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** As in the Rust tests, a TCP listener on its first port reserves a block of 20 ports. */
async function reservePortBlock() {
  for (let port = 10000; port < 30000; port += 20) {
    const server = createServer().listen(port, "127.0.0.1").unref();
    if (await once(server, "listening").catch(() => false)) return port;
  }
  throw new Error("no free port block");
}
