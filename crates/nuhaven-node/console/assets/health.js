// The node's state, its sample and the equivocation evidence.

/** @import { Evidence, Peer, Status } from "./types.js" */
/** @typedef {{ label: string, severity: "success" | "warning" | "error", explanation?: string }} Condition */

import { ApiError, getJson, sleep } from "./api.js";
import { createElement, formatSize, getElement, setText } from "./dom.js";

const POLL_INTERVAL_MS = 1000;
/** The federation's latency requirement. */
const MAX_LAG_MS = 2000;

let renderedEvidenceCount = -1;

export async function runHealthMonitor() {
  for (;;) {
    try {
      /** @type {Status} */
      const status = await getJson("v1/status");
      renderStatus(status);
      if (status.evidence_count !== renderedEvidenceCount) renderEvidence((await getJson("v1/evidence")).evidence);
      if (getElement("peer-details", HTMLDetailsElement).open) renderPeers((await getJson("v1/peers")).peers);
    } catch (error) {
      const cause = error instanceof ApiError ? error.message : "The node does not respond";
      renderCondition({ label: "Disconnected", severity: "error", explanation: `${cause}. This page is out of date.` });
    }
    await sleep(POLL_INTERVAL_MS);
  }
}

/**
 * @param {Status} status
 * @returns {Condition}
 */
function getCondition({ state, lag_ms, backlog_messages, storage }) {
  const lag = `${Math.round(lag_ms / 1000)} s`;
  if (storage.error) {
    return {
      label: "Storage failure",
      severity: "error",
      explanation: `Nothing is delivered or published. ${storage.error}`,
    };
  }
  if (state === "cut_off") {
    const explanation = "This node cannot reach enough members. You are not receiving updates, and yours are not sent.";
    return { label: "Cut off", severity: "error", explanation };
  }
  if (state === "recovering") {
    const explanation = "The feed may be incomplete, and publishing is refused until this node has caught up.";
    return { label: "Recovering", severity: "warning", explanation };
  }
  if (lag_ms > MAX_LAG_MS) {
    const explanation = `This node has lagged for ${lag} and lacks ${backlog_messages} messages.`;
    return { label: "Behind", severity: "warning", explanation };
  }
  return { label: "Ready", severity: "success" };
}

/** @param {Condition} condition */
function renderCondition({ label, severity, explanation }) {
  setText("state", label, `badge ${severity}`);
  setText("banner", explanation ? `${label}. ${explanation}` : "", severity);
  document.title = explanation ? `${label.toUpperCase()} · Nuhaven` : "Nuhaven";
}

/** @param {Status} status */
function renderStatus(status) {
  const { size, responsive, required } = status.sample;
  renderCondition(getCondition(status));
  setText("node-name", status.name);
  setText(
    "sample-summary",
    `${responsive} of ${size} respond; ${required} are required.`,
    responsive < required ? "error" : "",
  );
  const meter = { max: size, value: responsive, low: required, high: (required + size) / 2, optimum: size };
  Object.assign(getElement("sample-meter", HTMLMeterElement), meter);
  renderDefinitions("node-details", [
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
  renderDefinitions(
    "peers",
    sample.map(({ name, responsive, round_trip_ms }) =>
      responsive
        ? [name, round_trip_ms === null ? "responsive" : `${round_trip_ms} ms`]
        : [name, "unresponsive", "error"],
    ),
  );
}

/** @param {Evidence[]} evidence */
function renderEvidence(evidence) {
  renderedEvidenceCount = evidence.length;
  if (evidence.length === 0)
    setText("evidence-summary", "No member is known to have signed conflicting messages.", "muted");
  else setText("evidence-summary", "These members signed conflicting messages. Tell the roster authorities.", "error");
  const items = evidence.map(({ sender, seq, first, second }) =>
    createElement(
      "details",
      {},
      createElement("summary", {}, createElement("bdi", {}, sender)),
      createElement("p", { className: "muted" }, `Two messages with seq ${seq}:`),
      ...[first, second].map(({ id }) => createElement("p", {}, createElement("code", {}, id))),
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
