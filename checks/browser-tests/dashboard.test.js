// What someone on call sees of a real cluster: the dashboard in a browser, the metrics and the log. The steps build on each other.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

const START = 1_700_000_000;
const MARKUP = "<img src=x onerror=alert(1)>";
const HUGE_KEY = "9223372036854775807";
const WINDOW = "HOP(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)";
const MANIFEST = {
  streams: {
    sales: {
      columns: { ts: "TIMESTAMP", shop: "VARCHAR", till: "BIGINT", price: "DECIMAL(9,2)" },
      time: "ts",
      key: ["shop", "till"],
      lateness: "1s",
      clock: "manual",
    },
  },
  tasks: {
    takings: {
      sql: `SELECT shop, till, SUM(price) AS total FROM ${WINDOW} GROUP BY window_end, shop, till`,
      contract: { quality: "exact", ceiling: "5s", fallback: { min_coverage: 0.5 } },
    },
    typical: {
      sql: `SELECT MEDIAN(price) AS "<b>middle</b>" FROM ${WINDOW} GROUP BY window_end`,
      contract: { quality: { rank_error: 0.01 }, ceiling: "7s" },
    },
  },
};

let cluster, browser, page;
const complaints = [];
const sizes = [];

const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

const post = (...request) => cluster.post(...request);

const setClock = (now) => post("streams/sales/clock", "application/json", JSON.stringify({ now }));

