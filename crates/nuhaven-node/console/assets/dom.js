// Element construction. Strings become text nodes, never markup.

/** Controls other than tab and line feed, and bidirectional embeddings, overrides and isolates. */
const CONTROL_CHARACTERS = /(?![\t\n])[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu;

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) throw new TypeError(`#${id} is not an ${type.name}`);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {...(Node | string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.map((child) => (typeof child === "string" ? replaceControls(child) : child)));
  return element;
}

/**
 * @param {string} label
 * @param {() => void} onclick
 */
export function createButton(label, onclick) {
  return createElement("button", { type: "button", onclick }, label);
}

/**
 * Leaves unchanged text untouched, so that a screen reader does not announce an alert again.
 * @param {string} id
 * @param {string} text
 * @param {string} [className]
 */
export function setText(id, text, className) {
  const element = getElement(id, HTMLElement);
  const content = replaceControls(text);
  if (element.textContent !== content) element.textContent = content;
  if (className !== undefined) element.className = className;
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(byteCount || 1) / 10), units.length - 1);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${units[exponent]}`;
}

/** @param {string} id */
export function abbreviateId(id) {
  return id.slice(0, 12);
}

/** @param {string} text */
function replaceControls(text) {
  return text.replaceAll("\r\n", "\n").replace(CONTROL_CHARACTERS, "\ufffd");
}
