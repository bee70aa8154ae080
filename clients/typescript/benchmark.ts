/** Measures one payer against a devnet, and checks that the senders paid exactly once. */

import { randomUUID } from "node:crypto";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { generateKey, getAddress, type Order, Payer, readKeyFile, Signer } from "./src/index.js";

const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    api: { type: "string" },
    payments: { type: "string", default: "100000" },
    senders: { type: "string", default: "8" },
    recipients: { type: "string", default: "1000" },
    transfers: { type: "string", default: "1" },
    store: { type: "string" },
  },
});
const [accountsDirectory] = positionals;
if (!accountsDirectory || !options.api) throw new Error("expected ACCOUNTS_DIRECTORY and --api");
const [count, width] = [Number(options.payments), Number(options.transfers)];
const signers = await Promise.all(
  Array.from({ length: Number(options.senders) }, async (_, index) => {
    return new Signer(await readKeyFile(join(accountsDirectory, `${index}.key`)));
  }),
);
const recipients = Array.from({ length: Number(options.recipients) }, () =>
  getAddress(generateKey()),
);

function* createOrders(): Generator<Order> {
  for (let index = 0; index < count; index++) {
    // A few senders are far busier than the rest.
    const signer = signers[Math.floor((signers.length + 1) ** Math.random()) - 1] as Signer;
    const transfers = Array.from({ length: width }, (_, offset) => {
      return { to: recipients[(index * width + offset) % recipients.length] as string, amount: 1n };
    });
    const idempotencyKey = randomUUID();
    yield { idempotencyKey, signer, action: { transfers }, reference: idempotencyKey };
  }
}

async function sumBalances(payer: Payer): Promise<bigint> {
  const accounts = await Promise.all(
    signers.map(({ account }) => payer.client.getAccount(account)),
  );
  return accounts.reduce((sum, { balance }) => sum + BigInt(balance), 0n);
}

const directory = await mkdtemp(join(tmpdir(), "rubicon-"));
const payer = await Payer.open(options.store ?? join(directory, "payments.db"), {
  url: options.api,
});
const openingBalance = await sumBalances(payer);
const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
const statuses: Record<string, number> = {};
for await (const { status } of payer.payAll(createOrders())) {
  statuses[status] = (statuses[status] ?? 0) + 1;
}
await payer.close();
const { user, system } = process.cpuUsage(startUsage);
const report = {
  statuses,
  payments_per_s: Math.round((1000 * count) / (performance.now() - startTime)),
  cpu_us_per_payment: Math.round((user + system) / count),
  peak_rss_mib: process.resourceUsage().maxRSS >> 10,
};
console.log(JSON.stringify(report));
await rm(directory, { recursive: true });
const expectedCost = BigInt(count * width) * (1n + BigInt((await payer.client.getChain()).fee));
const cost = openingBalance - (await sumBalances(payer));
if (cost !== expectedCost) throw new Error(`the senders paid ${cost}; expected ${expectedCost}`);
