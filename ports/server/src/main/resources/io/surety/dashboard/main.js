// Refreshes each part of the page at its own pace, and never lets what is old pass for what is current.

import * as api from "./api.js";
import { lostMajority, problems, showCluster } from "./cluster.js";
import { html, note, show } from "./dom.js";
import { moveOn } from "./failover.js";
import { time } from "./format.js";
import { drawHistory } from "./history.js";
import { drawLookUp } from "./lookup.js";
import { offerQuery } from "./query.js";
import { showNoRecord, showRecord } from "./record.js";
import { arrive, choice, choosing } from "./session.js";
import { askForToken, onSignIn, signedOut } from "./signin.js";
import { holds, showStreams } from "./streams.js";
import { showTasks } from "./tasks.js";
import { drawTop } from "./top.js";
import { showWebhooks, webhookProblems } from "./webhooks.js";

const STATUS_PAUSE_MS = 1_000;
const FRESH_FOR_MS = 2_500;

const lookUp = document.getElementById("look-up");
const jobs = [];
let manifest = { tasks: {} };
let status;
let chosen;
let expiry;

const showProblems = (lines) => show("problems", ...lines.map((line) => html("li", {}, line)));

/** Runs a job again after each pause, never twice at once, and not while nobody can see it. Returns a way to hurry it. */
function repeat(pauseMs, job, onFailure) {
  let hurry = () => {};
  (async () => {
    for (;;) {
      const hurried = new Promise((resolve) => (hurry = resolve));
      if (!document.hidden && !signedOut()) await job().catch((failure) => askForToken(failure) || onFailure(failure));
      await Promise.race([hurried, new Promise((resolve) => setTimeout(resolve, pauseMs))]);
    }
  })();
  jobs.push(() => hurry());
  return jobs.at(-1);
}

/** A panel shows only what was fetched for the present choice. Returns a way to tell it that the choice may have changed. */
function taskPanel(id, pauseMs, draw, choices = []) {
  const subject = () => JSON.stringify([status?.cluster, chosen?.id, chosen?.newest === null, ...choices.map((name) => choice().get(name))]);
  let shownFor;
  const fetchAndShow = async () => {
    const askedFor = subject();
    const nodes = await draw(chosen, choice()).catch((failure) => [note(failure.message)]);
    if (askedFor === subject()) show(id, ...nodes);
  };
  const hurry = repeat(pauseMs, async () => chosen && fetchAndShow(), reportError);
  return () => {
    if (shownFor === subject()) return;
    shownFor = subject();
    show(id, note("Loading…"));
    hurry();
  };
}

const left = await arrive();
if (left) show("moved", `Moved here at ${time(Date.now())}, since ${left} stopped answering.`);

const panels = [
  taskPanel("history", 1000, (task) => drawHistory(task, status.cluster)),
  taskPanel("top", 5000, drawTop, ["by", "order", "key"]),
  taskPanel("recent", 5000, (task, choices) => drawLookUp(task, choices, manifest, status), ["key"]),
];
// Without a controller neither of these is to be had, and the status says so.
const hurryManifest = repeat(10_000, async () => (manifest = await api.manifest()), () => {});
const hurryRecord = repeat(10_000, showRecord, showNoRecord);

function showStatus() {
  const name = choice().get("task");
  chosen = name ? status.tasks.find((task) => task.name === name) : status.tasks[0];
  const unknown = name && !chosen && status.controller !== null ? [`There is no task ${name}.`] : [];
  const cutOff = lostMajority(status);
  showProblems(cutOff ? [cutOff] : [...holds(status.streams), ...problems(status), ...webhookProblems(status), ...unknown]);
  panels.forEach((follow) => follow());
  document.querySelectorAll(".task").forEach((section) => (section.hidden = !chosen));
  document.querySelectorAll(".chosen").forEach((title) => (title.textContent = chosen?.name ?? ""));
  document.getElementById("looked-up").hidden = !chosen || !choice().get("key");
  show("key", choice().get("key") ?? "");
  show("sql", manifest.tasks[chosen?.name]?.sql ?? "");
  showStreams(status.streams);
  showWebhooks(status);
  if (status.controller === null) show("tasks", note("Unknown while there is no controller."));
  else showTasks(status, manifest, chosen);
}

function showStale() {
  document.querySelector("main").classList.add("stale");
  if (!signedOut() && !document.hidden) showProblems(["This node does not answer, so the page is out of date. Looking for another node."]);
}

async function refresh() {
  const before = status;
  status = await api.status();
  clearTimeout(expiry);
  expiry = setTimeout(showStale, FRESH_FOR_MS);
  // Each change to the manifest is among the controller's decisions.
  if (before && JSON.stringify(before.decisions.at(-1)) !== JSON.stringify(status.decisions.at(-1))) hurryManifest();
  document.querySelector("main").classList.remove("stale");
  showCluster(status);
  showStatus();
}

repeat(STATUS_PAUSE_MS, refresh, async (failure) => {
  showStale();
  if (failure.error) showProblems([failure.message]);
  else if (status) await moveOn(status);
});

const hurryAll = () => jobs.forEach((hurry) => hurry());

offerQuery(() => ({ sql: manifest.tasks[chosen?.name]?.sql, newest: chosen?.newest ?? undefined }));
onSignIn(hurryAll);
document.addEventListener("visibilitychange", hurryAll);

lookUp.elements.key.value = choice().get("key") ?? "";
lookUp.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = choosing({ task: chosen.name, key: lookUp.elements.key.value.trim() });
});

addEventListener("hashchange", () => {
  lookUp.elements.key.value = choice().get("key") ?? "";
  hurryRecord();
  if (status) showStatus();
  if (document.querySelector("main.stale")) showStale();
});
