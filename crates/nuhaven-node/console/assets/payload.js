// Display and download of a payload, which is untrusted.

/** @import { Content } from "./types.js" */

import { expandContent } from "./compression.js";
import { decodeBytes, decodeText, getFileExtension, getFileName, getMediaType, isImage } from "./content.js";
import { createButton, createElement, getElement } from "./dom.js";
import { abbreviateId, formatSize } from "./format.js";

const PREVIEW_LENGTH = 600;
const EXCERPT_LENGTH = 200;
const MAX_PREVIEW_LINE_COUNT = 8;

/** @param {Content} content */
export function renderPayload(content) {
  // The buttons expand the payload again, so that a row retains only its preview.
  const loadContent = () => expandContent(content);
  return renderExpanded(content, (expanded) => renderPreview(expanded, loadContent));
}

/**
 * Returns the result of `render`, or for a compressed payload a placeholder that expands it on becoming visible.
 * @param {Content} content
 * @param {(expanded: Content) => HTMLElement} render
 */
export function renderExpanded(content, render) {
  if (!content.payload_encoding) return render(content);
  const placeholder = createElement("p", { className: "muted" }, describeFile(content));
  const observer = new IntersectionObserver((entries) => {
    if (!entries.some((entry) => entry.isIntersecting)) return;
    observer.disconnect();
    expandContent(content).then(
      (expanded) => placeholder.replaceWith(render(expanded)),
      (error) => placeholder.append(`. This browser cannot expand it: ${error.message}`),
    );
  });
  observer.observe(placeholder);
  return placeholder;
}

/**
 * @param {Content} content
 * @param {() => Promise<Content>} loadContent
 */
function renderPreview(content, loadContent) {
  const text = isImage(content) ? undefined : decodeText(content);
  if (text === undefined) {
    // An image is decoded only on request, because 64 KiB can expand to gigabytes of pixels.
    const actions = isImage(content) ? [createButton("Show the image", () => loadContent().then(showImage))] : [];
    return createElement("div", { className: "row" }, describeFile(content), ...actions);
  }
  const renderText = (text = "") => createElement("p", { className: "payload", dir: "auto" }, text);
  const preview = truncateText(text, PREVIEW_LENGTH);
  const container = createElement("div", {}, renderText(preview));
  const showText = async () => container.replaceChildren(renderText(decodeText(await loadContent())));
  if (preview !== text) container.append(createButton("Show the full text", showText));
  return container;
}

/** @param {Content} content */
export function createExcerpt(content) {
  if (content.subject && /^(cap|geojson)$/.test(getFileExtension(content))) {
    return `${describeFormat(content)} about ${content.subject}`;
  }
  const text = isImage(content) ? undefined : decodeText(content);
  return text === undefined ? describeFile(content) : truncateText(text.trim(), EXCERPT_LENGTH);
}

/**
 * A payload that cannot be expanded is saved as its sender signed it.
 * @param {Content & { id: string }} message
 */
export async function downloadPayload(message) {
  const content = await expandContent(message).catch(() => message);
  const name = getFileName(content, abbreviateId(message.id));
  downloadFile(content.payload_encoding ? `${name}.gz` : name, decodeBytes(content));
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
  return `${describeFormat(content)}, ${formatSize(content.size)}${content.payload_encoding ? " compressed" : ""}`;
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
