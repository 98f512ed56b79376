// The chosen task's global aggregates and delay over time. Only new results are fetched, and never their rows.

import * as api from "./api.js";
import { chart } from "./chart.js";
import { note, show } from "./dom.js";

const SPAN_SECONDS = 300;

let held = { id: null, results: [] };

const tone = ({ quality }) => (quality.delayed ? "bad" : quality.degraded ? "warn" : null);

function numeric(value) {
  return value === null || Number.isNaN(Number(value)) ? null : Number(value);
}

function charts(task, results) {
  const from = Math.min(results[0].window_end, task.newest - 10);
  const draw = (title, valueOf, limit) => {
    const points = results.map((result) => ({ second: result.window_end, value: numeric(valueOf(result)), tone: tone(result) }));
    return chart(title, points, from, task.newest, limit);
  };
  const globals = Object.keys(results.at(-1).globals).map((name) => draw(name, (result) => result.globals[name]));
  const readings = draw("readings in the newest slide", (result) => result.slide_readings);
  const ceiling = task.recent?.ceiling_ms / 1000;
  const delay = (result) => {
    const taken = result.decided_at - result.window_end;
    // Past the ceiling but not delayed, so it was made under a manual clock.
    return taken > ceiling && !result.quality.delayed ? null : taken;
  };
  return [...globals, readings, ...(ceiling > 0 ? [draw("seconds from window_end to decision", delay, ceiling)] : [])];
}

export async function showHistory(task) {
  if (task.newest === null) return show("history", note("No result yet."));
  const id = `${task.name} ${task.first}`;
  const kept = held.id === id ? held.results.filter((result) => result.window_end > task.newest - SPAN_SECONDS) : [];
  const from = (kept.at(-1)?.window_end ?? task.newest - SPAN_SECONDS) + 1;
  held = { id, results: from > task.newest ? kept : kept.concat(await api.results(task.name, from, task.newest)) };
  return show("history", ...charts(task, held.results));
}
