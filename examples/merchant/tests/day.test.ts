/** One day of a merchant, on a devnet with private statements, through a crash of the back end. */

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { AccessError, Client } from "rubicon-pay";
import { Books } from "../src/books.js";

const WAIT_TIMEOUT_MS = 120_000;
const RUBICON = process.env.RUBICON ?? assert.fail("RUBICON is not set; run check.sh");
const SERVER = fileURLToPath(new URL("../src/server.js", import.meta.url));
const WALLET = fileURLToPath(new URL("../src/wallet.js", import.meta.url));
const cwd = mkdtempSync(join(tmpdir(), "merchant-"));
const environment: NodeJS.ProcessEnv = { ...process.env, RUBICON_STATE_DIR: join(cwd, "state") };
const children: ChildProcess[] = [];

async function stopProcess(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  if (child.kill(signal)) await once(child, "exit");
}

after(async () => {
  for (const child of children.toReversed()) await stopProcess(child, "SIGTERM");
  rmSync(cwd, { recursive: true });
});

async function waitUntil(condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = performance.now() + WAIT_TIMEOUT_MS;
  while (!(await condition())) {
    assert(performance.now() < deadline, `${condition} is false after ${WAIT_TIMEOUT_MS} ms`);
    await sleep(10);
  }
}

async function runProgram(program: string, parameters: string[], token = ""): Promise<string> {
  const env = { ...environment, RUBICON_TOKEN: token };
  return (await promisify(execFile)(program, parameters, { cwd, env })).stdout.trim();
}

const runRubicon = (line: string, token?: string) => runProgram(RUBICON, line.split(" "), token);

/** Returns the process, and a function that waits for the first URL that it prints. */
function startProgram(program: string, parameters: string[], token = "") {
  const env = { ...environment, RUBICON_TOKEN: token };
  const child = spawn(program, parameters, { cwd, env, stdio: ["ignore", "pipe", "inherit"] });
  children.push(child);
  let output = "";
  child.stdout.on("data", (chunk) => {
    output += chunk;
  });
  const findUrl = () => /^(?:API: +|listening on )(http:\S+)\n/m.exec(output)?.[1];
  const waitForUrl = async () => {
    await waitUntil(() => findUrl() !== undefined || child.exitCode !== null);
    return findUrl() ?? assert.fail(output);
  };
  return { child, waitForUrl };
}

