// Refreshes each part of the page at its own pace. The address after # holds the chosen task and order.

import * as api from "./api.js";
import { problems, showCluster } from "./cluster.js";
import { html, note, show } from "./dom.js";
import { showHistory } from "./history.js";
import { showTasks } from "./tasks.js";
import { showTop } from "./top.js";

let manifest = { tasks: {} };
let chosen;

const choice = () => new URLSearchParams(location.hash.slice(1));

const showProblems = (lines) => show("problems", ...lines.map((line) => html("li", {}, line)));

/** Runs a job again after each pause, never twice at once, and not while the page is hidden. Returns a way to hurry it. */
function repeat(pauseMs, job, onFailure) {
  let hurry = () => {};
  (async () => {
    for (;;) {
      const hurried = new Promise((resolve) => (hurry = resolve));
      if (!document.hidden) await job().catch(onFailure);
      await Promise.race([hurried, new Promise((resolve) => setTimeout(resolve, pauseMs))]);
    }
  })();
  return () => hurry();
}

function taskPanel(id, pauseMs, draw) {
  return repeat(pauseMs, async () => chosen && draw(chosen, choice()), (failure) => show(id, note(failure.message)));
}

const hurryHistory = taskPanel("history", 1000, showHistory);
const hurryTop = taskPanel("top", 5000, showTop);
// Without a controller there is no manifest to be had, and the status says so. The last one stays.
const hurryManifest = repeat(10_000, async () => (manifest = await api.manifest()), () => {});

async function refresh() {
  const status = await api.status();
  const before = chosen;
  chosen = status.tasks.find((task) => task.name === choice().get("task")) ?? status.tasks[0];
  if (status.tasks.some((task) => !Object.hasOwn(manifest.tasks, task.name))) hurryManifest();
  if (chosen?.name !== before?.name || before?.newest === null) {
    hurryHistory();
    hurryTop();
  }
  document.querySelector("main").classList.remove("stale");
  document.querySelectorAll(".task").forEach((section) => (section.hidden = !chosen));
  document.querySelectorAll(".chosen").forEach((title) => (title.textContent = chosen?.name ?? ""));
  showProblems(problems(status));
  showCluster(status);
  if (status.controller === null) show("tasks", note("Unknown while there is no controller."));
  else showTasks(status.tasks, manifest, chosen);
}

const hurryStatus = repeat(1000, refresh, (failure) => {
  document.querySelector("main").classList.add("stale");
  showProblems([`This node does not answer (${failure.message}), so the page is out of date. Open another node's.`]);
});

addEventListener("hashchange", () => {
  hurryStatus();
  if (chosen?.name === choice().get("task")) hurryTop();
});
