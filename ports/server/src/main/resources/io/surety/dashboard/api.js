// The node's HTTP calls.

import { number } from "./format.js";
import { token } from "./session.js";

const PATIENCE_MS = 12_000;
const STATUS_PATIENCE_MS = 3_000;
const DIGITS_OF_A_NUMBER = 15;

/** Keys use all 64 bits and decimals 18 digits, which a JavaScript number would round. Those stay as text. */
function keepDigits(_, value, context) {
  const long = typeof value === "number" && context?.source.length > DIGITS_OF_A_NUMBER;
  return long && number(context.source) !== number(value) ? context.source : value;
}

/** A failure that the node explained has its code as `error`. */
function checked(json) {
  const reply = JSON.parse(json, keepDigits);
  if (reply.error && !("serving" in reply)) throw Object.assign(new Error(reply.detail), { error: reply.error, oldest: reply.oldest });
  return reply;
}

async function text(path, parameters = {}, patienceMs = PATIENCE_MS) {
  // Not relative to the page's own address, which may hold a password that fetch would refuse.
  const url = new URL(`${location.pathname}v1/${path}?${new URLSearchParams(parameters)}`, location.origin);
  const headers = { "X-Requested-With": "dashboard", ...(token() && { Authorization: `Bearer ${token()}` }) };
  const reply = await fetch(url, { cache: "no-store", headers, signal: AbortSignal.timeout(patienceMs) });
  return reply.text();
}

/** A node that has not caught up still gives its own view. */
export const status = async () => checked(await text("status", {}, STATUS_PATIENCE_MS));

export const manifest = async () => checked(await text("manifest"));

export const record = async (from) => checked(await text("record", { from }));

export const top = async (task, parameters) => checked(await text(`tasks/${encodeURIComponent(task)}/top`, parameters));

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
