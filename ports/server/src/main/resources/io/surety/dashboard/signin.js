// The form that stands in for the page while a secured node wants a token.

import { show } from "./dom.js";
import { setToken, token } from "./session.js";

const form = document.getElementById("sign-in");
const signOut = document.getElementById("sign-out");

const COMPLAINTS = {
  unauthorized: "That is not a token of this cluster, or is one no longer.",
  forbidden: "That token may only send readings. Use the read token.",
};

const COMPLAINT_STORED_AS = "surety-complaint";

export const signedOut = () => !form.hidden;

function showForm(shown) {
  form.hidden = !shown;
  document.querySelector("main").hidden = shown;
  signOut.hidden = shown || !token();
}

/** Shows the form if the failure calls for it, and says whether it did. */
export function askForToken(failure) {
  if (failure.error !== "unauthorized" && !(failure.error === "forbidden" && token())) return false;
  if (!signedOut()) {
    showForm(true);
    if (token()) forgetAll(COMPLAINTS[failure.error]);
    else form.elements.token.focus();
  }
  return true;
}

/** Only a new page is sure to hold nothing that the token was shown, or that its holder typed or chose. */
function forgetAll(complaint) {
  setToken(null);
  sessionStorage.setItem(COMPLAINT_STORED_AS, complaint);
  for (const each of document.forms) each.reset();
  form.inert = true;
  history.replaceState(null, "", location.pathname);
  location.reload();
}

export function onSignIn(action) {
  show("complaint", sessionStorage.getItem(COMPLAINT_STORED_AS) ?? "");
  sessionStorage.removeItem(COMPLAINT_STORED_AS);
  showForm(false);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    // A header can hold only visible ASCII, as a token does.
    setToken(form.elements.token.value.trim().replaceAll(/[^!-~]/g, "?"));
    form.reset();
    showForm(false);
    action();
  });
  signOut.addEventListener("click", () => forgetAll(""));
}
