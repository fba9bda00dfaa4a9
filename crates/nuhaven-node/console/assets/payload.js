// Display and download of a payload, which is untrusted.

/** @import { Content } from "./types.js" */

import { decodeBytes, decodeText, getFileExtension, getMediaType, isImage } from "./content.js";
import { createButton, createElement, getElement } from "./dom.js";
import { abbreviateId, formatSize } from "./format.js";

const PREVIEW_LENGTH = 600;
const EXCERPT_LENGTH = 200;
const MAX_PREVIEW_LINE_COUNT = 8;

/** @param {Content} content */
export function renderPayload(content) {
  const text = isImage(content) ? undefined : decodeText(content);
  if (text === undefined) {
    // An image is decoded only on request, because 64 KiB can expand to gigabytes of pixels.
    const actions = isImage(content) ? [createButton("Show the image", () => showImage(content))] : [];
    return createElement("div", { className: "row" }, describeFile(content), ...actions);
  }
  const renderText = (/** @type {string} */ text) => createElement("p", { className: "payload", dir: "auto" }, text);
  const preview = truncateText(text, PREVIEW_LENGTH);
  const container = createElement("div", {}, renderText(preview));
  if (preview !== text) {
    container.append(createButton("Show the full text", () => container.replaceChildren(renderText(text))));
  }
  return container;
}

/** @param {Content} content */
export function createExcerpt(content) {
  const text = isImage(content) ? undefined : decodeText(content);
  return text === undefined ? describeFile(content) : truncateText(text.trim(), EXCERPT_LENGTH);
}

/** @param {Content & { id: string }} message */
export function downloadPayload(message) {
  downloadFile(`${abbreviateId(message.id)}.${getFileExtension(message)}`, decodeBytes(message));
}

/**
 * @param {string} name
 * @param {BlobPart} data
 */
export function downloadFile(name, data) {
  const href = URL.createObjectURL(new Blob([data], { type: "application/octet-stream" }));
  createElement("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}

/** @param {Content} content */
function describeFile(content) {
  return `${describeFormat(content)}, ${formatSize(content.size)}`;
}

/** @param {Content} content */
export function describeFormat(content) {
  const extension = getFileExtension(content);
  const format = extension === "bin" ? "Binary" : extension.toUpperCase();
  return `${format} ${isImage(content) ? "image" : "file"}`;
}

/**
 * @param {string} text
 * @param {number} maxLength
 */
function truncateText(text, maxLength) {
  const prefix = text.slice(0, maxLength).split("\n", MAX_PREVIEW_LINE_COUNT).join("\n");
  return prefix.length >= text.trimEnd().length && text.length <= maxLength
    ? text
    : `${prefix.replace(/\p{Cs}$/u, "")}…`;
}

/**
 * Uses a data URL: a blob URL has this page's origin, in which an SVG opened in a new tab could run script.
 * @param {Content} content
 */
function showImage(content) {
  const container = getElement("image-container", HTMLElement);
  const src = `data:${getMediaType(content)};base64,${content.payload}`;
  const onerror = () => container.replaceChildren("The image is damaged, or this browser cannot decode it.");
  container.replaceChildren(createElement("img", { src, alt: describeFile(content), onerror }));
  getElement("fit-image", HTMLInputElement).checked = false;
  getElement("image-viewer", HTMLDialogElement).showModal();
}
