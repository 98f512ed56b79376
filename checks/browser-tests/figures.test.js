// The dashboard shows no false figure: none rounded in silence, none old, none under another name, and no green for a broken contract.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

const START = 1_700_000_000;
const COLUMNS = { ts: "TIMESTAMP", home: "BIGINT", load: "DECIMAL(18,3)" };
const hop = (stream) => `HOP(TABLE ${stream}, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)`;
const exact = (sql, ceiling = "5s") => ({ sql, contract: { quality: "exact", ceiling } });
const MANIFEST = {
  streams: {
    past: { columns: COLUMNS, time: "ts", key: ["home"], lateness: "1s", clock: "manual" },
    live: { columns: COLUMNS, time: "ts", key: ["home"], lateness: "3s", max_rate: 600_000 },
  },
  tasks: {
    fleet: exact(`SELECT MIN(load) AS least, MAX(load) AS most FROM ${hop("past")} GROUP BY window_end`),
    homes: exact(`SELECT home, SUM(load) AS total, MAX(ts) AS seen FROM ${hop("past")} GROUP BY window_end, home`),
    broken: exact(`SELECT home, SUM(1000 / (home - 1)) AS x FROM ${hop("past")} GROUP BY window_end, home`),
    hurried: exact(`SELECT COUNT(*) AS n FROM ${hop("live")} GROUP BY window_end`, "3001ms"),
    fleet_now: { sql: `SELECT MEDIAN(load) AS m FROM ${hop("live")} GROUP BY window_end`, contract: { quality: { rank_error: 0.001 }, ceiling: "1s" } },
  },
};

let cluster, browser, page, sending;

const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

const rowOf = (task) => page.locator("#tasks tr", { has: page.getByRole("link", { name: task, exact: true }) });

const setClock = (now) => cluster.post("streams/past/clock", "application/json", JSON.stringify({ now }));

const rewrite = (url, change) => page.route(url, async (route) => route.fulfill({ body: change(await (await route.fetch()).text()) }));

before(async () => {
  cluster = await startCluster();
  cluster.surety(JSON.stringify(MANIFEST), "apply", "-");
  await setClock(START);
  await cluster.post("streams/past/readings", "text/csv", `ts,home,load\n${START}.25,1,1100404\n${START},2,123456789012345.678\n${START},3,1234567.891`);
  await setClock(START + 5);
  sending = setInterval(() => cluster.post("streams/live/readings", "text/csv", `ts,home,load\n${Date.now() / 1000},1,1`).catch(() => {}), 200);
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
});

beforeEach(async () => {
  page = await browser.newPage({ timezoneId: "Europe/Berlin" });
  page.setDefaultTimeout(30_000);
});

afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
});

after(async () => {
  clearInterval(sending);
  await browser?.close();
  await cluster?.stop();
});

test("a global aggregate has all its digits", async () => {
  await page.goto(`${cluster.url}/#task=fleet`);
  await see("#history figcaption", "most");
  assert.deepEqual((await page.locator("#history figcaption b").allTextContents()).slice(0, 2), ["1,100,404", "123,456,789,012,345.678"]);
});

test("a row has all its digits", async () => {
  await page.goto(`${cluster.url}/#task=homes&by=total`);
  await see("#top", "3 of 3 rows");
  assert.deepEqual(await page.locator("#top td:nth-child(2)").allTextContents(), ["123456789012345.678", "1234567.891", "1100404"]);
});

test("a small bound is rounded up, though the node writes it with an exponent", async () => {
  await rewrite("**/v1/status?", (status) => status.replaceAll('"max_rank_error":0.0,', '"max_rank_error":4.613551401869159E-4,'));
  await page.goto(cluster.url);
  await rowOf("fleet").filter({ hasText: "rank error ≤ 0.00047" }).waitFor();
});

