/** The merchant's own records. Every method commits before it returns. */

import Database from "libsql";
import type { Schemas } from "rubicon-pay";

export type Entry = Schemas["EntryJson"];

export interface Order {
  id: string;
  customer: string;
  hold_id: string;
  held_amount: string;
}

/** A capture, void or refund. It is recorded before it is paid, and `key` is its idempotency key. */
export interface Operation {
  key: string;
  order_id: string;
  kind: "capture" | "void" | "refund";
  /** Amounts are decimal strings, because they can exceed 2^53. */
  amount: string;
  /** `pending`, or the payer's deciding status. */
  status: string;
  payment_id: string;
  decided_at_ms: number;
}

const SCHEMA = `
  PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
  CREATE TABLE IF NOT EXISTS orders (id TEXT PRIMARY KEY, customer TEXT, hold_id TEXT, held_amount TEXT);
  CREATE TABLE IF NOT EXISTS operations (key TEXT PRIMARY KEY, order_id TEXT, kind TEXT, amount TEXT,
    status TEXT, payment_id TEXT, decided_at_ms INTEGER);
  CREATE INDEX IF NOT EXISTS operations_by_order ON operations (order_id);
  CREATE INDEX IF NOT EXISTS operations_by_payment ON operations (payment_id);
  CREATE TABLE IF NOT EXISTS entries (id TEXT PRIMARY KEY, payment_id TEXT, master_height INTEGER,
    chain_time_ms INTEGER, json TEXT);
  CREATE INDEX IF NOT EXISTS entries_by_time ON entries (chain_time_ms);
  CREATE INDEX IF NOT EXISTS entries_by_payment ON entries (payment_id)`;

export class Books {
  readonly #database: Database.Database;

  constructor(path: string) {
    this.#database = new Database(path);
    this.#database.exec(SCHEMA);
  }

  #selectRows<Row>(query: string, ...values: unknown[]): Row[] {
    return this.#database.prepare(query).all(values) as Row[];
  }

  #changeRows(statement: string, ...values: unknown[]): void {
    this.#database.prepare(statement).run(values);
  }

  findOrder(id: string): Order | undefined {
    return this.#selectRows<Order>("SELECT * FROM orders WHERE id = ?", id)[0];
  }

  /** Does nothing if the order exists. */
  addOrder({ id, customer, hold_id, held_amount }: Order): void {
    this.#changeRows(
      "INSERT OR IGNORE INTO orders VALUES (?, ?, ?, ?)",
      id,
      customer,
      hold_id,
      held_amount,
    );
  }

  listOperations(column: "order_id" | "payment_id" | "status", value: string): Operation[] {
    return this.#selectRows(`SELECT * FROM operations WHERE ${column} = ?`, value);
  }

  saveOperation({
    key,
    order_id,
    kind,
    amount,
    status,
    payment_id,
    decided_at_ms,
  }: Operation): void {
    const values = [key, order_id, kind, amount, status, payment_id, decided_at_ms];
    this.#changeRows("REPLACE INTO operations VALUES (?, ?, ?, ?, ?, ?, ?)", ...values);
  }

  /** Lists the operations that settled in a period and should have an entry, but have none. */
  listOperationsWithoutEntry(fromMs: number, toMs: number): Operation[] {
    return this.#selectRows(
      `SELECT * FROM operations WHERE status = 'settled' AND kind != 'void'
       AND decided_at_ms >= ? AND decided_at_ms < ?
       AND NOT EXISTS (SELECT * FROM entries WHERE entries.payment_id = operations.payment_id)`,
      fromMs,
      toMs,
    );
  }

  /** Ignores an entry that is delivered again. */
  addEntries(entries: Entry[]): void {
    this.#changeRows(
      `INSERT OR IGNORE INTO entries SELECT value->>'id', value->>'payment_id',
       value->>'master_height', value->>'chain_time_ms', value FROM json_each(?)`,
      JSON.stringify(entries),
    );
  }

  retractEntries(aboveMasterHeight: number): void {
    this.#changeRows("DELETE FROM entries WHERE master_height > ?", aboveMasterHeight);
  }

  listEntries(fromMs: number, toMs: number): Entry[] {
    const query = "SELECT json FROM entries WHERE chain_time_ms >= ? AND chain_time_ms < ?";
    return this.#selectRows<{ json: string }>(query, fromMs, toMs).map(({ json }) =>
      JSON.parse(json),
    );
  }
}
