// The token, which lasts as long as the tab, and the reader's choices, which are kept in the address after #.

import { takeOver } from "./handover.js";

const STORED_AS = "surety-token";

export const token = () => sessionStorage.getItem(STORED_AS);

export const setToken = (text) => (text ? sessionStorage.setItem(STORED_AS, text) : sessionStorage.removeItem(STORED_AS));

export const choice = () => new URLSearchParams(location.hash.slice(1));

/** The address of this page with some choices changed. An empty one is dropped. */
export function choosing(changes) {
  const next = choice();
  Object.entries(changes).forEach(([name, value]) => (value ? next.set(name, value) : next.delete(name)));
  return `#${next}`;
}

/** Takes over from another node's page, and returns that node's id, if this is such a move. */
export async function arrive() {
  const { handover, left } = Object.fromEntries(choice());
  if (handover || left) history.replaceState(null, "", choosing({ handover: null, left: null }));
  // With no token, the page asks for one.
  if (handover) await takeOver(handover).then(setToken, () => {});
  return left;
}
