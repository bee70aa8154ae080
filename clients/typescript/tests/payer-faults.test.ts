/** Each key pays once while payers and the gateway are killed or paused. */

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, existsSync, readFileSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import Database from "libsql";
import { type Order, Payer, type Result } from "../src/index.js";
import { collectItems, createAddress, Devnet, getVariable, ROOT, waitUntil } from "./devnet.js";

const devnet = await Devnet.start();
const signer = await devnet.readSigner(0);
// A project that has only the packed tarball and its dependencies.
const projectDirectory = getVariable("PACKAGE_PROJECT");
const NODE_PAYER = [process.execPath, join(projectDirectory, "payer-process.mjs")];
copyFileSync(new URL("payer-process.js", import.meta.url), NODE_PAYER[1] as string);

/** Processes that pay one recipient from one account, through one store. */
class Scenario {
  url = devnet.url;
  readonly directory = devnet.createDirectory();
  readonly storePath = join(this.directory, "payments.db");
  readonly recipient = createAddress();
  readonly environment: NodeJS.ProcessEnv = {
    ...process.env,
    PATH: `${process.env.PATH}:/usr/sbin`,
  };
  readonly #ids = new Map<string, string>();
  #connection: Database.Database | undefined;

  constructor(private readonly context: TestContext) {}

  startProcess([program = "", ...parameters]: string[]): ChildProcess {
    const child = spawn(program, parameters, {
      env: this.environment,
      stdio: ["ignore", "pipe", "inherit"],
    });
    this.context.after(() => child.kill("SIGKILL"));
    return child;
  }

