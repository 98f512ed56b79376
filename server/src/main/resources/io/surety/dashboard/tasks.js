// Each task's contract, beside what it achieves.

import { bound, html, seconds, show, table, toned } from "./dom.js";

const STATE_TONES = { running: "good", delayed: "bad" };

const quality = (rankError) => (rankError ? `rank error ${rankError}` : "exact");

function fallback({ fallback: allowed, quality: declared }) {
  const terms = [];
  if (allowed?.rank_error > (declared.rank_error ?? 0)) terms.push(quality(allowed.rank_error));
  if (allowed?.min_coverage < 1) terms.push(`coverage ${allowed.min_coverage}`);
  return terms.join(", ") || "none";
}

function achievedQuality(recent) {
  const terms = [];
  if (recent.max_rank_error > 0) terms.push(`rank error ≤ ${bound(recent.max_rank_error)}`);
  if (recent.min_coverage < 1) terms.push(`coverage ≥ ${Math.floor(recent.min_coverage * 100) / 100}`);
  if (recent.degraded > 0) terms.push(`${recent.degraded} of ${recent.results} degraded`);
  return toned(recent.degraded > 0 ? "warn" : "good", terms.join("\n") || "exact");
}

function achievedDelay(recent) {
  if (recent.ceiling_ms === 0) return toned("faint", "manual clock");
  const late = recent.delayed > 0 ? `\n${recent.delayed} of ${recent.results} delayed` : "";
  return toned(late ? "bad" : "good", `${seconds(recent.delay_ms)}, worst ${seconds(recent.max_delay_ms)}${late}`);
}

function cause(task) {
  return task.state !== "running" || task.lag_seconds > 1 ? `waits for ${task.waiting_for}` : (task.recent?.cause ?? "");
}

export function showTasks(tasks, manifest, chosen) {
  const rows = tasks.map((task) => {
    const contract = manifest.tasks[task.name]?.contract;
    return [
      html("a", { href: `#${new URLSearchParams({ task: task.name })}`, "aria-current": task === chosen }, task.name),
      toned(STATE_TONES[task.state] ?? "faint", task.state.replace("_", " ")),
      contract ? quality(contract.quality.rank_error) : "",
      contract ? fallback(contract) : "",
      task.recent ? achievedQuality(task.recent) : "",
      contract?.ceiling ?? "",
      task.recent ? achievedDelay(task.recent) : "",
      `${task.lag_seconds} s`,
      toned("faint", cause(task)),
    ];
  });
  const headings = ["task", "state", "quality", "fallback", "achieved", "ceiling", "delay", "lag", "cause"];
  show("tasks", table(headings, rows, "No tasks yet. Add some with surety apply."));
}
