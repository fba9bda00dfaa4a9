// The publish form. A draft with a file and text becomes two messages: the file, then the text, which cites it.
// Only one of them has the subject, because the text would replace the file: the text of an image, or else the file.

/** @import { Quote } from "./quote.js" */
/** @import { Attributes, Content, OutboxEntry, Receipt } from "./types.js" */

import {
  ApiError,
  describeError,
  estimateNodeTime,
  getJson,
  hasErrorCode,
  ignoreNotFound,
  sendRequest,
} from "./api.js";
import {
  appendAttributes,
  fillAttributeFields,
  formatSharedFields,
  initializeAttributeFields,
  parseAttributeFields,
} from "./attributes.js";
import { checkAcceptedFile, checkAttributes } from "./checks.js";
import { MAX_EXPANDED_SIZE, MAX_PAYLOAD_SIZE, compressIfOversized, describeOversize } from "./compression.js";
import { decodeBytes, encodeBase64, encodeText, getFileType, getMediaType } from "./content.js";
import { createButton, createElement, getElement, selectPanel, setText } from "./dom.js";
import { draft, replaceIdempotencyKey, saveDraft } from "./draft.js";
import { formatSize } from "./format.js";
import { cacheQuote, renderQuote } from "./quote.js";

/** Time after which the node answers that the message is pending. */
const SAVE_TIMEOUT_MS = 3000;
/** Includes the upload on a slow link. */
const RESPONSE_TIMEOUT_MS = 30000;
const UNKNOWN_OUTCOME_TEXT =
  "This update may already be published. Press Publish again to make sure: it will not be sent twice.";
const UNRESOLVED_RETRY_TEXT =
  "This node cannot tell whether it has published this update. Search for it. If it is missing, publish it as a new one.";

const fields = getElement("composer-fields", HTMLFieldSetElement);
const textInput = getElement("text", HTMLTextAreaElement);
const newUpdateButton = getElement("publish-as-new", HTMLButtonElement);
const fileInput = getElement("file", HTMLInputElement);

/** @param {(entry: OutboxEntry) => void} followUpdate */
export function initializeComposer(followUpdate) {
  document.body.classList.add("can-publish");
  textInput.value = draft.text;
  textInput.oninput = () => editDraft({ text: textInput.value });
  initializeAttributeFields(draft.attributes ?? {}, (attributes) => editDraft({ attributes }));
  fileInput.onchange = attachFile;
  getElement("choose-file", HTMLButtonElement).onclick = () =>
    draft.file ? editDraft({ file: undefined }) : fileInput.click();
  getElement("composer", HTMLFormElement).onsubmit = (event) => {
    event.preventDefault();
    publishDraft(followUpdate);
  };
  newUpdateButton.onclick = () => {
    replaceIdempotencyKey();
    publishDraft(followUpdate);
  };
  editDraft({});
}

/** @param {Quote} quote */
export function createReplyButton(quote) {
  const button = createButton("Reply", () => {
    editDraft({ quotes: [...draft.quotes.filter(({ id }) => id !== quote.id), quote] });
    selectPanel("write");
    textInput.focus();
  });
  button.className = "needs-publish";
  return button;
}

/** @param {Partial<typeof draft>} changes */
function editDraft(changes) {
  Object.assign(draft, changes);
  saveDraft();
  const { text, file, quotes } = draft;
  const [textSize, hasText] = [new Blob([text]).size, text.trim() !== ""];
  const sizeError =
    file && file.size > MAX_PAYLOAD_SIZE
      ? describeOversize("file", file.size)
      : textSize > MAX_EXPANDED_SIZE && describeOversize("text", textSize);
  const fileSize = file && formatSize(file.size) + (file.payload_encoding ? " compressed" : "");
  setText("choose-file", file ? `Remove ${file.name} (${fileSize})` : "Attach a file");
  if (sizeError) setText("draft-note", sizeError, "error");
  else
    setText(
      "draft-note",
      file && hasText ? "The file is published first, then your text as a reply to it." : "",
      "muted",
    );
  getElement("publish", HTMLButtonElement).disabled =
    Boolean(sizeError) || !(file || hasText || draft.attributes?.cancel);
  const rows = quotes.map((quote, index) => {
    const button = createButton("×", () => editDraft({ quotes: quotes.toSpliced(index, 1) }));
    button.ariaLabel = "Remove this quote";
    return createElement("div", { className: "row" }, renderQuote(quote), button);
  });
  getElement("links", HTMLElement).replaceChildren(...rows);
  newUpdateButton.hidden = true;
  setText("outcome-warning", draft.isOutcomeUnknown && !fields.disabled ? UNKNOWN_OUTCOME_TEXT : "");
  setText("publish-result", fields.disabled ? "Publishing…" : "", "muted");
}

async function attachFile() {
  const file = fileInput.files?.[0];
  if (!file) return;
  const { name, size } = file;
  fileInput.value = "";
  getElement("publish", HTMLButtonElement).disabled = true;
  try {
    // An oversized file stays in the draft and blocks publishing, so that the text is not sent without it.
    const payload = size > MAX_EXPANDED_SIZE ? "" : encodeBase64(new Uint8Array(await file.arrayBuffer()));
    const content = { name, file_name: name, size, payload, content_type: getFileType(file, payload) };
    editDraft({ file: await compressIfOversized(content) });
  } catch (error) {
    editDraft({ file: undefined });
    setText("publish-result", `Not attached. ${error}`, "error");
  }
}

