// Each stream's clock, and what it has refused.

import { show, tableOf, toned } from "./dom.js";
import { listed, time } from "./format.js";

function refused(counts) {
  if (!counts) return toned("faint", "unknown");
  return Object.keys(counts).length > 0 ? toned("warn", listed(counts)) : "none";
}

const COLUMNS = {
  stream: (stream) => stream.name,
  clock: (stream) => (stream.now === null ? `${stream.clock}, not started` : `${stream.clock}, at ${time(stream.now * 1000)}`),
  partitions: (stream) => stream.partitions.filter((partition) => partition.state === "current").length,
  "refused readings": (stream) => refused(stream.refused?.readings),
  "failed requests": (stream) => refused(stream.refused?.requests),
};

export const showStreams = (streams) => show("streams", tableOf(streams, COLUMNS, "No streams yet."));
