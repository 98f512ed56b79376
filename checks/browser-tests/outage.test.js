// In an outage, the top of the page says how many homes are silent and until when, as the status does.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

const HOMES = 200;
const TOTALS =
  "SELECT home, SUM(load) AS total FROM HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' MINUTE) GROUP BY window_end, home";
const MANIFEST = {
  streams: {
    readings: {
      columns: { ts: "TIMESTAMP", home: "BIGINT", load: "BIGINT" },
      time: "ts",
      key: ["home"],
      lateness: "3s",
      outage: { below: 0.95, lateness: "15m", keys: "silent" },
    },
  },
  tasks: {
    homes: { sql: TOTALS, contract: { ceiling: "4s", fallback: { min_coverage: 0.5 } } },
    whole: { sql: TOTALS, contract: { ceiling: "4s" } },
  },
};

test("a banner counts the silent homes, while the others' rows go on", async (context) => {
  const cluster = await startCluster();
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  let sending = true;
  context.after(async () => {
    sending = false;
    await browser.close();
    await cluster.stop();
  });
  cluster.surety(JSON.stringify(MANIFEST), "apply", "-");
  const first = Math.ceil(Date.now() / 1000);
  let silentFrom = Infinity;
  (async () => {
    for (let second = first; sending; ) {
      await sleep(Math.max(50, (second - 6) * 1000 - Date.now()));
      // A slow start may lose the first seconds, so the homes' rhythm counts from when the sender has got ahead.
      if (second > first && (second - 4) * 1000 > Date.now()) silentFrom = Math.min(silentFrom, second + 6);
      const rows = Array.from({ length: second < silentFrom ? HOMES : HOMES - 60 }, (_, home) => `${second},${home},1`);
      await cluster.post("streams/readings/readings", "text/csv", `ts,home,load\n${rows.join("\n")}`).then(() => second++, () => {});
    }
  })();

  const page = await browser.newPage({ timezoneId: "UTC" });
  page.setDefaultTimeout(60_000);
  await page.goto(cluster.url);
  const banner = page.locator("#problems li", { hasText: "60 homes are silent" });
  await banner.waitFor();
  await page.locator("#top", { hasText: /of 140 rows[^]*some rows withheld/ }).waitFor();

  const { held } = (await (await fetch(`${cluster.url}/v1/status`)).json()).streams[0];
  assert.deepEqual([held.silent, held.key_column, held.until], [60, "home", silentFrom + 1 + 900]);
  assert.ok((await banner.textContent()).endsWith(`${new Date(held.until * 1000).toISOString().slice(11, 19)}.`));

  await page.goto(`${cluster.url}/#task=homes&key=${HOMES - 1}`);
  await page.locator("#top", { hasText: "which may be withheld" }).waitFor();
  await page.goto(`${cluster.url}/#task=whole`);
  await page.locator("#top", { hasText: /These rows are \d+ s behind/ }).waitFor();
  await page.locator("#history", { hasText: /These charts end at .*, \d+ s behind: the task waits for the backlog of held seconds/ }).waitFor();
  assert.ok(await page.locator("#history .behind figure").count());
});
