// Moves the page to another node when its own stops answering.

import { handOver } from "./handover.js";
import { choosing, token } from "./session.js";

const CANDIDATES = 5;
const PATIENCE_MS = 2_000;

/** A page may not call another node, but it may load an image from one. */
function answers(url) {
  const icon = Object.assign(new Image(), { src: `${url}/dashboard/icon.svg` });
  const late = new Promise((_, reject) => setTimeout(reject, PATIENCE_MS));
  return Promise.race([icon.decode(), late]).then(() => url);
}

/** Goes to the first to answer of a few nodes from the last status. The token goes too, but never in an address. */
export async function moveOn(status) {
  const others = status.nodes
    .filter((node) => node.id !== status.node.id && node.url.startsWith(`${location.protocol}//`))
    .map((node) => ({ url: node.url, turn: Math.random() + (node.state === "up" ? 0 : 1) }))
    .toSorted((one, other) => one.turn - other.turn);
  const url = await Promise.any(others.slice(0, CANDIDATES).map((node) => answers(node.url))).catch(() => null);
  if (url) location.replace(`${url}/${choosing({ handover: token() && (await handOver(token())), left: status.node.id })}`);
}