test("a result that lacks what a restore gave up says so", async () => {
  await rewrite(/\/v1\/tasks\/fleet\//, (results) => results.replaceAll('"quality":{', `"quality":{"gap":[${START},${START + 3}],`));
  await page.goto(`${cluster.url}/#task=fleet`);
  await see("#top", "a restore gave up the readings from 14 Nov 2023, 23:13:20 to 14 Nov 2023, 23:13:23");
  await see("#history figcaption", "most (exact, with a gap)");
});

test("a result in doubt says why", async () => {
  const doubts = JSON.stringify([{ cause: "restored_table", source: "homes", from: START, to: START + 3 }]);
  await rewrite(/\/v1\/tasks\/fleet\//, (results) => results.replaceAll('"quality":{', `"quality":{"doubts":${doubts},`));
  await rewrite("**/v1/status?", (status) => status.replaceAll('"with_doubts":0', '"with_doubts":1'));
  await page.goto(`${cluster.url}/#task=fleet`);
  await see("#top", "in doubt (restored table: homes) from 14 Nov 2023, 23:13:20 to 14 Nov 2023, 23:13:23");
  await see("#history figcaption", "most (exact, in doubt)");
  await rowOf("fleet").filter({ hasText: "in doubt" }).waitFor();
});

test("a timestamp in a row is a time, in the reader's zone", async () => {
  await page.goto(`${cluster.url}/#task=homes`);
  await see("#top", "3 of 3 rows");
  assert.equal(await page.locator("#top tbody td:last-child").first().textContent(), "14 Nov 2023, 23:13:20.250");
});

test("a task whose results all fail is not green, and says why", async () => {
  await page.goto(cluster.url);
  await rowOf("broken").filter({ hasText: "manual clock" }).waitFor();
  assert.deepEqual(await rowOf("broken").locator(".good").allTextContents(), []);
  assert.match(await rowOf("broken").textContent(), /failing.*zero/);
  await see("#misses tr", /broken.*failed.*zero/);
});

test("a task whose query has stopped failing is shown as recovered", async () => {
  await rewrite("**/v1/status?", (status) => status.replaceAll('"failed":0,', '"failed":1,'));
  await page.goto(cluster.url);
  await rowOf("fleet").filter({ hasText: /recovered.*1 of \d+ failed/ }).waitFor();
});

test("a null is not the text null, and neither spaces nor small decimals are changed", async () => {
  const rows = [["a  b", 1e-7], ["null", 1], [null, 2]];
  const shape = { columns: ["feeder", "total"], types: { feeder: "VARCHAR", total: "DECIMAL(18,9)" }, rows };
  await rewrite("**/v1/tasks/homes/top*", (result) => JSON.stringify({ ...JSON.parse(result), ...shape }));
  await page.goto(`${cluster.url}/#task=homes`);
  await see("#top", "3 of 3 rows");
  assert.deepEqual(await page.locator("#top td").allInnerTexts(), ["a  b", "0.0000001", "null", "1", "null", "2"]);
  assert.deepEqual(await page.locator("#top tr:has(td i)").allTextContents(), ["null2"]);
});

test("missing nodes come first, and a hold's cause is in the reader's zone", async () => {
  await rewrite("**/v1/status?", (text) => {
    const status = { ...JSON.parse(text), reasons: ["it has no leader"] };
    status.nodes[1].state = "unreachable";
    status.streams[0].held = { first: START, last: START, until: START + 900, cause: "the second that ended at 2023-11-14T22:13:20Z" };
    return JSON.stringify(status);
  });
  await page.goto(cluster.url);
  await see("#problems", /is unreachable.*it has no leader/);
  await see("#streams", "ended at 14 Nov 2023, 23:13:20");
});

test("a task whose results are all delayed is not shown as well, though it runs", async () => {
  await page.goto(cluster.url);
  await rowOf("hurried").filter({ hasText: /\d+ of \d+ delayed/ }).waitFor();
  const state = rowOf("hurried").locator("td:nth-child(2) span");
  assert.deepEqual([await state.textContent(), await state.getAttribute("class")], ["delayed", "bad"]);
});

test("a bound that a small fleet cannot meet points at max_rate", async () => {
  await page.goto(cluster.url);
  await rowOf("fleet_now").filter({ hasText: /max_rate.* 600000 .*lower it/ }).waitFor();
});

test("on a phone every contract's state and record are on the first screen", async () => {
  const phone = await browser.newPage({ viewport: { width: 360, height: 640 }, isMobile: true });
  await phone.goto(cluster.url);
  await phone.locator("#tasks tr:last-child", { hasText: "kept in the last week" }).waitFor();
  const cells = await phone.locator("#tasks td:nth-child(-n + 3)").all();
  assert.equal(cells.length, 15);
  for (const cell of cells) {
    const { x, y, width, height } = await cell.boundingBox();
    assert.ok(x + width <= 360 && y + height <= 640, `${await cell.textContent()} is off the screen`);
  }
  assert.equal(await phone.evaluate(() => document.documentElement.scrollWidth), 360);
  await phone.close();
});

for (const [count, state] of [["with_gap", "with a gap"], ["with_doubts", "in doubt"]]) {
  test(`on a phone a task that is not chosen still says that it is ${state}`, async () => {
    await page.setViewportSize({ width: 360, height: 640 });
    await rewrite("**/v1/status?", (text) => {
      const status = JSON.parse(text);
      status.tasks.find((task) => task.name === "homes").recent[count] = 1;
      return JSON.stringify(status);
    });
    await page.goto(`${cluster.url}/#task=fleet`);
    await rowOf("homes").locator("td:nth-child(2) .warn", { hasText: state }).waitFor();
  });
}

test("a webhook that is behind comes first, and what one has missed stays on the page", async () => {
  const webhooks = [
    { name: "slow", task: "homes", state: "behind", lag_seconds: 95, missed: null },
    { name: "back", task: "homes", state: "running", lag_seconds: 0, missed: { first: START, last: START + 3 } },
  ];
  await rewrite("**/v1/status?", (text) => JSON.stringify({ ...JSON.parse(text), webhooks }));
  await page.goto(cluster.url);
  await see("#problems", "Webhook slow is 95 s behind");
  await see("#webhooks tr", /back.*running.*23:13:20 to .*23:13:23, which expired unsent/);
});

test("on a small laptop the contracts fit, and a hold's deadline is on the first screen", async () => {
  await page.setViewportSize({ width: 1024, height: 640 });
  const held = { first: START, last: START + 9, until: START + 900, partitions: [0], cause: "its readings are missing" };
  await page.route("**/v1/status*", async (route) => {
    const status = await (await route.fetch()).text();
    await route.fulfill({ body: status.replace('"clock":"wall"', `$&,"held":${JSON.stringify(held)}`).replaceAll('"held":null,', "") });
  });
  await page.goto(cluster.url);
  await see("#tasks tr:last-child", "kept in the last week");
  await rowOf("fleet_now").filter({ hasText: /within 1s[^]*lower it/ }).waitFor();
  const deadline = await page.locator("#problems li", { hasText: /live holds 10 s.*14 Nov 2023.*23:28:20/ }).boundingBox();
  assert.ok(deadline.y < 200);
  const overflows = await page.locator("section.wide").evaluateAll((sections) => sections.map((each) => each.scrollWidth - each.clientWidth));
  assert.deepEqual(overflows, [0, 0, 0, 0, 0, 0]);
  await page.unrouteAll({ behavior: "wait" });
});

test("one task's rows and charts never stand under another's name", async () => {
  await page.goto(`${cluster.url}/#task=homes`);
  await see("#top", "3 of 3 rows");
  await see("#history", "readings in the newest slide");
  // The reply for the first task comes only once the second is chosen, and that for the second never does.
  const asked = new Promise((resolve) => page.route("**/v1/tasks/homes/top*", resolve));
  await page.route("**/v1/tasks/fleet/**", () => {});
  const lateReply = await asked;
  await page.getByRole("link", { name: "fleet", exact: true }).click();
  await see(".chosen", /^fleet$/);
  assert.equal(await page.locator("#top td, #history figure").count(), 0);
  await Promise.all([page.waitForRequest("**/v1/tasks/fleet/top*"), lateReply.continue()]);
  assert.equal(await page.locator("#top td").count(), 0);
});

test("the figures of a paused node turn grey within seconds, and the page then moves to another", async () => {
  await page.goto(`${cluster.url}/#task=homes`);
  await see("#top", "3 of 3 rows");
  process.kill(cluster.nodes[0].pid, "SIGSTOP");
  try {
    await page.waitForFunction(() => document.querySelector("main.stale"), null, { timeout: 5_000 });
    await see("#moved", `since ${cluster.nodes[0].id} stopped answering`);
    await see("#top", "3 of 3 rows");
  } finally {
    process.kill(cluster.nodes[0].pid, "SIGCONT");
  }
});
