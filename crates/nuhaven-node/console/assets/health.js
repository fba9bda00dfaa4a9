// The node's state, its sample and the equivocation evidence.

/** @import { Evidence, Peer, Status } from "./types.js" */
/** @typedef {{ label: string, severity: "success" | "warning" | "error", explanation?: string }} Condition */

import { describeError, getJson, sleep } from "./api.js";
import { createButton, createElement, getElement, setText } from "./dom.js";
import { abbreviateId, formatCount, formatDuration, formatSize } from "./format.js";
import { downloadFile } from "./payload.js";
import { updateTitle } from "./title.js";

const POLL_INTERVAL_MS = 1000;
/** The federation's latency requirement. */
const MAX_LAG_MS = 2000;
/** With these problems, the node refuses or fails its updates instead of sending them later. */
const KEY_PROBLEMS = ["revoked", "equivocated", "fenced"];

let reportedEvidenceCount = -1;
let renderedEvidenceCount = -1;

/** A blocked engine thread delays the evidence and the peers but not the status, so they are polled separately. */
export function runHealthMonitor() {
  return Promise.all(
    [refreshStatus, refreshEvidence, refreshPeers].map(async (refreshPanel) => {
      for (;;) {
        await refreshPanel();
        await sleep(POLL_INTERVAL_MS);
      }
    }),
  );
}

async function refreshStatus() {
  try {
    /** @type {Status} */
    const status = await getJson("v1/status");
    reportedEvidenceCount = status.evidence_count;
    renderStatus(status);
  } catch (error) {
    const explanation = `This page is out of date: ${describeError(error)}.`;
    renderCondition({ label: "Disconnected", severity: "error", explanation });
    setText("sample-summary", `Not updating: ${describeError(error)}`, "error");
    getElement("sample-meter", HTMLMeterElement).value = 0;
    renderDefinitions("node-details", []);
  }
}

async function refreshEvidence() {
  try {
    if (reportedEvidenceCount !== renderedEvidenceCount) renderEvidence((await getJson("v1/evidence")).evidence);
  } catch (error) {
    renderedEvidenceCount = -1;
    setText("evidence-summary", `Not updating: ${describeError(error)}`, "error");
  }
}

async function refreshPeers() {
  try {
    renderPeers(getElement("peer-details", HTMLDetailsElement).open ? (await getJson("v1/peers")).peers : []);
  } catch (error) {
    renderDefinitions("peers", [["Not updating", describeError(error), "error"]]);
  }
}

/**
 * @param {Status} status
 * @returns {Condition}
 */
function getCondition({ state, problems, is_throttled, lag_ms, backlog_messages, sample, storage }) {
  if (storage.error) {
    const explanation = "Nothing is received or sent. Call this node's operator.";
    return { label: "Storage failure", severity: "error", explanation };
  }
  const outboxText = problems.some(({ kind }) => KEY_PROBLEMS.includes(kind))
    ? "Yours are not sent. Call this node's operator."
    : "Yours wait in the outbox.";
  // A node that starts without a quorum stays in state `recovering`.
  if (state === "cut_off" || (state === "recovering" && sample.responsive < sample.required)) {
    return { label: "Cut off", severity: "error", explanation: `You are not receiving updates. ${outboxText}` };
  }
  if (state === "recovering") {
    return { label: "Recovering", severity: "warning", explanation: `Updates may be missing. ${outboxText}` };
  }
  // The state view names incomplete senders. A hostile one could otherwise put a fault on every member's console.
  if (problems.some(({ kind }) => kind !== "incomplete_senders")) {
    return { label: "Fault", severity: "error", explanation: "Call this node's operator." };
  }
  if (lag_ms > MAX_LAG_MS) {
    const backlog = backlog_messages > 0 ? formatCount(backlog_messages, "update") : "updates";
    const explanation = `This node has lagged for ${formatDuration(lag_ms)} and is still fetching ${backlog}. What you see may be out of date.`;
    return { label: "Behind", severity: "warning", explanation };
  }
  if (is_throttled) {
    const explanation = "This node publishes faster than the network accepts, so your updates may be delayed.";
    return { label: "Throttled", severity: "warning", explanation };
  }
  return { label: "Ready", severity: "success" };
}

