// Keyboard focus in a page whose elements are replaced, and in long lists.

const CONTROL_SELECTOR = "a[href], button, summary, .payload";

/**
 * When the focused element is removed, hidden or disabled, moves the focus to its replacement, or else to the nearest
 * container. The browser would move it to the start of the page.
 */
export function preserveFocus() {
  /** @type {{ element: Element, index: number }[]} The focused element and its ancestors, with their child indexes. */
  let path = [];
  const recordPath = () => {
    path = [];
    for (let element = document.activeElement; element?.parentElement; element = element.parentElement) {
      path.push({ element, index: [...element.parentElement.children].indexOf(element) });
    }
  };
  const restoreFocus = () => {
    const focused = path[0]?.element;
    if (!focused || isOperable(focused)) return recordPath();
    const depth = path.findIndex(({ element }) => isOperable(element));
    const [parent, child] = [path[depth]?.element, path[depth - 1]];
    if (!parent || !child) return;
    const replacement = child.element.isConnected ? undefined : parent.children[child.index];
    const container = replacement && isOperable(replacement) ? replacement : parent;
    const isSameControl = (/** @type {Element} */ control) => control.textContent === focused.textContent;
    // Never another button, which the user's next key would press.
    focusElement([...(replacement?.querySelectorAll(CONTROL_SELECTOR) ?? [])].find(isSameControl) ?? container);
  };
  document.addEventListener("focusin", recordPath);
  document.addEventListener("pointerdown", () => (path = []));
  const options = { subtree: true, childList: true, attributeFilter: ["hidden", "disabled"] };
  new MutationObserver(restoreFocus).observe(document.body, options);
}

/**
 * Focuses any element, without scrolling.
 * @param {Element | null | undefined} element
 */
export function focusElement(element) {
  if (!(element instanceof HTMLElement)) return;
  if (element.tabIndex < 0) element.tabIndex = -1;
  element.focus({ preventScroll: true });
}

/**
 * Leaves the tab stops of only one message in `list`: the last focused one, or else the first. The arrow keys, Home and
 * End move between rows.
 * @param {HTMLOListElement} list
 */
export function enableRowNavigation(list) {
  /** @type {Element | undefined} */
  let focusedRow;
  /** @type {Element | undefined} */
  let activeRow;
  const updateTabStops = (/** @type {Element[]} */ changedRows) => {
    const previousRow = activeRow;
    activeRow = focusedRow?.isConnected ? focusedRow : (list.firstElementChild ?? undefined);
    for (const row of new Set([...changedRows, previousRow, activeRow])) {
      if (!(row instanceof HTMLElement)) continue;
      const isActive = row === activeRow;
      row.tabIndex = isActive ? 0 : -1;
      for (const control of row.querySelectorAll(`article :is(${CONTROL_SELECTOR})`)) {
        if (isActive) control.removeAttribute("tabindex");
        else control.setAttribute("tabindex", "-1");
      }
    }
  };
  new MutationObserver((mutations) => {
    const nodes = mutations.flatMap(({ addedNodes }) => [...addedNodes]);
    updateTabStops(nodes.flatMap((node) => findRow(node) ?? []));
  }).observe(list, { subtree: true, childList: true });
  list.addEventListener("focusin", ({ target }) => {
    focusedRow = findRow(target);
    updateTabStops([]);
  });
  list.addEventListener("keydown", (event) => {
    const row = findRow(event.target);
    const isScrollable = event.target instanceof Element && event.target.matches(".payload");
    if (!row || isScrollable || event.altKey || event.ctrlKey || event.metaKey || event.shiftKey) return;
    /** @type {Record<string, Element | null>} */
    const rowsByKey = {
      ArrowDown: row.nextElementSibling,
      ArrowUp: row.previousElementSibling,
      Home: list.firstElementChild,
      End: list.lastElementChild,
    };
    const nextRow = rowsByKey[event.key];
    if (!nextRow) return;
    event.preventDefault();
    focusElement(nextRow);
    nextRow.scrollIntoView({ block: "nearest" });
  });
}

/** @param {EventTarget | null} target */
function findRow(target) {
  return (target instanceof Element && target.closest("li")) || undefined;
}

/** @param {Element} element */
function isOperable(element) {
  return element.isConnected && !element.closest("[hidden], :disabled") && element.checkVisibility();
}