test("a merchant authorizes, captures, refunds and reconciles exactly", async () => {
  const firstDate = new Date().toISOString().slice(0, 10);
  const tokenKey = await runRubicon("keygen --output tokens.key");
  const devnet = `devnet --data-dir chain --api-port 0 --validators 1 --read-token-key ${tokenKey}`;
  environment.RUBICON_API = await startProgram(RUBICON, devnet.split(" ")).waitForUrl();
  const createToken = (scope: string) => runRubicon(`token --key tokens.key ${scope}`);
  const [operatorToken, account] = [
    await createToken("--all-accounts"),
    await runRubicon("address chain/accounts/0.key"),
  ];
  const merchantToken = await createToken(`--account ${account}`);
  copyFileSync(join(cwd, "chain/accounts/0.key"), join(cwd, "merchant.key"));
  writeFileSync(join(cwd, "webhook.secret"), `whsec_${randomBytes(32).toString("base64")}\n`);
  environment.PORT = "0";
  const startServer = () => startProgram(process.execPath, [SERVER], merchantToken);
  const server = startServer();
  const url = await server.waitForUrl();
  environment.PORT = new URL(url).port;
  const receiver = `name = "shop"\naccounts = ["${account}"]\nsince = "${firstDate}"`;
  const webhook = `webhook = { url = "${url}/webhooks", secret_file = "webhook.secret" }`;
  writeFileSync(join(cwd, "relay.toml"), `[[receivers]]\n${receiver}\n${webhook}\n`);
  startProgram(RUBICON, ["relay", "--config", "relay.toml"], operatorToken);

  const sendRequest = async (path: string, method = "POST") =>
    (await fetch(url + path, { method })).json() as Promise<
      Record<string, string> & { problems: string[] }
    >;
  const authorizeOrder = async (order: string, customerIndex: number, amount: number) => {
    const keyPath = `chain/accounts/${customerIndex}.key`;
    const token = await createToken(`--account ${await runRubicon(`address ${keyPath}`)}`);
    return runProgram(process.execPath, [WALLET, keyPath, account, order, `${amount}`], token);
  };
  const orders = ["ride-1", "ride-2", "ride-3", "ride-4"];
  const holds = await Promise.all(
    orders.map((order, index) => authorizeOrder(order, index + 1, 3000)),
  );
  const underpaid = await sendRequest(`/orders?order=ride-2&hold=${holds[0]}&amount=3001`);
  assert.equal(underpaid.error, "the hold has a wrong reference, amount");
  const customers = [];
  for (const [index, order] of orders.entries()) {
    const accepted = await sendRequest(`/orders?order=${order}&hold=${holds[index]}&amount=3000`);
    customers.push(accepted.customer ?? assert.fail(accepted.error));
  }
  const merchantClient = new Client(environment.RUBICON_API, merchantToken);
  await assert.rejects(merchantClient.getStatement(customers[0] ?? ""), AccessError);

  const captures = [
    "ride-1&amount=1850",
    "ride-1&amount=1850",
    "ride-2&amount=3000",
    "ride-3&amount=0",
  ];
  const results = await Promise.all(
    captures.map((query) => sendRequest(`/captures?order=${query}`)),
  );
  assert.deepEqual(
    results.map(({ status }) => status),
    Array(4).fill("settled"),
  );
  assert.match(
    (await sendRequest("/captures?order=ride-4&amount=3001")).error ?? "",
    /at most 3000/,
  );
  const refunds = await Promise.all(
    ["a", "b"].map((id) => sendRequest(`/refunds?order=ride-1&refund=${id}&amount=1000`)),
  );
  assert.deepEqual(refunds.map(({ status, error }) => status ?? error).sort(), [
    "amount is 1000; expected at most 850",
    "settled",
  ]);

  // The back end dies with two operations in flight, and nobody repeats their requests.
  const books = new Books(join(cwd, "books.db"));
  const countPending = () => books.listOperations("status", "pending").length;
  const interrupted = Promise.allSettled(
    ["/captures?order=ride-4&amount=700", "/refunds?order=ride-2&refund=a&amount=55"].map((path) =>
      sendRequest(path),
    ),
  );
  await waitUntil(
    () =>
      books.listOperations("order_id", "ride-2").length +
        books.listOperations("order_id", "ride-4").length ===
      3,
  );
  await stopProcess(server.child, "SIGKILL");
  await interrupted;
  await startServer().waitForUrl();
  await waitUntil(() => countPending() === 0);
  const forged = {
    method: "POST",
    body: '{"type":"entries.retracted","data":{"above_master_height":0}}',
  };
  const headers = {
    "webhook-id": "a",
    "webhook-timestamp": `${Math.floor(Date.now() / 1000)}`,
    "webhook-signature": "v1,AAAA",
  };
  assert.equal((await fetch(`${url}/webhooks`, { ...forged, headers })).status, 400);

  // The test can run across midnight.
  const reconcileDays = () => {
    const dates = new Set([firstDate, new Date().toISOString().slice(0, 10)]);
    return Promise.all(
      [...dates].map((date) => sendRequest(`/reconciliation?date=${date}`, "GET")),
    );
  };
  await waitUntil(() => books.listEntries(0, Date.now()).length >= 5);
  const reports = await reconcileDays();
  const sumField = (name: string) => reports.reduce((sum, report) => sum + Number(report[name]), 0);
  assert.deepEqual(
    reports.flatMap(({ problems }) => problems),
    [],
  );
  assert.deepEqual(["captured", "refunded", "fees"].map(sumField), [5550, 1055, 2]);
  assert.equal(reports.at(-1)?.closing_balance, (await merchantClient.getAccount(account)).balance);
  const operatorClient = new Client(environment.RUBICON_API, operatorToken);
  for (const [index, paid] of [850, 2945, 0, 700].entries()) {
    const { available } = await operatorClient.getAccount(customers[index] ?? "");
    assert.equal(1_000_000_000_000 - Number(available), paid + 2);
  }

  await runRubicon(`pay --from chain/accounts/5.key --to ${account} --amount 1`, operatorToken);
  await waitUntil(() => books.listEntries(0, Date.now()).length === 6);
  const problems = (await reconcileDays()).flatMap((report) => report.problems);
  assert.match(
    problems.join("\n"),
    /^entry \w+, which changes the balance by 1, has no operation\n.* off by 1$/,
  );
});
