// The chosen task's global aggregates and delay over time. Only new results are fetched, and never their rows.

import * as api from "./api.js";
import { chart } from "./chart.js";
import { html, note, toned } from "./dom.js";
import { seconds, time, timestamp } from "./format.js";
import { typeOf } from "./top.js";

const SPAN_SECONDS = 300;

let held = { id: null, results: [] };

const tone = ({ quality }) => (quality.delayed ? "bad" : quality.degraded || quality.gap || quality.doubts ? "warn" : null);

const numeric = (value) => (value === null || Number.isNaN(Number(value)) ? null : value);

function charts(task, results) {
  const from = Math.min(results[0].window_end, task.newest - 10);
  const draw = (title, valueOf, options) => {
    const points = results.map((result) => ({ second: result.window_end, value: numeric(valueOf(result)), tone: tone(result) }));
    return chart(title, points, from, task.newest, options);
  };
  const newest = results.at(-1);
  const globals = Object.keys(newest.globals ?? {}).map((name) =>
    draw(`${name} (${newest.quality.level}${newest.quality.gap ? ", with a gap" : ""}${newest.quality.doubts ? ", in doubt" : ""})`, (result) => result.globals[name], {
      write: typeOf(task, name) === "TIMESTAMP" ? timestamp : undefined,
    }),
  );
  // A token for one key is told nothing of the fleet.
  const readings = "slide_readings" in newest ? [draw("readings in the newest slide", (result) => result.slide_readings)] : [];
  const ceilingMs = task.recent?.ceiling_ms;
  const delayMs = (result) => {
    const takenMs = Math.round((result.decided_at - result.window_end) * 1000);
    // Past the ceiling but not delayed, so it was made under a manual clock.
    return takenMs > ceilingMs && !result.quality.delayed ? null : takenMs;
  };
  const delay = () => draw("from window_end to decision", delayMs, { limit: ceilingMs, write: seconds });
  return [...globals, ...readings, ...(ceilingMs > 0 ? [delay()] : [])];
}

/** A subscription ends at a result that failed, so the charts start again after it. */
async function resultsFrom(task, from) {
  try {
    return await api.results(task.name, from, task.newest);
  } catch (failure) {
    if (failure.error !== "query_failed" || from === task.newest) throw failure;
    return resultsFrom(task, task.newest);
  }
}

/** A restore keeps a task's id, but not its later results. */
export async function drawHistory(task, cluster) {
  if (task.newest === null) return [note("No result yet.")];
  const id = `${cluster}/${task.id}`;
  const kept = held.id === id ? held.results.filter((result) => result.window_end > task.newest - SPAN_SECONDS) : [];
  const from = (kept.at(-1)?.window_end ?? task.newest - SPAN_SECONDS) + 1;
  held = { id, results: from > task.newest ? kept : kept.concat(await resultsFrom(task, from)) };
  const figures = charts(task, held.results);
  if (task.lag_seconds <= 1) return figures;
  const stopped = `These charts end at ${time(task.newest * 1000)}, ${task.lag_seconds} s behind: the task waits for ${task.waiting_for}.`;
  return [note(toned("warn", stopped)), html("div", { class: "behind" }, ...figures)];
}
