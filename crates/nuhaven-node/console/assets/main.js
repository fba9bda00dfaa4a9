// Sign-in, start-up and routing by the URL fragment.

import { ApiError, TOKEN_STORAGE_KEY, getJson } from "./api.js";
import { initializeComposer } from "./composer.js";
import { getElement, selectPanel, setText } from "./dom.js";
import { draft } from "./draft.js";
import { Feed } from "./feed.js";
import { parseFilter, renderFilter } from "./filter.js";
import { runHealthMonitor } from "./health.js";
import { followUpdate, runOutboxMonitor } from "./outbox.js";
import { Thread } from "./thread.js";

const signInForm = getElement("sign-in", HTMLFormElement);
/** @type {Feed | undefined} */
let feed;
/** @type {Thread | undefined} */
let thread;
/** @type {string[]} */
let scopes = [];

function parseFragment() {
  return new URLSearchParams(location.hash.slice(1));
}

/** A thread covers the feed, which keeps its filter and scroll offset. */
function renderRoute() {
  const parameters = parseFragment();
  const [id, filter] = [parameters.get("message"), parseFilter(parameters)];
  thread?.stopPolling();
  thread = id ? new Thread(id) : undefined;
  getElement("thread-view", HTMLElement).hidden = !thread;
  if (!feed || (!thread && String(filter) !== String(feed.filter))) {
    feed?.stopPolling();
    feed = new Feed(filter);
  }
  renderFilter(feed.filter);
  getElement("close-thread", HTMLAnchorElement).href = `#${feed.filter}`;
  selectPanel("updates");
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
for (const id of ["workspace", "tabs", "state", "sign-out"]) getElement(id, HTMLElement).hidden = false;
getElement("sign-out", HTMLButtonElement).onclick = () => {
  if ((draft.text.trim() || draft.file) && !confirm("Sign out and discard your draft?")) return;
  sessionStorage.clear();
  location.reload();
};
if (scopes.includes("publish")) initializeComposer(followUpdate);
else {
  setText("write-label", "Outbox");
  getElement("read-only", HTMLElement).hidden = false;
}
renderRoute();
await Promise.all([runHealthMonitor(), runOutboxMonitor()]);