  /** `finished` checks that each result is `settled`, with the id that other processes reported. */
  startPayer(
    start: number,
    end: number,
    command = NODE_PAYER,
  ): { child: ChildProcess; finished: Promise<void> } {
    const parameters = [this.url, this.storePath, devnet.getKeyPath(0), this.recipient, start, end];
    const child = this.startProcess([...command, ...parameters.map(String)]);
    let output = "";
    child.stdout?.on("data", (chunk) => {
      output += chunk;
    });
    const finished = once(child, "close").then(([code, signal]) => {
      assert(code === 0 || signal === "SIGKILL", `the payer ended with ${code ?? signal}`);
      for (const line of output.split("\n").slice(0, -1)) {
        const [key = "", status, id = ""] = line.split(" ");
        assert.deepEqual([status, id], ["settled", this.#ids.get(key) ?? id]);
        this.#ids.set(key, id);
      }
    });
    return { child, finished };
  }

  countRows(column: string): number {
    try {
      this.#connection ??= new Database(this.storePath);
      return Number(
        this.#connection.prepare(`SELECT count(${column}) FROM orders`).raw().all().flat()[0],
      );
    } catch {
      // Until a payer has created the store, it has no rows.
      return 0;
    }
  }

  createOrder(idempotencyKey: string): Order {
    return { idempotencyKey, signer, action: { transfers: [{ to: this.recipient, amount: 1 }] } };
  }

  async payOrders(orders: Order[]): Promise<Result[]> {
    const payer = await Payer.open(this.storePath, { url: devnet.url });
    return collectItems(payer.payAll(orders)).finally(() => payer.close());
  }

  async checkPaidOnce(orderCount: number): Promise<void> {
    assert.equal(this.#ids.size, orderCount);
    // It runs after every earlier payment of the account, or supersedes it.
    await this.payOrders([this.createOrder("last")]);
    assert.equal(await devnet.getBalance(this.recipient), (orderCount * (orderCount + 1)) / 2 + 1);
  }
}

test("the example of the manual compiles, and pays once", async (context) => {
  const { directory, recipient } = new Scenario(context);
  const page = readFileSync(join(ROOT, "docs/integration/typescript.md"), "utf8");
  const example = (/```ts\n(.*?)```/s.exec(page)?.[1] ?? "")
    .replace("http://127.0.0.1:7700", devnet.url)
    .replace("alice.key", devnet.getKeyPath(0));
  writeFileSync(join(projectDirectory, "example.mts"), example);
  const compiler = join(ROOT, "clients/typescript/node_modules/.bin/tsc");
  const options = ["--strict", "--module", "nodenext", "--types", "node", "example.mts"];
  execFileSync(compiler, options, { cwd: projectDirectory, stdio: "inherit" });
  for (let run = 0; run < 2; run++) {
    const parameters = [join(projectDirectory, "example.mjs"), recipient];
    const output = execFileSync(process.execPath, parameters, { cwd: directory, encoding: "utf8" });
    assert.equal(output, "settled true\n");
  }
  assert.equal(await devnet.getBalance(recipient), 250);
});

test("a killed payer pays each key once", async (context) => {
  const scenario = new Scenario(context);
  let orderCount = 0;
  for (const [round, offset] of [1, 900, 20, 300, 1000, 700, 5, 500].entries()) {
    const { child, finished } = scenario.startPayer(0, orderCount + 1000);
    await waitUntil(
      () => scenario.countRows(round % 3 === 2 ? "result" : "id") >= orderCount + offset,
    );
    child.kill("SIGKILL");
    await finished;
    orderCount += 1000;
  }
  await scenario.startPayer(0, orderCount).finished;
  await scenario.checkPaidOnce(orderCount);
});

test("processes of both SDKs share a store and an account", async (context) => {
  const scenario = new Scenario(context);
  const pythonPayer = [
    getVariable("PACKAGE_PYTHON"),
    join(ROOT, "clients/python/tests/payer_process.py"),
  ];
  const victim = scenario.startPayer(0, 4000);
  const others = [scenario.startPayer(2000, 6000), scenario.startPayer(0, 6000, pythonPayer)];
  await waitUntil(() => scenario.countRows("result") > 0);
  victim.child.kill("SIGKILL");
  await Promise.all([victim, ...others].map(({ finished }) => finished));
  await scenario.checkPaidOnce(6000);
});

test("a payer outlives a killed gateway", async (context) => {
  const [scenario, gatewayId] = [new Scenario(context), devnet.findGateway()];
  const { finished } = scenario.startPayer(0, 6000);
  await waitUntil(() => scenario.countRows("id") >= 3000);
  process.kill(gatewayId, "SIGKILL");
  assert(scenario.countRows("result") < 6000);
  await finished;
  await scenario.checkPaidOnce(6000);
});

test("memory is bounded, and calls end, while the gateway is paused", async (context) => {
  const [scenario, gatewayId] = [new Scenario(context), devnet.findGateway()];
  const orders = Array.from({ length: 300 }, (_, index) => scenario.createOrder(`${index}`));
  const options = { url: devnet.url, timeoutMs: 4000, lifetimeMs: 3000, maxPendingMib: 0.1 };
  const payer = await Payer.open(scenario.storePath, options);
  await waitUntil(async () => (await payer.pay(scenario.createOrder("0"))).isDebited === true);
  // A recent read of the chain lets the payer sign during the pause.
  const [chain, status] = [await payer.client.getChain(), await payer.client.getChainStatus()];
  context.mock.method(payer.client, "getChain", async () => chain);
  context.mock.method(payer.client, "getChainStatus", async () => status);
  process.kill(gatewayId, "SIGSTOP");
  try {
    const results = await Promise.all(orders.slice(1).map((order) => payer.pay(order)));
    assert(results.every(({ status, isDebited }) => status === "unknown" && isDebited === null));
    const { length } = await payer.listUndecidedKeys();
    assert(length > 10 && length < 100, `${length} payments were signed`);
  } finally {
    await payer.close();
    process.kill(gatewayId, "SIGCONT");
  }
  // The stored payments have expired by now.
  assert((await scenario.payOrders(orders)).every(({ status }) => status === "settled"));
  assert.equal(await devnet.getBalance(scenario.recipient), 300);
});

test("a backlog passes a default nginx with TLS", async (context) => {
  const scenario = new Scenario(context);
  const { directory } = scenario;
  const certificateOptions =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test " +
    "-addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt";
  execFileSync("openssl", certificateOptions.split(" "), { cwd: directory, stdio: "pipe" });
  const probe = createServer().listen(0, "127.0.0.1");
  await once(probe, "listening");
  const { port } = probe.address() as AddressInfo;
  await once(probe.close(), "close");
  const config = readFileSync(join(ROOT, "clients/nginx-test.conf"), "utf8")
    .replace("PORT", `${port}`)
    .replaceAll("GATEWAY", new URL(devnet.url).host);
  writeFileSync(join(directory, "nginx.conf"), config);
  scenario.startProcess(["nginx", "-e", "error.log", "-c", "nginx.conf", "-p", directory]);
  await waitUntil(() => existsSync(join(directory, "nginx.pid")));
  scenario.url = `https://127.0.0.1:${port}`;
  scenario.environment.NODE_EXTRA_CA_CERTS = join(directory, "tls.crt");
  await scenario.startPayer(0, 14_000).finished;
  assert.match(readFileSync(join(directory, "error.log"), "utf8"), /too large/);
  await scenario.checkPaidOnce(14_000);
});
