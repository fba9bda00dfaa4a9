// Sign-in, start-up and routing by the URL fragment.

import { ApiError, TOKEN_STORAGE_KEY, getJson } from "./api.js";
import { initializeComposer } from "./composer.js";
import { runCurrencyMonitor } from "./currency.js";
import { getElement, selectPanel, setText } from "./dom.js";
import { draft } from "./draft.js";
import { Feed } from "./feed.js";
import { parseFilter, renderFilter } from "./filter.js";
import { focusElement, preserveFocus } from "./focus.js";
import { formatCount } from "./format.js";
import { runHealthMonitor } from "./health.js";
import { countUnconfirmedCopies, followUpdate, hasOnlyCopy, runOutboxMonitor } from "./outbox.js";
import { StateView } from "./state.js";
import { Thread } from "./thread.js";

const signInForm = getElement("sign-in", HTMLFormElement);
/** @type {Feed | undefined} */
let feed;
/** @type {Thread | undefined} */
let thread;
/** @type {StateView | undefined} */
let stateView;
/** @type {Element | null} Had the focus when the thread opened. */
let threadOpener = null;
/** @type {string[]} */
let scopes = [];

function parseFragment() {
  return new URLSearchParams(location.hash.slice(1));
}

/** A thread covers the current state, and both cover the feed. A covered view keeps its filter and scroll offset. */
function renderRoute() {
  const parameters = parseFragment();
  const [id, filter] = [parameters.get("message"), parseFilter(parameters)];
  const [hadThread, hadState] = [thread !== undefined, stateView !== undefined];
  if (!id && stateView?.fragment !== location.hash) {
    stateView?.stopPolling();
    stateView = parameters.get("view") === "state" ? new StateView(location.hash) : undefined;
  }
  getElement("state-view", HTMLElement).hidden = !stateView;
  if (!hadThread) threadOpener = document.activeElement;
  thread?.stopPolling();
  thread = id ? new Thread(id) : undefined;
  getElement("thread-view", HTMLElement).hidden = !thread;
  if (!feed || (!thread && !stateView && String(filter) !== String(feed.filter))) {
    feed?.stopPolling();
    feed = new Feed(stateView ? new URLSearchParams() : filter);
  }
  renderFilter(feed.filter);
  getElement("close-thread", HTMLAnchorElement).href = stateView?.fragment ?? `#${feed.filter}`;
  getElement("close-state", HTMLAnchorElement).href = `#${feed.filter}`;
  selectPanel("updates");
  if (thread) focusElement(getElement("close-thread", HTMLAnchorElement));
  else if (stateView) {
    const isReturn = hadThread && getElement("state-view", HTMLElement).contains(threadOpener);
    if (hadThread || !hadState) focusElement(isReturn ? threadOpener : getElement("close-state", HTMLAnchorElement));
  } else if (hadThread || hadState) {
    const feedView = getElement("feed-view", HTMLElement);
    focusElement(feedView.contains(threadOpener) ? threadOpener : feedView);
  }
}

/** Signing out deletes the tab's storage. */
function signOut() {
  const copyCount = countUnconfirmedCopies();
  const warnings = [
    hasDraft() && "Your draft will be discarded.",
    copyCount > 0 &&
      `This tab will discard its copy of ${formatCount(copyCount, "unconfirmed update")}, which may be the only one. You can download each from the outbox first.`,
  ].filter(Boolean);
  if (warnings.length > 0 && !confirm(["Sign out?", ...warnings].join("\n\n"))) return;
  window.onbeforeunload = null;
  sessionStorage.clear();
  location.reload();
}

function hasDraft() {
  return Boolean(draft.text.trim() || draft.file);
}

function enableSkipLinks() {
  for (const name of /** @type {const} */ (["updates", "write", "node"])) {
    getElement(`skip-to-${name}`, HTMLAnchorElement).onclick = (event) => {
      // The URL fragment holds the filter.
      event.preventDefault();
      selectPanel(name);
      const panel = getElement(`${name}-panel`, HTMLElement);
      const candidates = [...panel.querySelectorAll('textarea, .messages > [tabindex="0"]')];
      const target = candidates.find((element) => element.checkVisibility({ visibilityProperty: true })) ?? panel;
      focusElement(target);
      target.scrollIntoView({ block: "nearest" });
    };
  }
}

/** `nuhaven testnet` prints a link with the token in its fragment, which is removed from the address bar here. */
function takeLinkToken() {
  const parameters = parseFragment();
  const token = parameters.get("token");
  parameters.delete("token");
  history.replaceState(null, "", parameters.size > 0 ? `#${parameters}` : location.pathname);
  return token;
}

/** @returns {Promise<string>} */
function promptForToken() {
  const input = getElement("token", HTMLInputElement);
  signInForm.hidden = false;
  input.focus();
  return new Promise((resolve) => {
    signInForm.onsubmit = (event) => {
      event.preventDefault();
      resolve(input.value.trim());
    };
  });
}

/**
 * Stores `token` and returns true if the node accepts it.
 * @param {string} token
 */
async function verifyToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  try {
    // The status request verifies the read scope.
    [{ scopes }] = await Promise.all([getJson("v1/token"), getJson("v1/status")]);
    return true;
  } catch (error) {
    sessionStorage.removeItem(TOKEN_STORAGE_KEY);
    setText(
      "sign-in-error",
      error instanceof ApiError ? `The node refused the token: ${error.message}` : "The node does not respond.",
    );
    return false;
  }
}

window.onhashchange = () => {
  if (parseFragment().has("token")) location.reload();
  else if (feed) renderRoute();
};
let token = takeLinkToken() ?? sessionStorage.getItem(TOKEN_STORAGE_KEY);
while (!token || !(await verifyToken(token))) token = await promptForToken();

signInForm.reset();
signInForm.hidden = true;
for (const id of ["skip-links", "workspace", "tabs", "state", "sign-out"]) getElement(id, HTMLElement).hidden = false;
getElement("sign-out", HTMLButtonElement).onclick = signOut;
window.onbeforeunload = (event) => {
  if (hasOnlyCopy() || hasDraft()) event.preventDefault();
};
enableSkipLinks();
preserveFocus();
if (scopes.includes("publish")) initializeComposer(followUpdate);
else {
  setText("write-label", "Outbox");
  getElement("read-only", HTMLElement).hidden = false;
}
renderRoute();
await Promise.all([runHealthMonitor(), runOutboxMonitor(), runCurrencyMonitor()]);
