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

async function post(path, type, body) {
  const reply = await fetch(`${cluster.url}/v1/${path}`, { method: "POST", headers: { "Content-Type": type }, body });
  const answer = await reply.text();
  if (reply.headers.has("Retry-After")) return setTimeout(200).then(() => post(path, type, body));
  return assert.ok(reply.ok, answer);
}

const setClock = (now) => post("streams/sales/clock", "application/json", JSON.stringify({ now }));

before(async () => {
  cluster = await startCluster();
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on("console", (message) => /Content Security Policy|Trusted/.test(message.text()) && complaints.push(message.text()));
  page.on("request", (request) => request.url().startsWith(cluster.url) || complaints.push(request.url()));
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

  await see("#tasks tr", /takings\s*running\s*exact\s*coverage 0.5\s*exact\s*5s/);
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
  await see("#history figcaption", "<b>middle</b>: 5");
  assert.equal(await page.locator("main img").count(), 0);
  assert.doesNotMatch(await page.locator("body").innerText(), /NaN|undefined/);
});

test("the metrics count verdicts and labels", async () => {
  const metrics = await (await fetch(`${cluster.url}/metrics`)).text();
  const value = (series) => Number(metrics.split("\n").find((line) => line.startsWith(`${series} `))?.slice(series.length));
  assert.ok(value('surety_readings_total{verdict="saved"}') + value('surety_readings_total{verdict="duplicate"}') >= 60_000);
  assert.equal(value('surety_readings_total{verdict="invalid"}'), 1);
  assert.equal(value('surety_task_recent_results{label="all",task="takings"}'), 5);
  assert.ok(value("surety_disk_free_bytes") > 0);
});

test("the page says when a node is down, when its own is cut off, and when that is gone too", async () => {
  process.kill(cluster.nodes[2].pid, "SIGKILL");
  await see("#problems", `${cluster.nodes[2].id} is unreachable`);
  process.kill(cluster.nodes[1].pid, "SIGKILL");
  await see("#problems", /has not caught up.*majority/);
  for (let tries = 0; tries < 300 && !/WARN.*not caught up/.test(cluster.log(0)); tries++) await setTimeout(100);
  assert.match(cluster.log(0), /the controller added task takings: requested[^]*WARN.*not caught up/);
  process.kill(cluster.nodes[0].pid, "SIGKILL");
  await see("#problems", "does not answer (");
  assert.deepEqual(complaints, []);
});
