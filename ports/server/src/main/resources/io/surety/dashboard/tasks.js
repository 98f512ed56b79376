// Each task's contract, beside what it achieves.

import { html, show, tableOf, toned } from "./dom.js";
import { bound, seconds, withLocalTimes, words } from "./format.js";
import { keptShare } from "./record.js";
import { choosing } from "./session.js";

const TONES = { kept: "good", degraded: "warn", recovered: "warn", with_a_gap: "warn", in_doubt: "warn", delayed: "bad", failing: "bad" };

/** A task that runs need not be keeping its contract. */
function stateOf({ state, recent }) {
  if (state !== "running" || !recent) return state;
  if (recent.delayed > 0) return "delayed";
  // The node says "failing" itself while the newest result has failed.
  if (recent.failed > 0) return "recovered";
  // A phone shows only the state of a task that is not chosen.
  if (recent.with_gap > 0) return "with_a_gap";
  if (recent.degraded > 0) return "degraded";
  return recent.with_doubts > 0 ? "in_doubt" : "kept";
}

const quality = (rankError) => (rankError ? `rank error ${rankError}` : "exact");

function terms(contract) {
  if (!contract) return "";
  const fallback = [];
  if (contract.fallback?.rank_error > (contract.quality.rank_error ?? 0)) fallback.push(quality(contract.fallback.rank_error));
  if (contract.fallback?.min_coverage < 1) fallback.push(`coverage ${contract.fallback.min_coverage}`);
  if (contract.fallback?.inherit) fallback.push("as its inputs");
  const promise = `${quality(contract.quality.rank_error)} within ${contract.ceiling}`;
  return [promise, toned("faint", fallback.length > 0 ? `\nor else ${fallback.join(", ")}` : "")];
}

/** The recent results of a task that is held up are old ones, and say nothing good of it now. */
const fine = (task) => (task.state === "running" ? "good" : "faint");

function achievedQuality(task) {
  const { recent } = task;
  if (recent.failed > 0) return toned("bad", `${recent.failed} of ${recent.results} failed`);
  const lines = [];
  if (recent.max_rank_error > 0) lines.push(`rank error ≤ ${bound(recent.max_rank_error)}`);
  if (recent.min_coverage < 1) lines.push(`coverage ≥ ${Math.floor(recent.min_coverage * 100) / 100}`);
  if (recent.degraded > 0) lines.push(`${recent.degraded} of ${recent.results} degraded`);
  if (recent.with_gap > 0) lines.push(`${recent.with_gap} of ${recent.results} lack what a restore gave up`);
  if (recent.with_doubts > 0) lines.push(`${recent.with_doubts} of ${recent.results} in doubt`);
  return toned(recent.degraded > 0 || recent.with_gap > 0 || recent.with_doubts > 0 ? "warn" : fine(task), lines.join("\n") || "exact");
}

function achievedDelay(task) {
  const { recent } = task;
  const lag = task.lag_seconds > 1 ? toned("warn", `\n${task.lag_seconds} s behind`) : "";
  if (recent.ceiling_ms === 0) return [toned("faint", "manual clock"), lag];
  const late = recent.delayed > 0 ? `\n${recent.delayed} of ${recent.results} delayed` : "";
  return [toned(late ? "bad" : fine(task), `${seconds(recent.delay_ms)}, worst ${seconds(recent.max_delay_ms)}${late}`), lag];
}

function cause(task) {
  if (task.state === "failing") return task.cause;
  const held = task.lag_seconds > 1 || (task.state !== "running" && !task.recent?.cause);
  return held ? `waits for ${task.waiting_for}` : (task.recent?.cause ?? "");
}

/** The tree of what a task reads. A late result waits for the deepest part that is behind. */
function showInputs(inputs, streams) {
  const held = (input) => input.kind !== "task" && streams.find((stream) => stream.name === input.name)?.held;
  const columns = {
    part: (input) => `${"\u2003".repeat(input.depth - 1)}← ${input.kind} ${input.name}`,
    lag: ({ lag_seconds: lag }) => (lag === null ? "" : toned(lag > 1 ? "warn" : "good", lag > 1 ? `${lag} s behind` : "current")),
    quality: ({ task }) => (task?.recent ? achievedQuality(task) : ""),
    cause: (input) => (held(input) ? toned("warn", `holds seconds open: ${held(input).cause}`) : withLocalTimes(input.task ? cause(input.task) : "")),
  };
  show("graph", tableOf(inputs, columns, ""));
}

export function showTasks({ tasks, streams }, manifest, chosen) {
  showInputs(chosen?.inputs ?? [], streams);
  const link = (task) => choosing({ task: task.name, by: null, order: null, key: null });
  const columns = {
    task: (task) => html("a", { href: link(task), "aria-current": task === chosen }, task.name),
    state: (task) => toned(TONES[stateOf(task)] ?? "faint", words(stateOf(task))),
    record: (task) => keptShare(task),
    contract: (task) => terms(manifest.tasks[task.name]?.contract),
    quality: (task) => (task.recent ? achievedQuality(task) : ""),
    delay: (task) => (task.recent ? achievedDelay(task) : ""),
    cause: (task) => withLocalTimes(cause(task)),
  };
  show("tasks", tableOf(tasks, columns, "No tasks yet. Add some with surety apply."));
}
