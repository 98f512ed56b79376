// Real nodes on free ports.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const SURETY = process.env.SURETY_LAUNCHER ?? fileURLToPath(new URL("../../surety", import.meta.url));
const PORTS = 40;

function isFree(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

async function freePorts() {
  for (let first = Number(process.env.SURETY_TEST_PORT ?? 9400); ; first += PORTS) {
    const free = await Promise.all(Array.from({ length: PORTS }, (_, offset) => isFree(first + offset)));
    if (free.every(Boolean)) return first;
  }
}

export async function startCluster(...options) {
  const dir = mkdtempSync(join(tmpdir(), "surety-browser-"));
  const port = String(await freePorts());
  const up = spawn(SURETY, ["cluster", "up", ...options, "--dir", dir, "--port", port], { stdio: ["ignore", "ignore", "inherit"] });
  const exited = once(up, "exit");
  const stop = async () => {
    up.kill();
    await exited;
    rmSync(dir, { recursive: true });
  };
  while (!existsSync(join(dir, "cluster.json"))) {
    if (up.exitCode !== null) throw new Error(`the cluster did not start; its logs are in ${dir}`);
    await setTimeout(100);
  }
  const { nodes } = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
  const url = nodes[0].url;
  const post = async (path, type, body) => {
    const reply = await fetch(`${url}/v1/${path}`, { method: "POST", headers: { "Content-Type": type }, body });
    const answer = await reply.text();
    if (reply.headers.has("Retry-After")) return setTimeout(200).then(() => post(path, type, body));
    return assert.ok(reply.ok, answer);
  };
  return {
    nodes,
    url,
    stop,
    post,
    token: (role) => readFileSync(join(dir, "secrets", `${role}.token`), "utf8").trim(),
    log: (index) => readFileSync(`${nodes[index].dir}.log`, "utf8"),
    surety: (input, ...words) => execFileSync(SURETY, [...words, "--url", url], { input, encoding: "utf8" }),
  };
}