/** @param {(entry: OutboxEntry) => void} followUpdate */
async function publishDraft(followUpdate) {
  // A quote that the user adds during the requests belongs to the next draft.
  const { file, text } = draft;
  const quotes = [...draft.quotes];
  /** @type {Receipt[]} */
  const receipts = [];
  /** @type {string[]} */
  const warnings = [];
  const publishPart = async (/** @type {Content} */ part, /** @type {Attributes} */ overrides = {}) => {
    const content = { ...part, ...parseAttributeFields(draft.attributes ?? {}), ...overrides };
    const [links, timestamp] = [quotes.map(({ id }) => id), new Date().toISOString()];
    const receipt = await publishMessage(content, links);
    const entry = { ...content, ...receipt, links, timestamp };
    receipts.push(receipt);
    warnings.push(...(receipt.warnings ?? []));
    followUpdate(entry);
    return entry;
  };
  /** @type {[text: string, className: string]} */
  let result;
  let isRetryUnresolved = false;
  const isRetry = draft.isOutcomeUnknown;
  const hadKeyboardFocus = fields.querySelector(":focus-visible") !== null;
  fields.disabled = true;
  editDraft({});
  try {
    const textContent = await compressIfOversized(encodeText(text));
    if (textContent.size > MAX_PAYLOAD_SIZE) {
      throw new ApiError({
        status: 413,
        code: "payload_too_large",
        detail: describeOversize("text", textContent.size),
      });
    }
    const [stated, hasText] = [parseAttributeFields(draft.attributes ?? {}), text.trim() !== ""];
    // An earlier attempt may have changed the state, and the retry must learn its outcome.
    if (!isRetry) warnings.push(...(await checkAttributes(stated)));
    if (file) {
      const isIllustration = hasText && getMediaType(file).startsWith("image/");
      const entry = await publishPart(file, isIllustration ? { subject: undefined, cancel: undefined } : {});
      const quote = cacheQuote(entry);
      quotes.push(quote);
      if (!isIllustration) for (const name of ["subject", "cancel"]) delete draft.attributes?.[name];
      editDraft({ file: undefined, quotes: [...draft.quotes, quote], acceptedFileId: entry.id });
    }
    if (quotes.some(({ id }) => id === draft.acceptedFileId)) {
      /** @type {OutboxEntry | undefined} */
      const accepted = await getJson(`v1/outbox/${draft.acceptedFileId}`).catch(hasText ? ignoreNotFound : () => {});
      if (accepted) {
        warnings.push(...checkAcceptedFile(accepted, stated));
        draft.attributes = { ...formatSharedFields(accepted), ...draft.attributes };
      }
      delete draft.acceptedFileId;
    }
    if (hasText || !file) await publishPart(textContent);
    draft.attributes = {};
    textInput.value = draft.text = "";
    draft.quotes = draft.quotes.filter((quote) => !quotes.includes(quote));
    result = receipts.every(({ state }) => state === "saved")
      ? ["Saved. Every member will receive it.", "success"]
      : ["Added to the outbox below, which shows its progress.", "warning"];
    if (warnings.length > 0) result = [`${result[0]} Note: ${warnings.join("; ")}.`, "warning"];
  } catch (error) {
    const prefix = receipts.length > 0 ? "The file is in the outbox, but your text is still here. " : "";
    isRetryUnresolved = isRetry && receipts.length === 0 && hasErrorCode(error, "outcome_unknown");
    result = [prefix + describeFailure(error), "error"];
  }
  fields.disabled = false;
  fillAttributeFields(draft.attributes ?? {});
  editDraft({});
  setText("publish-result", ...result);
  // The node may have forgotten the key, and then answers every further retry in the same way.
  newUpdateButton.hidden = !isRetryUnresolved;
  if (isRetryUnresolved) setText("outcome-warning", UNRESOLVED_RETRY_TEXT);
  // The form has the focus while its fields are disabled. After a tap, this would open the on-screen keyboard.
  if (hadKeyboardFocus && document.activeElement === fields.form) textInput.focus();
}

/**
 * @param {Content} content
 * @param {string[]} links
 * @returns {Promise<Receipt>}
 */
async function publishMessage(content, links) {
  const body = decodeBytes(content);
  const query = new URLSearchParams({ queue: "true", derive: "true", timeout_ms: String(SAVE_TIMEOUT_MS) });
  for (const id of links) query.append("link", id);
  appendAttributes(query, content);
  const headers = { "Content-Type": content.content_type, "Idempotency-Key": draft.idempotencyKey };
  const wasOutcomeUnknown = draft.isOutcomeUnknown;
  if (!wasOutcomeUnknown) draft.firstAttemptTime = estimateNodeTime();
  else if (draft.firstAttemptTime) query.set("first_attempt", draft.firstAttemptTime);
  draft.isOutcomeUnknown = true;
  saveDraft();
  try {
    const response = await sendRequest(`v1/messages?${query}`, { method: "POST", headers, body }, RESPONSE_TIMEOUT_MS);
    const receipt = JSON.parse(response.text);
    replaceIdempotencyKey();
    return receipt;
  } catch (error) {
    // These statuses prove that this request published nothing. They say nothing about an earlier request.
    if (error instanceof ApiError && (error.status < 500 || error.status === 503))
      draft.isOutcomeUnknown = wasOutcomeUnknown;
    if (isKeyReused(error) || hasErrorCode(error, "deleted")) replaceIdempotencyKey();
    throw error;
  }
}

/** @param {unknown} error */
function isKeyReused(error) {
  return hasErrorCode(error, "key_reused");
}

/** @param {unknown} error */
function describeFailure(error) {
  if (isKeyReused(error)) {
    return "This node has accepted the version before your edit, which is in the outbox or already sent. Press Publish again to send this one as a separate update.";
  }
  if (hasErrorCode(error, "deleted")) {
    return "Not published: this update was discarded from the outbox. Press Publish again to send it as a new update.";
  }
  return `${draft.isOutcomeUnknown ? "No confirmation" : "Not published"}: ${describeError(error)}`;
}
