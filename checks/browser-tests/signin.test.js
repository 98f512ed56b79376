// Signing in to a secured cluster. The steps build on each other.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

let cluster, browser, page;
const addresses = [];

const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

before(async () => {
  cluster = await startCluster("--tls");
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.on("request", (request) => addresses.push(request.url()));
  // With the part after #, which requests lack and the browser's history keeps.
  page.on("framenavigated", (frame) => addresses.push(frame.url()));
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

test("the page asks for the read token itself, so the browser does not", async () => {
  // Under another name, so that the move below is to another site, as it is between machines.
  const url = cluster.url.replace("127.0.0.1", "localhost");
  const [refusal] = await Promise.all([page.waitForResponse("**/v1/status?"), page.goto(url)]);
  assert.equal(await refusal.headerValue("www-authenticate"), 'Bearer realm="Surety"');
  await see("#sign-in", "read.token");
  assert.equal(await page.locator("#complaint").textContent(), "");
  assert.equal(await page.locator("main").isVisible(), false);
});

test("a wrong token and a sender's token are each explained", async () => {
  await signIn("naïve guess");
  await see("#complaint", "not a token of this cluster");
  await signIn(cluster.token("ingest"));
  await see("#complaint", "may only send readings");
});

test("the read token opens the page, and lasts through a reload and a move to another node", async () => {
  await signIn(` ${cluster.token("read")} `);
  await see("#nodes", cluster.nodes[2].id);
  await page.reload();
  await see("#nodes", cluster.nodes[2].id);
  process.kill(cluster.nodes[0].pid, "SIGKILL");
  await see("#moved", "stopped answering");
  await see("#problems", `${cluster.nodes[0].id} is unreachable`);
  assert.ok(!addresses.some((url) => url.includes(cluster.token("read"))), "the token is in an address");
  assert.equal(await page.evaluate(() => window.name), "");
});

test("the address of that move signs in no other tab", async () => {
  const other = await browser.newPage({ ignoreHTTPSErrors: true });
  await other.goto(addresses.find((url) => url.includes("left=")));
  await other.locator("#sign-in").waitFor();
  await other.close();
});

test("signing out brings the form back", async () => {
  await page.getByRole("button", { name: "Sign out" }).click();
  await see("#sign-in", "read.token");
});

test("a customer's token opens only its own rows, until it is revoked", async () => {
  const asAdmin = async (method, path, data) => {
    const headers = { Authorization: `Bearer ${cluster.token("admin")}` };
    const reply = await page.request.fetch(`${cluster.nodes[1].url}/v1/${path}`, { method, data, headers: { ...headers, "Content-Type": "text/csv" }, timeout: 0 });
    if (reply.headers()["retry-after"]) return page.waitForTimeout(200).then(() => asAdmin(method, path, data));
    return reply.json();
  };
  const sums = (key) => `{sql: "SELECT ${key}, SUM(load) AS total FROM TUMBLE(TABLE meters, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_end, ${key}", contract: {ceiling: 9s}}`;
  const meters = "{columns: {ts: TIMESTAMP, home: BIGINT, plug: BIGINT, load: BIGINT}, time: ts, key: [home, plug], lateness: 1s, clock: manual}";
  await asAdmin("POST", "apply", `{streams: {meters: ${meters}}, tasks: {by_home: ${sums("home")}, by_plug: ${sums("plug")}}}`);
  await asAdmin("POST", "streams/meters/clock", '{"now": 1700000000}');
  await asAdmin("POST", "streams/meters/readings", "ts,home,plug,load\n1700000000,17,1,4141\n1700000000,18,1,5252");
  await asAdmin("POST", "streams/meters/clock", '{"now": 1700000002}');
  let token;
  // If an answer was lost, that name is taken.
  let attempt = 0;
  while (!token) ({ token } = await asAdmin("POST", "tokens", JSON.stringify({ name: `home${++attempt}`, read: ["*"], key: 17 })));

  await signIn(token);
  await see("#top", "4141");
  await page.locator("#history", { hasNotText: "Loading" }).waitFor({ state: "attached" });
  assert.doesNotMatch(await page.locator("main").textContent(), /5252|by_plug|undefined|Cannot /);
  await asAdmin("DELETE", `tokens/home${attempt}`);
  await see("#complaint", "not a token of this cluster");
  assert.doesNotMatch(await page.locator("main").textContent(), /4141|by_home/, "the next token would uncover these");
});
