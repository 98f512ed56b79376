// A task that is declared again under its name is another task, and the page shows nothing of the old one under it.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

const START = 1_700_000_000;

let cluster, browser, page;

const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** Runs one task over the same readings and times, up to so many seconds. */
async function run(columns, seconds) {
  const window = "HOP(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)";
  const manifest = {
    streams: { s: { columns: { ts: "TIMESTAMP", k: "BIGINT", v: "BIGINT" }, time: "ts", key: ["k"], lateness: "0s", clock: "manual" } },
    tasks: { m: { sql: `SELECT ${columns} FROM ${window} GROUP BY window_end`, contract: { ceiling: "5s" } } },
  };
  const setClock = (now) => cluster.post("streams/s/clock", "application/json", JSON.stringify({ now }));
  cluster.surety(JSON.stringify(manifest), "apply", "-");
  await setClock(START);
  await cluster.post("streams/s/readings", "text/csv", `ts,k,v\n${START},1,10\n${START},2,20\n${START},3,30`);
  await setClock(START + seconds);
}

before(async () => {
  cluster = await startCluster("--nodes", "3");
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  await run("MIN(v) AS x, MAX(v) AS gone", 5);
  await page.goto(`${cluster.url}/#task=m&by=gone`);
  await see("#history figcaption", "x (exact): 10");
  await see("#record tr", /m\s*100%\s*5/);

  // The page must not see the time between the two tasks, as when its tab is hidden.
  await page.route("**", (route) => route.abort());
  cluster.surety("", "delete", "task", "m");
  cluster.surety("", "delete", "stream", "s");
  await run("SUM(v) AS x", 5);
  await page.unrouteAll();
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

test("the chart shows the new task's value", () => see("#history figcaption", "x (exact): 60"));

test("the rows are shown, though the column that they were sorted by is gone", () => see("#top td", /^60$/));

test("its graph shows the stream that it reads", () => see("#graph td", "← stream s"));

test("the share of kept results beside it is its own", async () => {
  await see("#record tr", /^m \(deleted\)\s*100%\s*5/);
  await see("#record tr", /^m\s*100%\s*5/);
  // Had the deleted task missed every ceiling, that would show in its own row alone.
  await page.route("**/v1/record*", async (route) => {
    const record = await (await route.fetch()).text();
    await route.fulfill({ body: record.replace(/("deleted":true.*?"delayed":)0/, "$195") });
  });
  await page.reload();
  await see("#record tr", /^m \(deleted\)\s*5%/);
  await see("#tasks tr", "100% kept in the last week");
  assert.equal(await page.locator("#record tbody tr").count(), 2);
  await page.unrouteAll({ behavior: "wait" });
});

/** Runs a check while the page gets an edited status. */
async function withStatus(edit, check) {
  await page.route("**/v1/status*", async (route) => {
    const status = await (await route.fetch()).json();
    await route.fulfill({ json: { ...status, ...edit } });
  });
  try {
    await check();
  } finally {
    await page.unrouteAll({ behavior: "wait" });
  }
}

test("a failing webhook is among the problems", () => {
  const webhooks = [{ name: "pager", task: "m", state: "failing", cause: "status 500", lag_seconds: 7 }];
  return withStatus({ webhooks }, () => see("#problems li", "Webhook pager is failing, 7 s behind: status 500"));
});

test("a restored cluster's task has its own chart, though it has the same id", async () => {
  await see("#history figcaption", "x (exact): 60");
  await page.route("**/v1/tasks/m/results*", async (route) => {
    const results = await (await route.fetch()).text();
    await route.fulfill({ body: results.replaceAll('"x":60', '"x":61') });
  });
  await withStatus({ cluster: "restored" }, () => see("#history figcaption", "x (exact): 61"));
});

test("an unknown name shows no other task", async () => {
  await page.goto(`${cluster.url}/#task=nosuch`);
  await see("#problems li", "There is no task nosuch");
  assert.equal(await page.locator("#history").isVisible(), false);
});
