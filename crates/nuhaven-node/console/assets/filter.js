// The filter form. The URL fragment holds the filter, so that it can be bookmarked.

import { getJson } from "./api.js";
import { createElement, getElement } from "./dom.js";

const LABELS = new Map([
  ["search", "Text"],
  ["sender", "Sender"],
  ["content_type", "Type"],
  ["since", "Written from"],
  ["until", "Written until"],
  ["subject", "Subject"],
  ["min_priority", "Lowest priority"],
  ["bbox", "Area"],
  ["near", "Near"],
]);
const REPEATABLE_PARAMETERS = ["sender", "content_type", "subject"];
const TIME_PARAMETERS = ["since", "until"];
const MESSAGE_ID = /^[0-9a-f]{64}$/i;

const form = getElement("filter", HTMLFormElement);
const fields = getElement("filter-fields", HTMLElement);
const toggleButton = getElement("toggle-filters", HTMLButtonElement);

/** @param {URLSearchParams} parameters */
export function parseFilter(parameters) {
  return new URLSearchParams([...parameters].filter(([name, value]) => LABELS.has(name) && value));
}

/** @param {URLSearchParams} filter */
export function renderFilter(filter) {
  form.reset();
  setExpanded(false);
  getElement("search", HTMLInputElement).value = filter.get("search") ?? "";
  toggleButton.onclick = () => setExpanded(Boolean(fields.hidden));
  form.onsubmit = (event) => {
    event.preventDefault();
    setExpanded(false);
    const updated = applyForm(filter);
    const search = updated.get("search") ?? "";
    location.hash = MESSAGE_ID.test(search) ? `message=${search.toLowerCase()}` : String(updated);
  };
  const chips = [...filter].map(([name, value], index, entries) =>
    createElement(
      "a",
      { className: "chip", href: `#${new URLSearchParams(entries.toSpliced(index, 1))}`, title: "Remove this filter" },
      `${LABELS.get(name)}: `,
      createElement("bdi", {}, TIME_PARAMETERS.includes(name) ? new Date(value).toLocaleString() : value),
      " ×",
    ),
  );
  const summary = [
    createElement("strong", {}, "Showing only"),
    ...chips,
    createElement("a", { className: "action", href: "#" }, "Show all"),
  ];
  getElement("active-filters", HTMLElement).replaceChildren(...(chips.length > 0 ? summary : []));
}

/** @param {URLSearchParams} filter */
function applyForm(filter) {
  const updated = new URLSearchParams(filter);
  updated.delete("search");
  for (const [name, entry] of new FormData(form)) {
    const value = String(entry).trim();
    if (!value || updated.has(name, value)) continue;
    if (REPEATABLE_PARAMETERS.includes(name)) updated.append(name, value);
    else updated.set(name, TIME_PARAMETERS.includes(name) ? new Date(value).toISOString() : value);
  }
  return updated;
}

/** @param {boolean} isExpanded */
function setExpanded(isExpanded) {
  fields.hidden = !isExpanded;
  toggleButton.ariaExpanded = String(isExpanded);
  // The field works without suggestions, and the banner reports an unreachable node.
  if (isExpanded) loadMemberNames().catch(() => {});
}

async function loadMemberNames() {
  /** @type {{ members: { name: string }[] }} */
  const { members } = await getJson("v1/roster");
  const options = members.map(({ name }) => createElement("option", { value: name }));
  getElement("member-names", HTMLDataListElement).replaceChildren(...options);
}
