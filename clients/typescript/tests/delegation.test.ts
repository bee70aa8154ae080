/** Holds, refunds, grants, controls and the feed. `examples/merchant` tests read tokens. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { type Action, generateKey, getAddress, Payer, readKeyFile, Signer } from "../src/index.js";
import { collectItems, createAddress, Devnet } from "./devnet.js";

const devnet = await Devnet.start();
const { client, url } = devnet;
const payer = await Payer.open(join(devnet.createDirectory(), "payments.db"), { url });
after(() => payer.close());

async function settleOrder(
  idempotencyKey: string,
  signer: Signer,
  action: Action,
): Promise<string> {
  const { status, reason, id } = await payer.pay({ idempotencyKey, signer, action });
  assert.equal(status, "settled", `${idempotencyKey}: ${reason}`);
  return id;
}

function createOrders(name: string, count: number, signer: Signer, action: Action) {
  return Array.from({ length: count }, (_, index) => ({
    idempotencyKey: `${name}-${index}`,
    signer,
    action,
  }));
}

test("a hold is captured once with the payee's current keys, and refunded", async () => {
  const [rider, oldTaxi, newKey] = [
    await devnet.readSigner(0),
    await devnet.readSigner(1),
    generateKey(),
  ];
  await settleOrder("keys", oldTaxi, { set_keys: { threshold: 1, keys: [getAddress(newKey)] } });
  const [taxi, capturer] = [new Signer(newKey, oldTaxi.account), new Signer(newKey, rider.account)];
  const authorization = await client.createAuthorization(taxi.account, 3000n, 3600);
  const hold_id = await settleOrder("hold-0", rider, authorization);
  const unusedId = await settleOrder("hold-1", rider, authorization);
  const before = await client.getAccount(rider.account);
  assert.equal(BigInt(before.balance) - BigInt(before.available), 6000n);

  const captures = createOrders("fare", 2, capturer, {
    capture: { hold_id, to: taxi.account, amount: 1850 },
  });
  const results = await collectItems(payer.payAll(captures));
  assert.deepEqual(
    results.map(({ status, isDebited, reason }) => [status, isDebited, reason]).sort(),
    [
      ["cancelled", false, "not_permitted"],
      ["settled", true, undefined],
    ],
  );
  assert.deepEqual(await collectItems(payer.payAll(captures)), results);
  await settleOrder("void", capturer, { void: { hold_id: unusedId } });
  const payment_id = results.find((result) => result.isDebited)?.id ?? assert.fail();
  await settleOrder("refund", taxi, { refund: { payment_id, to: rider.account, amount: 200 } });
  assert.equal(
    BigInt((await client.getAccount(rider.account)).available),
    BigInt(before.balance) - 1650n,
  );

  const changes = [];
  for await (const { entries } of client.watchFeed({ accounts: [taxi.account] })) {
    changes.push(...entries.map((entry) => entry.change));
    if (changes.length >= 3) break;
  }
  assert.deepEqual(changes, ["-1", "1850", "-201"]);
  await assert.rejects(
    client.watchFeed({ all_accounts: true, cursor: "00" }).next(),
    /no feed cursor/,
  );
});

test("a granted key pays concurrently up to its limit", async () => {
  const [customer, key] = [await devnet.readSigner(2), generateKey()];
  const [biller, to] = [new Signer(key, customer.account), getAddress(key)];
  const grant_id = await settleOrder("grant", customer, {
    grant: { key: to, limit: 1102, period_s: 3600, to },
  });
  const action = { transfers: [{ to, amount: 10 }], grant_id };
  const orders = [
    ...createOrders("bill", 100, biller, action),
    ...createOrders("own", 100, customer, { transfers: [{ to, amount: 1 }] }),
  ];
  const results = await collectItems(payer.payAll(orders));
  assert.deepEqual(new Set(results.map((result) => result.status)), new Set(["settled"]));
  const excess = await payer.pay({ idempotencyKey: "excess", signer: biller, action });
  assert.deepEqual([excess.status, excess.reason], ["failed", "limit_exceeded"]);
  await settleOrder("revoke", customer, { revoke: { key: to } });
  for (const id of [grant_id, "0".repeat(64)]) {
    const refusal = await payer.pay({
      idempotencyKey: id,
      signer: biller,
      action: { ...action, grant_id: id },
    });
    assert.deepEqual([refusal.status, refusal.reason], ["refused", "not_permitted"]);
  }
  assert.equal(await devnet.getBalance(to), 1100);
});

test("a controller freezes, seizes and unfreezes", async () => {
  const [owner, court, absent] = [await devnet.readSigner(3), createAddress(), createAddress()];
  const key = await readKeyFile(devnet.getKeyPath("controller"));
  const controller = new Signer(key, owner.account);
  await settleOrder("freeze", controller, { freeze: true });
  const seizures = createOrders("seize", 3, controller, { seize: { to: court, amount: 100 } });
  const results = await collectItems(payer.payAll([...seizures, ...seizures]));
  assert.deepEqual(
    results.map((result) => result.status),
    Array(6).fill("settled"),
  );
  await settleOrder("unfreeze", controller, { unfreeze: true });
  assert.equal(await devnet.getBalance(court), 300);
  await settleOrder("absent", new Signer(key, absent), { freeze: true });
  assert((await client.getAccount(absent)).is_frozen);
});

test("an action that the chain cannot decode is not stored", async () => {
  const signer = await devnet.readSigner(4);
  const [to, id] = [signer.account, "a".repeat(64)];
  const cases: [unknown, RegExp][] = [
    [{ authorize: { to, amount: 1, duration_s: 31 * 86_400 + 1 } }, /duration_s/],
    [
      { authorize: { to, amount: 1, duration_s: 1, capture_keys: { threshold: 2, keys: [to] } } },
      /threshold/,
    ],
    [{ capture: { hold_id: id, to, amount: 0 } }, /amount/],
    [{ void: { hold_id: id.slice(2) } }, /hold_id/],
    [{ refund: { payment_id: id, to, amount: 1 }, grant_id: "" }, /grant_id/],
    [{ burn: 1, grant_id: id }, /expected transfers or refund/],
    [{ grant: { key: to, limit: 1, period_s: 2 ** 32 } }, /period_s/],
    [{ grant: { key: to, limit: 1, period_s: 1, expires_at_ms: 0 } }, /expires_at_ms/],
    [{ freeze: false }, /freeze is false/],
  ];
  for (const [action, expected] of cases) {
    await assert.rejects(
      payer.pay({ idempotencyKey: "invalid", signer, action: action as Action }),
      expected,
    );
  }
  assert(!(await payer.listUndecidedKeys()).includes("invalid"));
});
