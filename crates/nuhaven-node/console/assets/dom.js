// Element construction. Strings become text nodes, never markup.

/**
 * Controls other than tab and line feed, and the right-to-left override, which displays text backwards. The other
 * bidirectional controls keep phone numbers in order, and their effect ends with the enclosing block.
 */
const CONTROL_CHARACTERS = /(?![\t\n])[\p{Cc}\u202e]/gu;
const LINE_BREAKS = /\r\n|[\r\v\f\u0085\u2028\u2029]/g;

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

/**
 * @param {string} label
 * @param {"success" | "warning" | "error"} severity
 */
export function createBadge(label, severity) {
  return createElement("span", { className: `badge ${severity}` }, label);
}

/**
 * Shows that a row is not current, or removes the mark if `text` is empty. The mark does not change the row's height.
 * @param {Element} row
 * @param {string} text
 */
export function setRowMark(row, text) {
  const mark = row.querySelector(".mark");
  if ((mark?.textContent ?? "") === text) return;
  mark?.remove();
  if (text) row.prepend(createElement("span", { className: "badge warning mark" }, text));
}

/** @param {Element} element */
export function isInViewport(element) {
  const { top, bottom } = element.getBoundingClientRect();
  return !document.hidden && bottom > 0 && top < innerHeight && element.checkVisibility({ visibilityProperty: true });
}

/**
 * Like `replaceChildren`, but the children that remain keep their focus, selection and scroll offset.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  const retained = new Set(children);
  for (const child of [...parent.children]) if (!retained.has(child)) child.remove();
  let next = parent.firstElementChild;
  for (const child of children) {
    if (child === next) next = child.nextElementSibling;
    else parent.insertBefore(child, next);
  }
}

/**
 * Selects the panel that a narrow screen displays.
 * @param {"updates" | "write" | "node"} name
 */
export function selectPanel(name) {
  getElement(`tab-${name}`, HTMLInputElement).checked = true;
}

/** @param {string} text */
function replaceControls(text) {
  return text.replace(LINE_BREAKS, "\n").replace(CONTROL_CHARACTERS, "\ufffd");
}
