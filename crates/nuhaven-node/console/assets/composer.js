// The publish form.

/** @import { Receipt } from "./types.js" */

import { ApiError, sendRequest } from "./api.js";
import { abbreviateId, createButton, formatSize, getElement, setText } from "./dom.js";

const MAX_PAYLOAD_SIZE = 65536;
/** Time after which the node answers that the message is pending. */
const SAVE_TIMEOUT_MS = 5000;
const RESPONSE_TIMEOUT_MS = 20000;

const form = getElement("composer", HTMLFormElement);
const fields = getElement("composer-fields", HTMLFieldSetElement);
const textInput = getElement("text", HTMLTextAreaElement);
const fileInput = getElement("file", HTMLInputElement);
/** @type {Map<string, string>} Sender names by cited message id. */
const links = new Map();
/** Changes with the draft, so that submitting the same draft again after an error publishes it once. */
let idempotencyKey = "";

export function initializeComposer() {
  textInput.oninput = fileInput.onchange = updateDraft;
  getElement("choose-file", HTMLButtonElement).onclick = () => {
    if (!fileInput.value) return fileInput.click();
    fileInput.value = "";
    updateDraft();
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    publishDraft();
  };
  updateDraft();
}

/**
 * @param {string} id
 * @param {string} sender
 */
export function addLink(id, sender) {
  if (fields.disabled) return;
  links.set(id, sender);
  updateDraft();
  textInput.scrollIntoView();
  textInput.focus();
}

function getPayload() {
  return fileInput.files?.[0] ?? new Blob([textInput.value], { type: "text/plain" });
}

function updateDraft() {
  idempotencyKey = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const file = fileInput.files?.[0];
  const { size } = getPayload();
  textInput.disabled = file !== undefined;
  setText("choose-file", file ? `Remove ${file.name}` : "Choose a file");
  if (size > MAX_PAYLOAD_SIZE)
    setText("payload-size", `${size} bytes exceed the limit of ${MAX_PAYLOAD_SIZE}`, "error fill");
  else setText("payload-size", size > 0 ? formatSize(size) : "", "muted fill");
  getElement("publish", HTMLButtonElement).disabled = size === 0 || size > MAX_PAYLOAD_SIZE;
  const buttons = [...links].map(([id, sender]) =>
    createButton(`× Reply to ${sender} ${abbreviateId(id)}`, () => {
      links.delete(id);
      updateDraft();
    }),
  );
  getElement("links", HTMLElement).replaceChildren(...buttons);
  setText("publish-result", "");
}

async function publishDraft() {
  const body = getPayload();
  const query = new URLSearchParams({ timeout_ms: String(SAVE_TIMEOUT_MS) });
  for (const id of links.keys()) query.append("link", id);
  const headers = { "Content-Type": body.type || "application/octet-stream", "Idempotency-Key": idempotencyKey };
  fields.disabled = true;
  setText("publish-result", "Publishing…", "muted");
  try {
    const signal = AbortSignal.timeout(RESPONSE_TIMEOUT_MS);
    /** @type {Receipt} */
    const receipt = await (await sendRequest(`v1/messages?${query}`, { method: "POST", headers, body, signal })).json();
    form.reset();
    links.clear();
    updateDraft();
    const id = abbreviateId(receipt.id);
    if (receipt.state === "saved") setText("publish-result", `Saved as ${id}.`, "success");
    else
      setText("publish-result", `Pending as ${id}: stored on this node, and sent when the network allows.`, "warning");
  } catch (error) {
    const text =
      error instanceof ApiError
        ? `Not published: ${error.message}`
        : "The node did not respond. Publish the unchanged draft again; it will not be duplicated.";
    setText("publish-result", text, "error");
  } finally {
    fields.disabled = false;
  }
}
