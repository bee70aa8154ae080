/** Compares three records of one period: the operations, the webhooks and the account's statement. */

import { isDeepStrictEqual } from "node:util";
import type { Client } from "rubicon-pay";
import type { Books, Entry } from "./books.js";

export interface Report {
  opening_balance: bigint;
  captured: bigint;
  refunded: bigint;
  fees: bigint;
  closing_balance: bigint;
  /** If it is empty, `opening_balance + captured - refunded - fees` is `closing_balance`. */
  problems: string[];
}

export async function reconcilePeriod(
  client: Client,
  books: Books,
  account: string,
  fromMs: number,
  toMs: number,
): Promise<Report> {
  const statement = new Map<string, Entry>();
  let opening: string | null | undefined;
  let closing: string | null | undefined;
  const query = { from_time_ms: fromMs, to_time_ms: toMs, limit: 1000 };
  for await (const page of client.iterateStatement(account, query)) {
    opening ??= page.opening_balance;
    closing = page.closing_balance;
    // The feed has no balances.
    for (const { balance, ...entry } of page.entries) statement.set(entry.id, entry);
  }
  if (opening == null || closing == null) throw new Error("the indexer has no balances yet");

  const totals = { captured: 0n, refunded: 0n, fees: 0n };
  const problems = [];
  for (const entry of books.listEntries(fromMs, toMs)) {
    if (!isDeepStrictEqual(entry, statement.get(entry.id))) {
      problems.push(`entry ${entry.id} differs from the statement`);
    }
    statement.delete(entry.id);
    const [operation] = books.listOperations("payment_id", entry.payment_id);
    if (operation?.amount !== entry.amount) {
      problems.push(
        `entry ${entry.id}, which changes the balance by ${entry.change}, has no operation`,
      );
      continue;
    }
    const movedAmount = BigInt(entry.change) + BigInt(entry.fee);
    if (operation.kind === "capture") totals.captured += movedAmount;
    else totals.refunded -= movedAmount;
    totals.fees += BigInt(entry.fee);
  }
  for (const id of statement.keys()) problems.push(`no webhook has delivered entry ${id}`);
  for (const { key } of books.listOperationsWithoutEntry(fromMs, toMs)) {
    problems.push(`operation ${key} has settled, but has no entry`);
  }
  const difference =
    BigInt(closing) - (BigInt(opening) + totals.captured - totals.refunded - totals.fees);
  if (difference !== 0n) problems.push(`the closing balance is off by ${difference}`);
  return {
    opening_balance: BigInt(opening),
    ...totals,
    closing_balance: BigInt(closing),
    problems,
  };
}
