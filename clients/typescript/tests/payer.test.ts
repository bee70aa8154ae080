/** Each idempotency key gets a true answer from a healthy devnet. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { promisify } from "node:util";
import Database from "libsql";
import {
  type Action,
  generateKey,
  getAddress,
  IdempotencyConflictError,
  type Order,
  Payer,
  type Result,
  Signer,
} from "../src/index.js";
import { collectItems, createAddress, Devnet, getVariable, waitUntil } from "./devnet.js";

const devnet = await Devnet.start();
const { url } = devnet;
const runCommand = (...parameters: string[]) =>
  promisify(execFile)(getVariable("RUBICON"), [
    ...parameters,
    `--api=${url}`,
    `--state-dir=${devnet.createDirectory()}`,
  ]);

async function openPayer(context: TestContext, path = createStorePath()): Promise<Payer> {
  const payer = await Payer.open(path, { url, lifetimeMs: 6000 });
  context.after(() => payer.close());
  return payer;
}

function createStorePath(): string {
  return join(devnet.createDirectory(), "payments.db");
}

function createOrder(
  idempotencyKey: string,
  signer: Signer,
  to: string,
  amount: bigint | number,
): Order {
  return { idempotencyKey, signer, action: { transfers: [{ to, amount }] } };
}

function summarizeResult({ status, isDebited, reason }: Result): unknown[] {
  return [status, isDebited, reason];
}

const SETTLED = ["settled", true, undefined];

test("a key pays once, and refuses other content", async (context) => {
  const [payer, to, signer] = [
    await openPayer(context),
    createAddress(),
    await devnet.readSigner(0),
  ];
  const order = { ...createOrder("'; -- \"é😀\\\n", signer, to, 250), reference: "invoice 7" };
  const results = await Promise.all(Array.from({ length: 8 }, () => payer.pay(order)));
  const expected = await payer.cancel(order.idempotencyKey);
  assert.deepEqual([...summarizeResult(expected), expected.fee], [...SETTLED, 1n]);
  assert.deepEqual([...results, await payer.pay(order)], Array(9).fill(expected));
  for (const change of [
    { action: { transfers: [{ to, amount: 251 }] } },
    { reference: "invoice 8" },
    { maxFee: 2 },
    { signer: await devnet.readSigner(1) },
  ]) {
    await assert.rejects(payer.pay({ ...order, ...change }), IdempotencyConflictError);
  }
  assert.equal(await devnet.getBalance(to), 250);

  assert.equal(await payer.deleteDecidedKeys(Date.now() - 3_600_000), 0);
  assert.equal(await payer.deleteDecidedKeys(Date.now() + 1), 1);
  assert.equal((await payer.cancel(order.idempotencyKey)).status, "cancelled");
  assert.deepEqual(summarizeResult(await payer.pay(order)), ["cancelled", false, undefined]);
});

test("every action runs, and failures are final", async (context) => {
  const [payer, to] = [await openPayer(context), createAddress()];
  const keys = [generateKey(), generateKey(), generateKey()];
  const [oldIssuer, closed] = [await devnet.readSigner("issuer"), await devnet.readSigner(2)];
  const issuer = new Signer(keys.slice(0, 2), oldIssuer.account);
  const payActions = (prefix: string, pairs: [Signer, Action][]) => {
    const orders = pairs.map(([signer, action], index) => ({
      idempotencyKey: prefix + index,
      signer,
      action,
    }));
    return collectItems(payer.payAll(orders));
  };
  const firstResults = await payActions("first", [
    [oldIssuer, { set_keys: { keys: keys.map(getAddress), threshold: 2 } }],
    [closed, { close: true }],
    [await devnet.readSigner(3), { forwarding: { to, share_basis_points: 5000 } }],
  ]);
  assert.deepEqual(firstResults.map(summarizeResult), Array(3).fill(SETTLED));
  assert.equal((await payer.client.getAccount(issuer.account)).next_key_sequence, 1);
  const pairs: [Signer, Action][] = [
    [issuer, { mint: { to, amount: "900" } }],
    [issuer, { burn: 200n }],
    [
      await devnet.readSigner(4),
      { transfers: [to, closed.account].map((to) => ({ to, amount: 1 })) },
    ],
    [await devnet.readSigner(5), { transfers: [{ to, amount: 2n ** 63n }] }],
    [new Signer(generateKey()), { transfers: [{ to, amount: 1 }] }],
  ];
  const results = await payActions("second", pairs);
  assert.deepEqual(results.map(summarizeResult), [
    SETTLED,
    SETTLED,
    ["bounced", true, undefined],
    ["failed", false, "insufficient_funds"],
    ["refused", null, "unknown_sender"],
  ]);
  assert.deepEqual(results[2]?.bouncedTransfers, [1]);
  assert.deepEqual(await payActions("second", pairs), results);

  const order = {
    idempotencyKey: "old key",
    signer: oldIssuer,
    action: { mint: { to, amount: 50 } },
  };
  assert.equal((await payer.pay(order)).reason, "bad_signature");
  assert.equal((await payer.pay({ ...order, signer: issuer })).status, "settled");
  assert.equal(await devnet.getBalance(to), 951);
});

test("a payment that another store superseded is signed again", async (context) => {
  const [first, second] = [await openPayer(context), await openPayer(context)];
  const [to, signer] = [createAddress(), await devnet.readSigner(6)];
  for (const [index, payer] of [first, second, first, second].entries()) {
    const result = await payer.pay(createOrder(`${index}`, signer, to, 10 ** index));
    assert.equal(result.status, "settled");
  }
  assert.equal(await devnet.getBalance(to), 1111);
});

test("a refused payment is undecided until it is cancelled", async (context) => {
  const payer = await openPayer(context);
  const order = {
    ...createOrder("cheap", await devnet.readSigner(7), createAddress(), 1),
    maxFee: 0,
  };
  assert.deepEqual(summarizeResult(await payer.pay(order)), ["refused", null, "fee_too_high"]);
  assert.deepEqual(await payer.listUndecidedKeys(), ["cheap"]);
  const result = await payer.cancel("cheap");
  assert.deepEqual(summarizeResult(result), ["cancelled", false, undefined]);
  assert.deepEqual(await payer.pay(order), result);
  assert.deepEqual(await payer.listUndecidedKeys(), []);
});

test("invalid orders store nothing", async (context) => {
  const [payer, to] = [await openPayer(context), createAddress()];
  const order = createOrder("key", await devnet.readSigner(8), to, 1);
  const cases: [Partial<Order>, RegExp][] = [
    [{ idempotencyKey: "" }, /idempotencyKey/],
    [{ idempotencyKey: "\ud800" }, /idempotencyKey/],
    [{ action: { transfers: [] } }, /transfers is 0/],
    [{ action: { burn: 0 } }, /amount is 0/],
    [{ action: { burn: 2 ** 53 } }, /amount is 9007/],
    [{ action: { burn: "0x10" } }, /amount is 0x10/],
    [{ action: { burn: 1, close: true } }, /expected one of/],
    [{ action: { set_keys: { keys: [to], threshold: 2 } } }, /threshold is 2/],
    [{ reference: "é".repeat(33) }, /reference is 66/],
    [{ maxFee: -1 }, /maxFee is -1/],
  ];
  for (const [change, message] of cases)
    await assert.rejects(payer.pay({ ...order, ...change }), message);
  const results = payer.payAll([order, { ...order, idempotencyKey: "" }]);
  assert.equal((await results.next()).value?.status, "settled");
  await assert.rejects(results.next(), /idempotencyKey/);
  await payer.close();
  await assert.rejects(payer.pay(order), /closed/);
});

const INVALID_CHANGES: [string, Partial<Order>, RegExp][] = [
  ["a sparse array of transfers", { action: { transfers: Array(2) } }, /transfers\[0\]/],
  ["a reference with a lone surrogate", { reference: "a😀".slice(0, 2) }, /reference is/],
];
for (const [description, change, message] of INVALID_CHANGES) {
  test(`${description} stores nothing`, async (context) => {
    const payer = await openPayer(context);
    const order = createOrder("key", await devnet.readSigner(10), createAddress(), 1);
    await assert.rejects(payer.pay({ ...order, ...change }), message);
    assert.equal((await payer.pay(order)).status, "settled");
  });
}

test("foreign files and chains are refused", async (context) => {
  const [storePath, shopPath] = [createStorePath(), createStorePath()];
  await openPayer(context, storePath);
  new Database(storePath).exec("UPDATE chain SET id = x'00'");
  await assert.rejects(Payer.open(storePath, { url }), /belongs to chain 00/);
  new Database(shopPath).exec("CREATE TABLE orders (item)");
  await assert.rejects(Payer.open(shopPath, { url }), /expected a payment store/);
  await assert.rejects(Payer.open(createStorePath(), { url, chainId: "00" }), /expected 00/);
});

test("a payment is not sent while the store is locked or fails", async (context) => {
  const [path, to, signer] = [createStorePath(), createAddress(), await devnet.readSigner(9)];
  const [payer, connection] = [await openPayer(context, path), new Database(path)];
  const shortTimeoutPayer = await Payer.open(path, { url, timeoutMs: 2000 });
  context.after(() => shortTimeoutPayer.close());
  const order = createOrder("key", signer, to, 5);
  connection.exec("BEGIN IMMEDIATE");
  assert.match((await shortTimeoutPayer.pay(order)).message, /holds the store's lock/);
  connection.exec(
    "CREATE TRIGGER fault BEFORE INSERT ON accounts BEGIN SELECT RAISE(ABORT, 'full'); END; COMMIT",
  );
  await assert.rejects(payer.pay(order), /full/);
  connection.exec("PRAGMA busy_timeout = 60000; DROP TRIGGER fault");
  assert.equal((await payer.pay(createOrder("next", signer, to, 100))).status, "settled");
  assert.equal(await devnet.getBalance(to), 100);
  assert.equal((await payer.pay(order)).status, "settled");
});

test("the default maxFee follows a change of the fee", async (context) => {
  const [payer, to, signer] = [
    await openPayer(context),
    createAddress(),
    await devnet.readSigner(11),
  ];
  const staleChain = await payer.client.getChain();
  await runCommand("reconfigure", `--deployment=${devnet.directory}`, "--fee=5");
  await waitUntil(async () => (await devnet.client.getChain()).fee === "5");
  context.mock.method(payer.client, "getChain", async () => staleChain, { times: 1 });
  const { status, fee } = await payer.pay(createOrder("key", signer, to, 10));
  assert.deepEqual([status, fee, await devnet.getBalance(to)], ["settled", 5n, 10]);
});
