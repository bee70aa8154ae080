/** A customer's side: authorizes an order, and prints the hold's id. Usage: KEY_FILE MERCHANT ORDER AMOUNT */

import { Payer, readKeyFile, Signer } from "rubicon-pay";

const HOLD_DURATION_S = 7 * 86_400;

const [keyPath = "", to = "", orderId = "", amount = ""] = process.argv.slice(2);
const { RUBICON_API: url, RUBICON_TOKEN: token } = process.env;
const payer = await Payer.open("wallet.db", { url, token });
const { status, reason, id } = await payer.pay({
  idempotencyKey: `${to}/${orderId}`,
  signer: new Signer(await readKeyFile(keyPath)),
  // This merchant's address is its only key.
  action: { authorize: { to, amount, duration_s: HOLD_DURATION_S, capture_keys: null } },
  reference: orderId,
});
await payer.close();
if (status !== "settled") throw new Error(`the authorization is ${status}: ${reason}`);
console.log(id);
