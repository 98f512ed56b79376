// Signing in to a secured cluster. The steps build on each other.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { startCluster } from "./cluster.js";

let cluster, browser, page;
const requested = [];

const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

before(async () => {
  cluster = await startCluster("--tls");
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.on("request", (request) => requested.push(request.url()));
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

test("the page asks for the read token itself, so the browser does not", async () => {
  const [refusal] = await Promise.all([page.waitForResponse("**/v1/status?"), page.goto(cluster.url)]);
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
  assert.ok(![page.url(), ...requested].some((url) => url.includes(cluster.token("read"))), "the token is in an address");
});

test("signing out brings the form back", async () => {
  await page.getByRole("button", { name: "Sign out" }).click();
  await see("#sign-in", "read.token");
});
