// The node's HTTP calls.

import { number } from "./format.js";
import { token } from "./session.js";

const PATIENCE_MS = 12_000;
const STATUS_PATIENCE_MS = 3_000;
const DIGITS_OF_A_NUMBER = 15;
const MOST_CHARACTERS = 8_000_000;

/** Keys use all 64 bits and decimals 18 digits, which a JavaScript number would round. Those stay as text. */
function keepDigits(_, value, context) {
  const long = typeof value === "number" && context?.source.length > DIGITS_OF_A_NUMBER;
  return long && number(context.source) !== number(value) ? context.source : value;
}

/** A failure that the node explained has its code as `error`. A reading may have such a column too, but starts with its time. */
function checked(json) {
  const reply = JSON.parse(json, keepDigits);
  if (json.startsWith('{"error":"') && !("serving" in reply)) throw Object.assign(new Error(reply.detail), { error: reply.error, oldest: reply.oldest });
  return reply;
}

function call(path, parameters, request) {
  // Not relative to the page's own address, which may hold a password that fetch would refuse.
  const url = new URL(`${location.pathname}v1/${path}?${new URLSearchParams(parameters)}`, location.origin);
  const headers = { "X-Requested-With": "dashboard", ...request.headers, ...(token() && { Authorization: `Bearer ${token()}` }) };
  return fetch(url, { cache: "no-store", ...request, headers });
}

const get = (path, parameters = {}, patienceMs = PATIENCE_MS) => call(path, parameters, { signal: AbortSignal.timeout(patienceMs) });

const text = async (...request) => (await get(...request)).text();

/** A reply that is too large is cancelled, and with it the node's work. */
async function linesOf(reply, advice) {
  const reader = reply.body.pipeThrough(new TextDecoderStream()).getReader();
  let all = "";
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    all += piece.value;
    if (all.length > MOST_CHARACTERS) {
      await reader.cancel();
      throw new Error(`That is too much for this page: ${advice}.`);
    }
  }
  return all.split("\n").filter(Boolean).map(checked);
}

/** A node that has not caught up still gives its own view. */
export const status = async () => checked(await text("status", {}, STATUS_PATIENCE_MS));

export const manifest = async () => checked(await text("manifest"));

export const record = async (from) => checked(await text("record", { from }));

export const top = async (task, parameters) => checked(await text(`tasks/${encodeURIComponent(task)}/top`, parameters));

export const shapeOf = async (name) => checked(await text(`tasks/${encodeURIComponent(name)}`));

/** Those of the results that are still retained: with the rows of a key, or else without any. */
export async function results(task, from, until, key = []) {
  try {
    const parameters = [...Object.entries({ from, until, rows: key.length > 0 ? "all" : "none" }), ...key];
    return await linesOf(await get(`tasks/${encodeURIComponent(task)}/results`, parameters), "give more of the key");
  } catch (failure) {
    if (failure.oldest > from) return results(task, failure.oldest, until, key);
    throw failure;
  }
}

/** A key's readings through the newest closed second, from `start`, which is later than was asked if some have expired. */
export async function readings(stream, from, key) {
  try {
    const reply = await get(`streams/${encodeURIComponent(stream)}/readings`, [["from", from], ...key]);
    const [gap, doubts] = ["Surety-Gap", "Surety-Doubts"].map((name) => JSON.parse(reply.headers.get(name)));
    return { lines: await linesOf(reply, "give more of the key"), start: from, gap, doubts };
  } catch (failure) {
    if (failure.oldest > from) return readings(stream, failure.oldest, key);
    throw failure;
  }
}

export async function query(question, signal) {
  const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(question), signal };
  return linesOf(await call("query", {}, request), "ask for fewer windows or rows, or use surety query");
}
