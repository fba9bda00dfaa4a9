// Which members have delivered a message. Their names are untrusted.

import { describeError, getJson } from "./api.js";
import { createButton, createElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @type {["missing" | "unreachable" | "delivered", string][]} */
const GROUPS = [
  ["missing", "Missing at"],
  ["unreachable", "No answer from"],
  ["delivered", "Delivered at"],
];

/**
 * Returns a button that asks all members, and shows their answers after its parent.
 * @param {string} id
 */
export function createReceiptsButton(id) {
  const output = createElement("div", { className: "receipts", role: "status" });
  const button = createButton("Receipts", async () => {
    if (output.ariaBusy === "true") return;
    button.parentElement?.after(output);
    output.replaceChildren(createElement("p", { className: "muted" }, "Asking every member…"));
    output.ariaBusy = "true";
    try {
      output.replaceChildren(...renderReceipts(await getJson(`v1/messages/${encodeURIComponent(id)}/receipts`)));
    } catch (error) {
      output.replaceChildren(createElement("p", { className: "error" }, `No receipts: ${describeError(error)}`));
    }
    output.ariaBusy = "false";
  });
  return button;
}

/** @param {Record<"missing" | "unreachable" | "delivered", string[]>} receipts */
function renderReceipts(receipts) {
  const memberCount = GROUPS.reduce((sum, [state]) => sum + receipts[state].length, 0);
  const groups = GROUPS.filter(([state]) => receipts[state].length > 0).map(([state, label]) =>
    createElement(
      "details",
      { open: state !== "delivered" },
      createElement("summary", {}, `${label} ${receipts[state].length} of ${memberCount} members`),
      createElement(
        "ul",
        { tabIndex: 0 },
        ...receipts[state].map((name) => createElement("li", {}, createElement("bdi", {}, name))),
      ),
    ),
  );
  const time = formatTime(new Date().toISOString());
  return [...groups, createElement("p", { className: "muted" }, `The nodes' own statements as of ${time}.`)];
}
