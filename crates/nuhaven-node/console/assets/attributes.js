// The signed attributes of an update: their display, which is untrusted, and their fields in the publish form.

/** @import { Attributes, Content } from "./types.js" */

import { ApiError } from "./api.js";
import { createBadge, createElement, getElement } from "./dom.js";
import { formatTime } from "./format.js";

const PARAMETERS = /** @type {const} */ ([
  "subject",
  "cancel",
  "expires",
  "priority",
  "bbox",
  "file_name",
  "payload_encoding",
]);

const details = getElement("attributes", HTMLDetailsElement);
const inputs = /** @type {NodeListOf<HTMLInputElement>} */ (details.querySelectorAll("[name]"));

/**
 * Returns a row, or nothing for an update without attributes.
 * @param {Attributes} attributes
 */
export function renderAttributes({ subject, cancel, expires, priority, bbox, file_name }) {
  const createNote = (/** @type {string[]} */ ...[label, text = ""]) =>
    createElement("span", { className: "muted" }, `${label} `, createElement("bdi", {}, text));
  const children = [
    priority === "urgent" && createBadge("Urgent", "error"),
    priority === "important" && createBadge("Important", "warning"),
    cancel && createBadge("Cancelled", "warning"),
    subject &&
      createElement(
        "a",
        { className: "chip", href: `#${new URLSearchParams({ subject })}`, title: "Show only this subject" },
        createElement("bdi", {}, subject),
      ),
    expires && createNote("Valid until", formatTime(expires)),
    bbox && createNote("Area", bbox.map((degrees) => Number(degrees.toFixed(4))).join(", ")),
    file_name && createNote("File", file_name),
  ].flatMap((child) => child || []);
  return children.length > 0 ? [createElement("div", { className: "row" }, ...children)] : [];
}

/**
 * @param {Record<string, string>} values The nonempty fields, by name.
 * @param {(values: Record<string, string>) => void} handleEdit
 */
export function initializeAttributeFields(values, handleEdit) {
  fillAttributeFields(values);
  details.open = Object.keys(values).length > 0;
  details.oninput = () => {
    const enteredInputs = [...inputs].filter(({ type, checked, value }) =>
      type === "checkbox" ? checked : value.trim(),
    );
    handleEdit(Object.fromEntries(enteredInputs.map(({ name, value }) => [name, value])));
  };
  // A browser cannot point out an incomplete time while it is hidden.
  details.addEventListener("invalid", () => (details.open = true), { capture: true });
}

/** @param {Record<string, string>} values */
export function fillAttributeFields(values) {
  for (const input of inputs) {
    if (input.type === "checkbox") input.checked = input.name in values;
    else input.value = values[input.name] ?? "";
  }
}

/**
 * Returns the attributes that the fields state. The node validates their values.
 * @param {Record<string, string>} values
 * @returns {Attributes}
 */
export function parseAttributeFields({ subject, cancel, expires, priority, bbox }) {
  const degrees = bbox?.split(",").map((text) => (text.trim() ? Number(text) : NaN));
  if (degrees && (degrees.length !== 4 || !degrees.every(Number.isFinite))) {
    const detail = `the area "${bbox}" is not four numbers in degrees: west,south,east,north`;
    throw new ApiError({ status: 400, code: "invalid_parameter", detail });
  }
  return {
    subject: subject?.trim(),
    cancel: cancel ? true : undefined,
    expires: expires && new Date(expires).toISOString(),
    priority,
    bbox: degrees,
  };
}

/**
 * Returns the fields with which a text passes the same filters as its file.
 * @param {Attributes} file
 * @returns {Record<string, string>}
 */
export function formatSharedFields({ priority, bbox }) {
  return { ...(priority && { priority }), ...(bbox && { bbox: String(bbox) }) };
}

/**
 * @param {URLSearchParams} query
 * @param {Content} content
 */
export function appendAttributes(query, content) {
  for (const name of PARAMETERS) if (content[name] !== undefined) query.append(name, String(content[name]));
}
