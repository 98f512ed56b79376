// Nodes, value ranges and the controller's decisions.

import { html, show, table, toned } from "./dom.js";
import { number, time } from "./format.js";

const NODE_TONES = { up: "good", unreachable: "bad", draining: "warn" };

/** A node need not know who leads the partitions that it neither holds nor sends to. */
function leads(node, partitions) {
  const known = partitions.filter((partition) => partition.leader === node.id).length;
  return partitions.some((partition) => !partition.leader && partition.replicas.includes(node.id)) ? `${known} or more` : known;
}

function showNodes(status) {
  const partitions = status.streams.flatMap((stream) => stream.partitions).filter((partition) => partition.state !== "retired");
  const rows = status.nodes.map((node) => [
    [node.id, toned("faint", node.id === status.controller ? " controller" : "")],
    toned(NODE_TONES[node.state] ?? "faint", node.state),
    [node.url, toned("faint", node.zone ? ` in ${node.zone}` : "")],
    partitions.filter((partition) => partition.replicas.includes(node.id)).length,
    leads(node, partitions),
  ]);
  show("nodes", table(["node", "state", "address", "partitions", "leads"], rows, "This node has no cluster yet."));
}

/** The ends of 64 bits are too large for a number, and arrive as text. */
function values({ low, high }) {
  const end = (value, infinity) => (Math.abs(value) > 2 ** 62 ? infinity : number(value));
  return `${end(low, "−∞")} to ${end(high, "∞")}`;
}

function showRanges(status) {
  const ranges = status.streams.flatMap((stream) => stream.value_ranges.map((range) => ({ stream, ...range })));
  const busiest = Math.max(1, ...ranges.map((range) => range.load?.estimated_ns_per_slide ?? 0));
  const load = ({ estimated_ns_per_slide: ns }) => [html("meter", { value: ns, max: busiest }), `${number(Math.round(ns / 1000))} µs`];
  const rows = ranges.map((range) => [
    `${range.stream.name} #${range.measure}`,
    values(range),
    range.replicas.join(" "),
    range.load ? load(range.load) : toned("faint", "even: every node holds it"),
  ]);
  show("ranges", table(["measure", "unscaled values", "owners", "work a slide"], rows, "No task counts values."));
}

export function showCluster(status) {
  const free = `${(status.disk_free_bytes / 1e9).toFixed(1)} GB of disk free`;
  const margin = status.survive ? `set to survive ${status.survive}, could lose ${status.can_lose} now; ` : "";
  const zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  show("summary", `cluster ${status.cluster ?? "not formed"}, seen from ${status.node.id} at ${time(Date.now())} (${zone}); ${margin}${free}`);
  showNodes(status);
  showRanges(status);
  const decisions = status.decisions.toReversed().map((decision) => [time(decision.at_ms), decision.action, decision.cause]);
  show("decisions", table(["time", "decision", "cause"], decisions, "None yet."));
}

/** One sentence if this node reaches no majority. Every other problem then follows from that. */
export function lostMajority(status) {
  if (!status.reasons.some((reason) => reason.endsWith("is cut off from the majority of nodes"))) return null;
  const away = status.nodes.filter((node) => node.state === "unreachable").map((node) => node.id);
  const names = away.length > 5 ? `the ${away.length} that are unreachable` : new Intl.ListFormat("en").format(away) || "the others";
  return `This node cannot reach a majority of the nodes, so it saves no readings and gives no results until you start or reconnect ${names}.`;
}

export function problems(status) {
  const unreachable = status.nodes.filter((node) => node.state === "unreachable");
  return [
    ...unreachable.map((node) => `${node.id} is unreachable`),
    ...status.reasons.map((reason) => `This node has not caught up: ${reason}`),
    ...status.missing_replicas,
  ];
}