/**
 * @param {Condition} condition
 * @param {Status["problems"]} problems
 */
function renderCondition({ label, severity, explanation }, problems = []) {
  const details = problems.map(({ detail }) => detail).join("; ");
  setText("state", label, `badge ${severity}`);
  Object.assign(getElement("banner", HTMLElement), { className: severity, hidden: !explanation });
  setText("banner-text", explanation ? `${label}. ${explanation}` : "");
  getElement("banner-details", HTMLElement).hidden = !details;
  setText("problems", details && `For this node's operator: ${details}`);
  updateTitle({ warning: explanation ? label : "" });
}

/** @param {Status} status */
function renderStatus(status) {
  const { size, responsive, required } = status.sample;
  renderCondition(getCondition(status), status.problems);
  setText("node-name", status.name);
  setText("storage-error", status.storage.error ?? "");
  setText(
    "sample-summary",
    `${responsive} of ${size} members respond; ${required} are required.`,
    responsive < required ? "error" : "",
  );
  const meter = { max: size, value: responsive, low: required, high: (required + size) / 2, optimum: size };
  Object.assign(getElement("sample-meter", HTMLMeterElement), meter);
  renderDefinitions("node-details", [
    ["Mode", status.mode, ["voting", "observing"].includes(status.mode) ? "" : "warning"],
    ["Throttled", status.is_throttled ? "yes" : "no"],
    ["Lag", `${status.lag_ms} ms`],
    ["Messages behind", String(status.backlog_messages)],
    ["Messages in outbox", String(status.buffers.outbox_messages)],
    ["Cache", formatSize(status.buffers.cache_bytes)],
    ["Log", formatSize(status.storage.disk_bytes)],
    ["Members", String(status.member_count)],
    ["Roster version", String(status.roster_version)],
    ["Software version", status.version],
  ]);
}

/** @param {Peer[]} peers */
function renderPeers(peers) {
  const sample = peers
    .filter((peer) => peer.in_sample)
    .sort((left, right) => Number(left.responsive) - Number(right.responsive));
  const observers = peers.filter((peer) => peer.role === "observer");
  renderDefinitions(
    "peers",
    [...sample, ...observers].map(({ name, role, responsive, idle_ms, round_trip_ms }) => {
      if (role === "observer") return [name, `observer, last heard ${Math.round((idle_ms ?? 0) / 1000)} s ago`];
      if (!responsive) return [name, "unresponsive", "error"];
      return [name, round_trip_ms === null ? "responsive" : `${round_trip_ms} ms`];
    }),
  );
}

/** @param {Evidence[]} evidence */
function renderEvidence(evidence) {
  renderedEvidenceCount = evidence.length;
  if (evidence.length === 0)
    setText("evidence-summary", "No member is known to have signed conflicting messages.", "muted");
  else
    setText(
      "evidence-summary",
      "These members signed conflicting messages, so their keys may be stolen. Confirm their updates another way, and send the evidence to the roster authorities.",
      "error",
    );
  setText("node-count", evidence.length > 0 ? "!" : "");
  const items = evidence.map((proof) =>
    createElement(
      "details",
      {},
      createElement("summary", {}, createElement("bdi", {}, proof.sender)),
      createElement("p", { className: "muted" }, `Two messages with seq ${proof.seq}:`),
      ...[proof.first, proof.second].map(({ id }) =>
        createElement("p", { className: "muted" }, createElement("code", {}, id)),
      ),
      createButton("Download the evidence", () =>
        downloadFile(`evidence-${abbreviateId(proof.first.id)}.json`, JSON.stringify({ evidence: [proof] })),
      ),
    ),
  );
  getElement("evidence", HTMLElement).replaceChildren(...items);
}

/**
 * @param {string} id
 * @param {[term: string, value: string, className?: string][]} rows
 */
function renderDefinitions(id, rows) {
  const elements = rows.flatMap(([term, value, className = ""]) => [
    createElement("dt", {}, createElement("bdi", {}, term)),
    createElement("dd", { className }, value),
  ]);
  getElement(id, HTMLDListElement).replaceChildren(...elements);
}
