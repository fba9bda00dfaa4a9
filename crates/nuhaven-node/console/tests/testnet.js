// Real node processes for the browser tests, connected through a UDP relay that can drop datagrams.

/** @import { ChildProcess } from "node:child_process" */
/** @import { EventEmitter } from "node:events" */
/** @import { Delivery } from "../assets/types.js" */

import { execFile, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { basename, dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

/** Limits every wait for a condition. No test depends on a shorter time. */
export const TIMEOUT_MS = Number(process.env.TEST_TIMEOUT_MS ?? 60000);
const TARGET_DIRECTORY = process.env.CARGO_TARGET_DIR ?? join(import.meta.dirname, "../../../../target");
const BINARY = process.env.NUHAVEN_BINARY ?? join(TARGET_DIRECTORY, "debug/nuhaven");
const LOOPBACK = "127.0.0.1";
const PORT_BLOCK_SIZE = 20;

const runCommand = promisify(execFile);
const temporaryDirectory = mkdtempSync(join(tmpdir(), "nuhaven-console-"));
/** @type {ChildProcess[]} */
const children = [];
process.on("exit", () => {
  for (const child of children) child.kill("SIGKILL");
  rmSync(temporaryDirectory, { recursive: true, maxRetries: 5 });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

export class NodeProcess {
  /** @type {ChildProcess | undefined} */
  #child;
  #hasFailedWrites = false;

  /** @param {string} directory */
  constructor(directory) {
    this.directory = directory;
    this.name = basename(directory);
    this.configFile = join(directory, "nuhaven.toml");
    this.api = `http://${/^\[api\].*?^listen = "(.*?)"/ms.exec(readFileSync(this.configFile, "utf8"))?.[1]}`;
    this.token = this.readToken("publish");
  }

  /** @param {"read" | "publish"} scope */
  readToken(scope) {
    return readFileSync(join(this.directory, `${scope}.token`), "utf8").trim();
  }

  /** Starts a process unless an intact one is running. */
  async startProcess(expectedState = "ready") {
    if (this.#hasFailedWrites) await this.killProcess();
    // With SIGXFSZ ignored, `failWrites` causes write errors instead of terminating the process.
    const script = `trap '' XFSZ; exec "$0" run --config "$1"`;
    if (!this.#child) {
      this.#child = spawn("sh", ["-c", script, BINARY, this.configFile], { stdio: "ignore" });
      this.#child.unref();
      children.push(this.#child);
    }
    await waitUntil(async () => (await this.fetchJson("/v1/status").catch(() => ({}))).state === expectedState);
  }

  async killProcess() {
    if (!this.#child) return;
    this.#child.ref();
    this.#child.kill("SIGKILL");
    await once(this.#child, "exit");
    this.#child = undefined;
    this.#hasFailedWrites = false;
  }

  async failWrites() {
    this.#hasFailedWrites = true;
    await runCommand("prlimit", [`--pid=${this.#child?.pid}`, "--fsize=0"]);
  }

  /**
   * Runs `runScenario` while the process blocks in each of these system calls.
   * @param {string} names Separated by commas.
   * @param {() => Promise<void>} runScenario
   */
  async blockSystemCalls(names, runScenario) {
    const options = ["-f", "-e", `trace=${names}`, "-e", `inject=${names}:delay_enter=3600s`];
    const tracer = spawn("strace", [...options, "-p", String(this.#child?.pid)], { stdio: "ignore" });
    children.push(tracer);
    const exit = once(tracer, "exit");
    await runScenario().finally(() => tracer.kill("SIGKILL"));
    await exit;
  }

  /**
   * Runs `runScenario` while the process is stopped.
   * @param {() => Promise<void>} runScenario
   */
  async suspendProcess(runScenario) {
    this.#child?.kill("SIGSTOP");
    await runScenario().finally(() => this.#child?.kill("SIGCONT"));
  }

  /**
   * Applies a roster that revokes the member of `node`.
   * @param {NodeProcess} node
   */
  async revokeMember({ name }) {
    const [rosterFile, keyFile] = [
      join(temporaryDirectory, "revoked.bin"),
      join(this.directory, "../testnet-authority.key"),
    ];
    copyFileSync(join(this.directory, "../roster.bin"), rosterFile);
    await runCommand(BINARY, ["roster", "revoke", rosterFile, `--name=${name}`]);
    await runCommand(BINARY, ["roster", "sign", rosterFile, `--key=${keyFile}`]);
    await runCommand(BINARY, ["roster", "apply", rosterFile, `--config=${this.configFile}`]);
  }

  deleteData() {
    rmSync(join(this.directory, "data"), { recursive: true });
  }

  /**
   * Retries after a 429, with which a node on a loaded machine refuses a publish.
   * @param {string} path
   * @param {RequestInit} [options]
   * @returns {Promise<string>}
   */
  async fetchText(path, options, deadline = Date.now() + TIMEOUT_MS) {
    const headers = { Authorization: `Bearer ${this.token}`, ...options?.headers };
    const response = await fetch(this.api + path, { ...options, headers });
    if (response.status === 429 && Date.now() < deadline) {
      await sleep((await response.json()).retry_after_ms);
      return this.fetchText(path, options, deadline);
    }
    if (!response.ok) throw new Error(await response.text());
    return response.text();
  }

  /** @param {string} path */
  async fetchJson(path) {
    return JSON.parse(await this.fetchText(path));
  }

  /**
   * Returns the message id.
   * @param {BodyInit} body
   * @param {{ contentType?: string, links?: string[], timeoutMs?: number }} options
   * @returns {Promise<string>}
   */
  async publishMessage(body, { contentType = "text/plain", links = [], timeoutMs = TIMEOUT_MS } = {}) {
    const query = new URLSearchParams([["timeout_ms", String(timeoutMs)], ...links.map((id) => ["link", id])]);
    const options = { method: "POST", body, headers: { "Content-Type": contentType } };
    return JSON.parse(await this.fetchText(`/v1/messages?${query}`, options)).id;
  }

  /**
   * Returns the id of a saved update.
   * @param {string} query Its attributes.
   * @param {BodyInit} body
   * @returns {Promise<string>}
   */
  async publishUpdate(query, body, contentType = "text/plain") {
    const options = { method: "POST", body, headers: { "Content-Type": contentType } };
    return JSON.parse(await this.fetchText(`/v1/messages?timeout_ms=${TIMEOUT_MS}&derive=true&${query}`, options)).id;
  }

  /**
   * Returns the ids of `count` saved messages.
   * @param {number} count
   * @param {{ messagesPerSecond?: number, links?: string[] }} options
   */
  async publishMessages(count, { messagesPerSecond = 500, links } = {}) {
    const ids = [];
    // Each batch is saved before the next, so that a slow machine does not fill the outbox.
    while (ids.length < count) {
      const publishAtOffset = async (/** @type {unknown} */ _, /** @type {number} */ index) => {
        await sleep((1000 * index) / messagesPerSecond);
        return this.publishMessage(`River gauge ${ids.length + index} reads normal.`, { links });
      };
      ids.push(...(await Promise.all(Array.from({ length: Math.min(count - ids.length, 400) }, publishAtOffset))));
    }
    return ids;
  }

  /**
   * Returns the deliveries whose payload is `text`.
   * @param {string} text
   * @returns {Promise<Delivery[]>}
   */
  async findDeliveries(text) {
    const lines = (await this.fetchText("/v1/deliveries")).split("\n").filter(Boolean);
    return lines
      .map((line) => JSON.parse(line))
      .filter(({ payload }) => payload === Buffer.from(text).toString("base64"));
  }
}

/** Starts four nodes, of which three are a quorum. */
export async function startTestnet() {
  const [directory, basePort] = [join(temporaryDirectory, "testnet"), await reservePortBlock()];
  await runCommand(BINARY, ["testnet", "--init-only", "--nodes=4", `--dir=${directory}`, `--base-port=${basePort}`]);
  const loadNode = (/** @type {number} */ index) => new NodeProcess(join(directory, `node-000${index}`));
  const nodes = /** @type {const} */ ([loadNode(0), loadNode(1), loadNode(2), loadNode(3)]);
  /** @type {Map<NodeProcess, number>} Larger datagrams to and from the node are dropped. */
  const maxDatagramSizes = new Map();
  // The relay binds each node's roster port, and the node binds another one.
  const links = nodes.map((node, index) => {
    const [rosterPort, nodePort] = [basePort + 2 * index, basePort + 10 + index];
    writeFileSync(node.configFile, readFileSync(node.configFile, "utf8").replace(`:${rosterPort}"`, `:${nodePort}"`));
    return {
      node,
      nodePort,
      socket: createSocket({ type: "udp4", recvBufferSize: 1 << 22 })
        .bind(rosterPort, LOOPBACK)
        .unref(),
    };
  });
  for (const target of links) {
    target.socket.on("message", (datagram, { port }) => {
      const source = links.find(({ nodePort }) => nodePort === port);
      if (source && [source, target].every(({ node }) => datagram.length <= (maxDatagramSizes.get(node) ?? Infinity))) {
        source.socket.send(datagram, target.nodePort, LOOPBACK);
      }
    });
  }
  const repairTestnet = async () => {
    maxDatagramSizes.clear();
    await Promise.all(nodes.map((node) => node.startProcess()));
  };
  await repairTestnet();
  return { nodes, maxDatagramSizes, repairTestnet };
}

/** Lets node-0004 equivocate in a harness run, restarts the honest nodes from their logs, and returns one of them. */
export async function startNodeWithEvidence() {
  const [parent, traceFile] = [join(temporaryDirectory, "harness"), join(temporaryDirectory, "trace.jsonl")];
  const events = [
    { at_ms: 0, op: "byzantine", nodes: [4], behavior: "equivocate-even" },
    { at_ms: 3000, op: "publish", key: "last", node: 0, size: 100 },
  ];
  writeFileSync(traceFile, events.map((event) => JSON.stringify(event)).join("\n"));
  const options = [
    "--nodes=5",
    `--trace=${traceFile}`,
    "--keep",
    `--dir=${parent}`,
    `--base-port=${(await reservePortBlock()) + 1}`,
  ];
  await runCommand(join(dirname(BINARY), "nuhaven-harness"), ["run", ...options]);
  const loadNode = (/** @type {number} */ index) =>
    new NodeProcess(join(parent, ...readdirSync(parent), `node-000${index}`));
  const node = loadNode(0);
  await Promise.all([node, ...[1, 2, 3].map(loadNode)].map((node) => node.startProcess()));
  return node;
}

/** @param {() => Promise<boolean>} checkCondition */
export async function waitUntil(checkCondition) {
  const deadline = Date.now() + TIMEOUT_MS;
  while (!(await checkCondition())) {
    if (Date.now() > deadline) throw new Error(`the condition is false after ${TIMEOUT_MS} ms: ${checkCondition}`);
    await sleep(50);
  }
}

/** As in the Rust tests, a TCP listener on its first port reserves a block. */
async function reservePortBlock() {
  for (let basePort = 10000; basePort < 30000; basePort += PORT_BLOCK_SIZE) {
    const reservation = createServer().listen(basePort, LOOPBACK).unref();
    if ((await isListening(reservation)) && (await arePortsFree(basePort))) return basePort;
    reservation.close();
  }
  throw new Error("no free port block");
}

/**
 * An unreserved block may hold ports of another program, or of killed nodes that have not exited yet.
 * @param {number} basePort
 */
async function arePortsFree(basePort) {
  for (let port = basePort; port < basePort + PORT_BLOCK_SIZE; port++) {
    const listeners = port === basePort ? [] : [createServer().listen(port, LOOPBACK)];
    const sockets = [createSocket("udp4").bind(port, LOOPBACK), ...listeners];
    const results = await Promise.all(sockets.map(isListening));
    await Promise.all(sockets.map((socket) => once(socket.close(), "close")));
    if (results.includes(false)) return false;
  }
  return true;
}

/** @param {EventEmitter} socket */
async function isListening(socket) {
  return Boolean(await once(socket, "listening").catch(() => false));
}

/** @param {number} outputLength */
export function createIncompressibleBytes(outputLength) {
  return createHash("shake128", { outputLength }).digest();
}
