// The node's HTTP calls. The browser adds the token that it asked for, if any.

const PATIENCE_MS = 12_000;

/** Keys use all 64 bits, which a JavaScript number would round. */
function keepDigits(_, value, context) {
  return Number.isInteger(value) && !Number.isSafeInteger(value) ? (context?.source ?? value) : value;
}

async function text(path, parameters = {}) {
  // Not relative to the page's own address, which may hold a password that fetch would refuse.
  const url = new URL(`${location.pathname}v1/${path}?${new URLSearchParams(parameters)}`, location.origin);
  const reply = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(PATIENCE_MS) });
  return reply.text();
}

function checked(json) {
  const reply = JSON.parse(json, keepDigits);
  if (reply.error && !("serving" in reply)) throw Object.assign(new Error(reply.detail), { oldest: reply.oldest });
  return reply;
}

/** A node that has not caught up still gives its own view. */
export const status = async () => checked(await text("status"));

export const manifest = async () => checked(await text("manifest"));

export const top = async (task, order) => checked(await text(`tasks/${encodeURIComponent(task)}/top`, order));

/** Those of the results that are still retained, without their rows. */
export async function results(task, from, until) {
  try {
    const lines = await text(`tasks/${encodeURIComponent(task)}/results`, { from, until, rows: "none" });
    return lines.split("\n").filter(Boolean).map(checked);
  } catch (failure) {
    if (failure.oldest > from) return results(task, failure.oldest, until);
    throw failure;
  }
}
