// The record over the chosen span: how each contract was kept and why not, what was refused, and what befell the nodes.

import * as api from "./api.js";
import { html, note, show, svg, tableOf, toned } from "./dom.js";
import { listed, number, percent, span, time, withLocalTimes } from "./format.js";
import { choice, choosing } from "./session.js";

const SPANS = { 1: "day", 7: "week", 30: "30 days", 90: "90 days" };
const MAX_LISTED = 200;
const [WIDTH, HEIGHT] = [672, 16];

/** From the worst. */
const TONES = { failed: "bad", delayed: "bad", degraded: "warn", kept: "good" };
const BAD_EVENT = /^(stopped|lost)/;

let held = null;

const days = () => (Object.hasOwn(SPANS, choice().get("days")) ? choice().get("days") : "7");

const total = (counts) => Object.values(counts).reduce((sum, count) => sum + count, 0);

const worst = (counts) => Object.keys(TONES).find((outcome) => counts[outcome] > 0);

/** A mark for each period, in the colour of its worst result. */
function strip(task, { from_ms: fromMs, until_ms: untilMs }) {
  const x = (ms) => ((ms - fromMs) / (untilMs - fromMs)) * WIDTH;
  const marks = task.periods.map((period) =>
    svg(
      "rect",
      { class: TONES[worst(period.counts)], x: x(period.from_ms), width: x(period.until_ms) - x(period.from_ms), height: HEIGHT },
      svg("title", {}, `${span(period.from_ms, period.until_ms)}: ${listed(period.counts)}`),
    ),
  );
  const frame = { class: "strip", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none" };
  return svg("svg", { ...frame, role: "img", "aria-label": `${task.name} over time` }, ...marks);
}

const share = ({ counts }) => toned(counts.kept === total(counts) ? "good" : "warn", percent(counts.kept, total(counts)));

export function keptShare({ id }) {
  const tally = held?.record.tasks.find((each) => each.id === id);
  return tally ? [share(tally), toned("faint", ` kept in the last ${SPANS[held.days]}`)] : "";
}

const nameOf = ({ name, deleted }) => (name ? [name, toned("faint", deleted ? " (deleted)" : "")] : toned("faint", "no known stream"));

/** Newest first, each with the tally that it belongs to. */
function incidents(tallies) {
  return tallies
    .flatMap((tally) => tally.incidents.map((incident) => ({ ...incident, tally })))
    .toSorted((one, other) => other.until_ms - one.until_ms);
}

function list(id, things, columns) {
  const more = things.length > MAX_LISTED ? [note(`The newest ${MAX_LISTED} of ${things.length}. surety record lists them all.`)] : [];
  show(id, tableOf(things.slice(0, MAX_LISTED), columns, `None in the last ${SPANS[held.days]}.`), ...more);
}

function showResults(record) {
  const counts = Object.keys(TONES).toReversed().map((outcome) => [outcome, (task) => number(task.counts[outcome])]);
  const columns = { task: nameOf, share, ...Object.fromEntries(counts), "over time": (task) => strip(task, record) };
  show("record", tableOf(record.tasks, columns, "No results yet."), note(span(record.from_ms, record.until_ms)));
  list("misses", incidents(record.tasks), {
    when: (miss) => span(miss.from_ms, miss.until_ms),
    task: (miss) => nameOf(miss.tally),
    results: (miss) => toned(TONES[miss.what], listed({ [miss.what]: miss.count })),
    cause: (miss) => withLocalTimes(miss.cause),
  });
}

export function showNoRecord(failure) {
  held = null;
  ["record", "misses", "refusals", "events"].forEach((id) => show(id, note(`Unknown just now: ${failure.message}`)));
}

export async function showRecord() {
  const asked = days();
  show("spans", ...Object.entries(SPANS).map(([length, name]) => html("a", { href: choosing({ days: length }), "aria-current": length === asked }, name)));
  const record = await api.record(Math.floor(Date.now() / 1000) - asked * 86_400);
  held = { days: asked, record };
  showResults(record);
  list("refusals", incidents(record.streams), {
    when: (refusal) => span(refusal.from_ms, refusal.until_ms),
    stream: (refusal) => nameOf(refusal.tally),
    refused: (refusal) => listed({ [refusal.what]: refusal.count }) + (refusal.tally.unit === "requests" ? " (whole requests)" : ""),
    "such as": (refusal) => refusal.cause,
  });
  list("events", record.node_events.toReversed(), {
    when: (event) => time(event.at_ms),
    node: (event) => event.node,
    event: (event) => toned(BAD_EVENT.test(event.event) ? "bad" : "", event.event),
  });
}
