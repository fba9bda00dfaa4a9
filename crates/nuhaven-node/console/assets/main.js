// Sign-in and start-up.

import { ApiError, TOKEN_STORAGE_KEY, getJson } from "./api.js";
import { initializeComposer } from "./composer.js";
import { getElement, setText } from "./dom.js";
import { runFeed } from "./feed.js";
import { runHealthMonitor } from "./health.js";

const signInForm = getElement("sign-in", HTMLFormElement);

/** `nuhaven testnet` prints a link with the token in its fragment, which is removed from the address bar here. */
function takeLinkToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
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
    await getJson("v1/status");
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

window.onhashchange = () => location.reload();
let token = takeLinkToken() ?? sessionStorage.getItem(TOKEN_STORAGE_KEY);
while (!token || !(await verifyToken(token))) token = await promptForToken();

signInForm.reset();
signInForm.hidden = true;
for (const id of ["workspace", "state", "sign-out"]) getElement(id, HTMLElement).hidden = false;
getElement("sign-out", HTMLButtonElement).onclick = () => {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  location.reload();
};
initializeComposer();
await Promise.all([runFeed(), runHealthMonitor()]);
