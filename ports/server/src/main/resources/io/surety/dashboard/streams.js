// Each stream's clock, what it holds open, and what it has refused.

import { show, tableOf, toned } from "./dom.js";
import { listed, number, time, withLocalTimes } from "./format.js";

function refused(counts) {
  if (!counts) return toned("faint", "unknown");
  return Object.keys(counts).length > 0 ? toned("warn", listed(counts)) : "none";
}

function held(stream) {
  if (!stream.held) return stream.refused ? "none" : toned("faint", "unknown");
  const { first, last, until, cause } = stream.held;
  return toned("warn", `${last - first + 1} s, the first until ${time(until * 1000)} at most: ${withLocalTimes(cause)}`);
}

/** Derived streams are shown under the tasks that they serve. */
const isDeclared = (stream) => !stream.name.startsWith("$");

/** The first key column's name is the noun, unless its plural would be a guess. */
function silence({ silent, key_column: column }) {
  if (!silent) return "";
  const [one, many] = /^[a-z]*[^\Wsxyzh\d_]$/.test(column) ? [column, `${column}s`] : [`value of ${column}`, `values of ${column}`];
  return `${number(silent)} ${silent === 1 ? `${one} is` : `${many} are`} silent. `;
}

/** For the top of the page, since a backlog that comes after the deadline is refused. */
export const holds = (streams) =>
  streams
    .filter((stream) => stream.held && isDeclared(stream))
    .map(({ name, held: hold }) => `${silence(hold)}Stream ${name} holds ${hold.last - hold.first + 1} s open for a backlog. The first closes by ${time(hold.until * 1000)}.`);

const COLUMNS = {
  stream: (stream) => stream.name,
  clock: (stream) => (stream.now === null ? `${stream.clock}, not started` : `${stream.clock}, at ${time(stream.now * 1000)}`),
  partitions: (stream) => stream.partitions.filter((partition) => partition.state === "current").length,
  "held seconds": held,
  "refused readings": (stream) => refused(stream.refused?.readings),
  "failed requests": (stream) => refused(stream.refused?.requests),
};

export const showStreams = (streams) => show("streams", tableOf(streams.filter(isDeclared), COLUMNS, "No streams yet."));