before(async () => {
  // With fewer nodes, value ranges report no load.
  cluster = await startCluster("--nodes", "4");
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (message) => /Content Security Policy|Trusted/.test(message.text()) && complaints.push(message.text()));
  page.on("request", (request) => cluster.nodes.some((node) => request.url().startsWith(node.url)) || complaints.push(request.url()));
  page.on("response", (response) => sizes.push(Number(response.headers()["content-length"] ?? 0)));
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

test("an empty cluster shows its nodes, under a strict policy", async () => {
  const reply = await page.goto(cluster.url);
  assert.match(reply.headers()["content-security-policy"], /^default-src 'none'; script-src 'self';/);
  await see("#tasks", "No tasks yet");
  await see("#nodes tbody tr:nth-child(4)", "up");
});

test("a task shows its contract, and the top few of 60,000 rows, with keys as they were sent", async () => {
  cluster.surety(JSON.stringify(MANIFEST), "apply", "-");
  await setClock(START);
  const rows = Array.from({ length: 59_999 }, (_, till) => `${START},shop ${till % 50},${till},${1 + (till % 9)}`);
  await post("streams/sales/readings", "text/csv", ["ts,shop,till,price", ...rows, `${START},${MARKUP},${HUGE_KEY},99.5`, `${START},shop,x,1`].join("\n"));
  await setClock(START + 5);

  await see("#tasks tr", /takings\s*kept.*exact within 5s\s*or else coverage 0.5\s*exact/);
  await see("#top", "12 of 60,000 rows");
  assert.deepEqual(await page.locator("#top tbody tr:first-child td").allTextContents(), [MARKUP, HUGE_KEY, "99.5"]);
  await see("#decisions", "added task takings");
  await see("#ranges tr", /sales.*\d µs/);
  assert.ok(Math.max(...sizes) < 100_000, "no reply holds all the rows");
});

test("a heading sorts the rows, and a task's name shows its globals", async () => {
  await page.getByRole("link", { name: "total" }).click();
  await see("#top tbody tr:first-child td:last-child", /^1$/);
  await page.getByRole("link", { name: "typical" }).click();
  await see("#history figcaption", "<b>middle</b> (exact): 5");
  assert.equal(await page.locator("main img").count(), 0);
  assert.doesNotMatch(await page.locator("body").innerText(), /NaN|undefined/);
});

test("one key is looked up with all its digits, by the whole of it or by its first part", async () => {
  await page.getByRole("link", { name: "takings" }).click();
  const lookUp = async (key) => {
    await page.getByLabel("Key").fill(key);
    await page.getByRole("button", { name: "Look up" }).click();
  };
  await lookUp(`${MARKUP}, ${HUGE_KEY}`);
  await see("#top", "1 of 1 rows");
  assert.deepEqual(await page.locator("#top td").allTextContents(), [MARKUP, HUGE_KEY, "99.5"]);
  await lookUp(`${MARKUP},9223372036854775806`);
  await see("#top", "no row for");
  await lookUp("shop 7");
  await see("#top", "12 of 1,200 rows for shop 7");
});

test("the page, the status and the command give the same record, and a sender's text stays text", async () => {
  await post("streams/sales/readings", "text/csv", `ts,shop,till,price\n${START - 9},a,1,1\n${START + 5},a,1,${MARKUP}`);
  await see("#streams tr", /sales\s*manual, at 1[45] Nov 2023.*2 invalid, 1 late/);
  await see("#refusals tr", /\d\d:\d\d:\d\d.*sales\s*1 late/);
  await see("#refusals tr", MARKUP);
  await see("#record tr", /takings\s*100%\s*5\s*0\s*0\s*0/);
  await see("#tasks tr", /takings.*100% kept in the last week/);
  assert.equal(await page.locator("main img").count(), 0);
  assert.match(cluster.surety("", "record"), /takings +100% +5 kept[^]*sales +readings +2 invalid, 1 late[^]*became the controller/);
  assert.match(cluster.surety("", "status"), /sales .* 2 invalid, 1 late[^]*takings .* 5 kept/);
});

test("the metrics count verdicts and labels", async () => {
  const metrics = await (await fetch(`${cluster.url}/metrics`)).text();
  const value = (series) => Number(metrics.split("\n").find((line) => line.startsWith(`${series} `))?.slice(series.length));
  assert.ok(value('surety_readings_total{verdict="saved"}') + value('surety_readings_total{verdict="duplicate"}') >= 60_000);
  assert.equal(value('surety_readings_total{verdict="invalid"}'), 2);
  assert.equal(value('surety_refused_readings_total{reason="late",stream="sales"}'), 1);
  assert.equal(value('surety_task_results_total{outcome="kept",task="takings"}'), 5);
  assert.equal(value('surety_task_recent_results{label="all",task="takings"}'), 5);
  assert.ok(value("surety_disk_free_bytes") > 0);
});

async function logged(pattern, from = 0) {
  const text = () => cluster.log(0).slice(from);
  for (let tries = 0; tries < 300 && !pattern.test(text()); tries++) await setTimeout(100);
  assert.match(text(), pattern);
}

test("the page says when a node is down and when its own is cut off, and moves on when that is gone too", async () => {
  // A node also warns while a new stream elects its leaders, and warns again only once it has served in between.
  await logged(/the controller added task takings: requested/);
  await logged(/has caught up, and serves(?![^]*not caught up)/);
  const loggedBefore = cluster.log(0).length;
  process.kill(cluster.nodes[2].pid, "SIGKILL");
  await see("#problems", `${cluster.nodes[2].id} is unreachable`);
  await see("#events tr", new RegExp(`\\d\\d:\\d\\d:\\d\\d${cluster.nodes[2].id}stopped answering`));
  process.kill(cluster.nodes[1].pid, "SIGKILL");
  await see("#problems", /^This node cannot reach a majority of the nodes, so it saves no readings .* \w+ and \w+\.$/);
  assert.equal(await page.locator("#problems li").count(), 1);
  await logged(/WARN.*not caught up/, loggedBefore);
  assert.match(cluster.log(0), /the controller added task takings: requested[^]*WARN.*not caught up/);
  process.kill(cluster.nodes[0].pid, "SIGKILL");
  await see("#moved", `since ${cluster.nodes[0].id} stopped answering`);
  assert.equal(page.url(), `${cluster.nodes[3].url}/#task=takings&key=shop+7`);
  await see("#summary", `seen from ${cluster.nodes[3].id}`);
  process.kill(cluster.nodes[3].pid, "SIGKILL");
  await see("#problems", "This node does not answer");
  assert.deepEqual(complaints, []);
});
