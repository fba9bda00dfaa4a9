// Keeps the row under the pointer, or with the keyboard's focus, at its position on the screen while its list changes.

import { isInViewport } from "./dom.js";

export class RowAnchor {
  /** @type {Element | undefined} */
  #pointedRow;
  #list;
  #scroller;

  /**
   * @param {HTMLElement} list
   * @param {HTMLElement} scroller
   */
  constructor(list, scroller) {
    this.#list = list;
    this.#scroller = scroller;
    list.addEventListener("pointerover", ({ target }) => {
      this.#pointedRow = (target instanceof Element && target.closest("li")) || this.#pointedRow;
    });
  }

  /**
   * @param {(anchor: Element | undefined) => void} updateList Must not remove `anchor`.
   */
  preservePosition(updateList) {
    const pointedRow = this.#list.matches(":hover") ? this.#pointedRow : undefined;
    const focusedRow = this.#list.querySelector(":focus-visible")?.closest("li") ?? undefined;
    const anchor = [pointedRow, focusedRow].find((row) => row && isInViewport(row));
    const getTop = () => anchor?.getBoundingClientRect().top ?? 0;
    const [top, { style }] = [getTop(), this.#list];
    updateList(anchor);
    // Setting `scrollTop` would interrupt the user's scrolling.
    if (anchor && Math.abs(getTop() - top) < 1) return;
    style.marginTop = style.marginBottom = "";
    if (!anchor) return;
    const scrollTop = this.#scroller.scrollTop + getTop() - top;
    // The margins extend the scroll range where it is too short.
    if (scrollTop < 0) style.marginTop = `${-scrollTop}px`;
    if (scrollTop > this.#scroller.scrollHeight - this.#scroller.clientHeight) style.marginBottom = "100dvh";
    this.#scroller.scrollTop = scrollTop;
  }
}
