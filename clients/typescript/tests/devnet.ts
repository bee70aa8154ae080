/** The devnet that each test file gets, and its processes. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Client, generateKey, getAddress, readKeyFile, Signer } from "../src/index.js";

export const ROOT = fileURLToPath(new URL("../../../..", import.meta.url));
const WAIT_TIMEOUT_MS = 120_000;

export function getVariable(name: string): string {
  return process.env[name] ?? assert.fail(`${name} is not set; run check.sh`);
}

export function createAddress(): string {
  return getAddress(generateKey());
}

export async function waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = performance.now() + WAIT_TIMEOUT_MS;
  while (!(await condition())) {
    assert(performance.now() < deadline, `${condition} is false after ${WAIT_TIMEOUT_MS} ms`);
    await sleep(5);
  }
}

export async function collectItems<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const collected = [];
  for await (const item of items) collected.push(item);
  return collected;
}

export class Devnet {
  readonly client: Client;

  private constructor(
    readonly directory: string,
    readonly url: string,
  ) {
    this.client = new Client(url);
  }

  static async start(): Promise<Devnet> {
    const directory = mkdtempSync(join(tmpdir(), "rubicon-"));
    const parameters = ["devnet", `--data-dir=${directory}`, "--api-port=0"];
    const child = spawn(getVariable("RUBICON"), parameters, {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const exit = once(child, "exit");
    after(async () => {
      child.kill();
      await exit;
      rmSync(directory, { recursive: true });
    });
    let output = "";
    child.stdout.on("data", (chunk) => {
      output += chunk;
    });
    const findUrl = () => /^API: +(\S+)\n/m.exec(output)?.[1];
    await waitUntil(() => findUrl() !== undefined || child.exitCode !== null);
    return new Devnet(directory, findUrl() ?? assert.fail(output));
  }

  createDirectory(): string {
    return mkdtempSync(join(this.directory, "test-"));
  }

  getKeyPath(name: number | string): string {
    return join(this.directory, "accounts", `${name}.key`);
  }

  async readSigner(name: number | string): Promise<Signer> {
    return new Signer(await readKeyFile(this.getKeyPath(name)));
  }

  async getBalance(address: string): Promise<number> {
    return Number((await this.client.getAccount(address)).balance);
  }

  /** Returns the process id of this devnet's gateway. */
  findGateway(): number {
    const configPrefix = join(this.directory, "nodes", "gateway");
    const processId = readdirSync("/proc").find((name) => {
      try {
        return /^\d+$/.test(name) && readFileSync(`/proc/${name}/cmdline`).includes(configPrefix);
      } catch {
        return false;
      }
    });
    return Number(processId ?? assert.fail("the gateway is not running"));
  }
}
