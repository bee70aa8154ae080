/** Pays `order-N` for each N in a range, with the amount N + 1, and prints each result. */

import { Payer, readKeyFile, Signer } from "rubicon-pay";

const [url, storePath = "", keyPath = "", to = "", start, end] = process.argv.slice(2);
const signer = new Signer(await readKeyFile(keyPath));
const orders = Array.from({ length: Number(end) - Number(start) }, (_, offset) => {
  const index = Number(start) + offset;
  return {
    idempotencyKey: `order-${index}`,
    signer,
    action: { transfers: [{ to, amount: index + 1 }] },
  };
});
const payer = await Payer.open(storePath, { url, timeoutMs: 180_000 });
for await (const { idempotencyKey, status, id } of payer.payAll(orders)) {
  console.log(idempotencyKey, status, id);
}
await payer.close();
