// Rendering of one delivery. Every field is untrusted.

/** @import { Delivery } from "./types.js" */

import { addLink } from "./composer.js";
import { abbreviateId, createButton, createElement, formatSize } from "./dom.js";

/** Raster formats only: a blob URL has this page's origin, and SVG can contain script. */
const IMAGE_TYPES = ["image/png", "image/jpeg", "image/gif", "image/webp"];
const PREVIEW_LENGTH = 600;

/** @param {Delivery} delivery */
export function renderMessage(delivery) {
  const bytes = decodeBase64(delivery.payload);
  const time = createElement(
    "time",
    { className: "muted", dateTime: delivery.delivered_at, title: `Sender's clock: ${delivery.timestamp}` },
    new Date(delivery.delivered_at).toLocaleString(),
  );
  const badges = [
    delivery.late && "late",
    delivery.duplicate_of && `duplicate of ${abbreviateId(delivery.duplicate_of)}`,
    delivery.unverified_links && "has unverified links",
  ].flatMap((label) => (label ? [createElement("span", { className: "badge warning" }, label)] : []));
  const sender = createElement("bdi", { className: "sender" }, delivery.sender);
  const citations = delivery.links.length > 0 ? [`Cites ${delivery.links.map(abbreviateId).join(", ")}`] : [];
  const metadata = createElement(
    "span",
    { className: "muted fill" },
    createElement("code", { title: delivery.id }, abbreviateId(delivery.id)),
    ` · ${formatSize(delivery.size)} · `,
    createElement("bdi", {}, delivery.content_type),
  );
  const actions = createElement(
    "span",
    { className: "row" },
    createButton("Download", () => downloadPayload(delivery.id, bytes)),
    createButton("Reply", () => addLink(delivery.id, delivery.sender)),
  );
  return createElement(
    "article",
    {},
    createElement("div", { className: "row" }, sender, time, ...badges),
    createElement("p", { className: "muted" }, ...citations),
    renderPayload(bytes, delivery.content_type),
    createElement("div", { className: "row" }, metadata, actions),
  );
}

/**
 * Images are decoded only on request, because 64 KiB can expand to gigabytes of pixels.
 * @param {Uint8Array<ArrayBuffer>} bytes
 * @param {string} contentType
 */
function renderPayload(bytes, contentType) {
  const container = createElement("div", {});
  const renderText = (/** @type {string} */ text) => createElement("p", { className: "payload", dir: "auto" }, text);
  const text = decodeText(bytes);
  if (text !== undefined) {
    container.append(renderText(text.slice(0, PREVIEW_LENGTH)));
    if (text.length > PREVIEW_LENGTH) {
      container.append(createButton("Show the full text", () => container.replaceChildren(renderText(text))));
    }
  } else if (IMAGE_TYPES.includes(contentType)) {
    const showImage = () => {
      const src = URL.createObjectURL(new Blob([bytes], { type: contentType }));
      const revokeUrl = () => URL.revokeObjectURL(src);
      container.replaceChildren(
        createElement("img", { src, alt: "Payload image", onload: revokeUrl, onerror: revokeUrl }),
      );
    };
    container.append(createButton("Show the image", showImage));
  } else {
    container.append(createElement("p", { className: "muted" }, "Binary payload"));
  }
  return container;
}

/**
 * @param {string} id
 * @param {Uint8Array<ArrayBuffer>} bytes
 */
function downloadPayload(id, bytes) {
  const href = URL.createObjectURL(new Blob([bytes], { type: "application/octet-stream" }));
  createElement("a", { href, download: `${id}.bin` }).click();
  URL.revokeObjectURL(href);
}

/** @param {string} encoded */
function decodeBase64(encoded) {
  const binary = atob(encoded);
  return new Uint8Array(binary.length).map((_, index) => binary.charCodeAt(index));
}

/**
 * Returns undefined for binary data.
 * @param {Uint8Array} bytes
 */
function decodeText(bytes) {
  try {
    return bytes.includes(0) ? undefined : new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    return undefined;
  }
}
