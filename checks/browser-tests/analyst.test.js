// What an analyst does: looks up a home, reads a task's SQL, and tries a query. SURETY_SCREENSHOTS names a folder for pictures.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

const START = 1_700_000_000;
const END = START + 700;
const WINDOW = "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE)";
const HOMES = `SELECT home, MAX(load) AS peak, COUNT(*) AS "<b>n</b>"\nFROM ${WINDOW}\nGROUP BY window_end, home`;
const MANIFEST = {
  streams: {
    readings: {
      columns: { ts: "TIMESTAMP", home: "BIGINT", plug: "BIGINT", load: "DECIMAL(9,3)" },
      time: "ts",
      time_unit: "ms",
      key: ["home", "plug"],
      lateness: "1s",
      ahead: "15m",
      retain: "1h",
      clock: "manual",
    },
  },
  tasks: {
    homes: { sql: HOMES, contract: { ceiling: "5s" } },
    plugs: { sql: `SELECT plug, COUNT(*) AS n FROM ${WINDOW} GROUP BY window_end, plug`, contract: { ceiling: "5s" } },
  },
};

let cluster, browser, page;
const complaints = [];

const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

const setClock = (now) => cluster.post("streams/readings/clock", "application/json", JSON.stringify({ now }));

const picture = (name) => process.env.SURETY_SCREENSHOTS && page.screenshot({ path: `${process.env.SURETY_SCREENSHOTS}/${name}.png`, fullPage: true });

/** Plug 3 is silent for 100 s. */
function readings() {
  const rows = [];
  for (let second = 0; second < END - START; second++) {
    for (const [home, plug] of [[1, 1], [1, 2], [1, 3], [17, 1], [17, 2], [17, 3]]) {
      if (plug < 3 || second < 300 || second >= 400) rows.push(`${(START + second) * 1000},${home},${plug},${home * 100 + plug * 50 + (second % (40 * plug))}.5`);
    }
  }
  return `ts,home,plug,load\n${rows.join("\n")}`;
}

before(async () => {
  cluster = await startCluster();
  cluster.surety(JSON.stringify(MANIFEST), "apply", "-");
  await setClock(START);
  await cluster.post("streams/readings/readings", "text/csv", readings());
  await setClock(END + 1);
  for (const task of Object.keys(MANIFEST.tasks)) await (await fetch(`${cluster.url}/v1/tasks/${task}/results?from=${END}&until=${END}`)).text();
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  page = await browser.newPage({ timezoneId: "Europe/Berlin" });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => complaints.push(error.message));
  await page.goto(cluster.url);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
  assert.deepEqual(complaints, []);
});

test("a home that is looked up has its results and readings of ten minutes charted", async () => {
  await see("#top", "2 of 2 rows");
  assert.ok(await page.locator("#looked-up").isHidden());
  await page.getByLabel("Key").fill("17");
  await page.getByRole("button", { name: "Look up" }).click();
  await see("#recent figcaption", "<b>n</b>: 180");
  await see("#recent figcaption", "load: plug 1: 1,769.5 plug 2: 1,859.5 plug 3: 1,949.5");
  await see("#recent", "1,697 readings in the last ten minutes.");
  const paths = await page.locator("#recent path").evaluateAll((all) => all.map((path) => path.getAttribute("d")));
  const pointsAndRuns = paths.map((path) => [path.match(/[ML]/g).length, path.match(/M/g).length]);
  assert.deepEqual(pointsAndRuns, [[600, 1], [600, 1], [599, 1], [599, 1], [499, 2]]);
  await picture("look-up");
});

test("a key that is not the stream's shows nobody's readings", async () => {
  await page.goto(`${cluster.url}/#task=plugs&key=1`);
  await see("#recent figcaption", "n: 120");
  assert.deepEqual(await page.locator("#recent h3").allTextContents(), ["Results of plugs"]);
});

test("a task's SQL can be tried, and a mistake is shown at its position", async () => {
  await page.goto(`${cluster.url}/#task=homes`);
  await see("#sql", "MAX(load) AS peak");
  assert.equal(await page.locator("#sql").textContent(), HOMES);
  const field = page.getByLabel("SQL", { exact: true });
  const run = () => page.getByRole("button", { name: "Run" }).click();
  await page.getByRole("button", { name: "Try this SQL" }).click();
  await run();
  await see("#answer", "2 of 2 rows from 1 result, exact");
  await see("#answer tr", /23:25:00171949.5180/);
  await picture("query");

  await field.fill(HOMES.replace("window_end, home", "window_end, hme"));
  await run();
  await see("#answer [role=alert]", /line 3, column 22: .*hme/);
  assert.equal(await page.locator("#answer mark").textContent(), "hme");
  assert.equal(await field.evaluate((area) => area.value.slice(area.selectionStart, area.selectionEnd)), "hme");
  await page.setViewportSize({ width: 390, height: 800 });
  await picture("mistake");
});
