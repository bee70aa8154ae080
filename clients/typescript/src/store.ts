/** The SQLite file of signed payments, as `docs/integration/idempotency.md` describes it. Bytes pass as hex. */

import { writeFile } from "node:fs/promises";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Worker } from "node:worker_threads";
import { Semaphore } from "./concurrency.js";
import type { Reply, Statement } from "./store-worker.js";

const APPLICATION_ID = 0x52554250;
const FORMAT_VERSION = 1;
const BUSY_RETRY_DELAY_MS = 10;
const DELETE_BATCH_SIZE = 4096;
const SETTINGS = `
  PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
  PRAGMA temp_store = MEMORY; PRAGMA cache_size = -32768; PRAGMA wal_autocheckpoint = 16384`;
// The last two writes also sync a commit whose process was killed before its own sync.
const SCHEMA = `
  CREATE TABLE IF NOT EXISTS chain (id BLOB NOT NULL);
  CREATE TABLE IF NOT EXISTS accounts (address BLOB PRIMARY KEY, next_sequence INTEGER NOT NULL)
    WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS orders (number INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE,
    digest BLOB, id BLOB, payment BLOB, result BLOB, decided_at_ms INTEGER);
  PRAGMA application_id = ${APPLICATION_ID}; PRAGMA user_version = ${FORMAT_VERSION}`;
const READ_HEADER = `SELECT application_id || ' ' || user_version || ' ' ||
  (SELECT count(*) > 0 FROM sqlite_schema) FROM pragma_application_id, pragma_user_version`;
const READ_BATCH = `SELECT json_array(
  (SELECT json_group_array(json_array(key, iif(digest IS NULL, NULL, lower(hex(digest))),
     lower(hex(id)), hex(payment), iif(result IS NULL, NULL, hex(result))))
   FROM orders WHERE key IN (SELECT value FROM json_each(?1, '$.keys'))),
  (SELECT json_group_array(json_array(lower(hex(address)), CAST(next_sequence AS TEXT)))
   FROM accounts WHERE address IN (SELECT unhex(value) FROM json_each(?1, '$.senders'))))`;
const WRITE_ROWS = `INSERT INTO orders (key, digest, id, payment, result, decided_at_ms)
  SELECT value->>0, unhex(value->>1), unhex(value->>2), unhex(value->>3), unhex(value->>4), value->>5
  FROM json_each(?) WHERE true
  ON CONFLICT (key) DO UPDATE SET id = excluded.id, payment = excluded.payment,
    result = excluded.result, decided_at_ms = excluded.decided_at_ms`;
const WRITE_EXECUTIONS = `UPDATE orders
  SET payment = x'', result = unhex(value->>2), decided_at_ms = value->>3
  FROM json_each(?) WHERE orders.key = value->>0 AND orders.id = unhex(value->>1) AND result IS NULL`;
const WRITE_SEQUENCES = `REPLACE INTO accounts
  SELECT unhex(value->>0), CAST(value->>1 AS INTEGER) FROM json_each(?)`;
const DELETE_KEYS = `DELETE FROM orders WHERE number IN
  (SELECT number FROM orders WHERE decided_at_ms < CAST(? AS INTEGER) LIMIT ${DELETE_BATCH_SIZE})`;

/** The state of one idempotency key. A key that was cancelled before use has only `result`. */
export interface Row {
  digest: string | null;
  id: string;
  payment: string;
  /** An encoded PaymentResult, once the key is decided. */
  result: string | null;
}

export type Execution = [key: string, id: string, result: string];

/** Another connection held the store's lock. */
export class BusyError extends Error {}

export class Store {
  readonly #worker: Worker;
  readonly #lock = new Semaphore(1);
  readonly #replyHandlers: ((reply: Reply) => void)[] = [];
  #failure: Reply | undefined;

  private constructor(private readonly path: string) {
    // Options such as --input-type apply only to the main thread's script.
    const options = { workerData: path, execArgv: [] };
    this.#worker = new Worker(new URL("./store-worker.js", import.meta.url), options);
    this.#worker.on("message", (reply: Reply) => this.#replyHandlers.shift()?.(reply));
    this.#worker.on("error", (error) => this.#failRequests(error.message));
    this.#worker.on("exit", () => this.#failRequests("the store is closed"));
  }

  /** Creates the tables. Throws if the file has another format or chain. */
  static async open(path: string, chainId: string, timeoutMs: number): Promise<Store> {
    // A signed payment is valid for whoever reads it.
    await writeFile(path, "", { flag: "wx", mode: 0o600 }).catch((error) => {
      if (error.code !== "EEXIST") throw error;
    });
    const [store, deadline] = [new Store(resolve(path)), performance.now() + timeoutMs];
    for (;;) {
      try {
        await store.#createTables(chainId);
        return store;
      } catch (error) {
        if (!(error instanceof BusyError) || performance.now() > deadline) {
          await store.close();
          throw error;
        }
        await sleep(BUSY_RETRY_DELAY_MS);
      }
    }
  }

  async #createTables(chainId: string): Promise<void> {
    const header = await this.#execute<string>([READ_HEADER]);
    if (header !== "0 0 0" && header !== `${APPLICATION_ID} ${FORMAT_VERSION} 1`) {
      const [applicationId, version] = header.split(" ");
      throw new Error(
        `${this.path} has application_id ${applicationId} and user_version ${version}; ` +
          `expected a payment store with ${APPLICATION_ID} and ${FORMAT_VERSION}`,
      );
    }
    await this.#execute([SETTINGS]);
    const storedId = await this.runTransaction(() =>
      this.#execute<string>(
        ["BEGIN IMMEDIATE"],
        [SCHEMA],
        ["INSERT INTO chain SELECT unhex(?) WHERE NOT EXISTS (SELECT * FROM chain)", chainId],
        ["COMMIT"],
        ["SELECT lower(hex(id)) FROM chain"],
      ),
    );
    if (storedId !== chainId) {
      throw new Error(
        `${this.path} belongs to chain ${storedId}, but the gateway serves ${chainId}`,
      );
    }
  }

  #failRequests(message: string): void {
    this.#failure ??= { message, isBusy: false };
    for (const handleReply of this.#replyHandlers.splice(0)) handleReply(this.#failure);
  }

  async #execute<Value>(...statements: Statement[]): Promise<Value> {
    const reply =
      this.#failure ??
      (await new Promise<Reply>((resolve) => {
        this.#replyHandlers.push(resolve);
        this.#worker.postMessage(statements);
      }));
    if ("value" in reply) return reply.value as Value;
    throw new (reply.isBusy ? BusyError : Error)(`${this.path}: ${reply.message}`);
  }

  /** Runs `task`, which must begin and commit a transaction, or throw. */
  runTransaction<Value>(task: () => Promise<Value>): Promise<Value> {
    return this.#lock.run(async () => {
      try {
        return await task();
      } catch (error) {
        await this.#execute(["ROLLBACK"]);
        throw error;
      }
    });
  }

  /** Excludes every other writer, and returns the existing rows and sequence numbers. */
  async beginBatch(
    keys: string[],
    senders: string[],
  ): Promise<{ rows: Map<string, Row>; sequences: Map<string, bigint> }> {
    const query = JSON.stringify({ keys, senders });
    const text = await this.#execute<string>(["BEGIN IMMEDIATE"], [READ_BATCH, query]);
    type Columns = [string, Row["digest"], string, string, Row["result"]];
    const [rows, sequences]: [Columns[], [string, string][]] = JSON.parse(text);
    return {
      rows: new Map(
        rows.map(([key, digest, id, payment, result]) => [key, { digest, id, payment, result }]),
      ),
      sequences: new Map(sequences.map(([sender, sequence]) => [sender, BigInt(sequence)])),
    };
  }

  /** Writes the changes, and resolves once they are durable. */
  commitBatch(
    rows: Map<string, Row>,
    executions: Execution[],
    nextSequences: Map<string, bigint>,
  ): Promise<void> {
    const nowMs = Date.now();
    const columns = Array.from(rows, ([key, { digest, id, payment, result }]) => {
      return [key, digest, id, payment, result, result === null ? null : nowMs];
    });
    const sequences = Array.from(nextSequences, ([sender, sequence]) => [sender, `${sequence}`]);
    return this.#execute(
      [WRITE_ROWS, JSON.stringify(columns)],
      [WRITE_EXECUTIONS, JSON.stringify(executions.map((execution) => [...execution, nowMs]))],
      [WRITE_SEQUENCES, JSON.stringify(sequences)],
      ["COMMIT"],
    );
  }

  async listUndecidedKeys(): Promise<string[]> {
    const query = "SELECT json_group_array(key ORDER BY number) FROM orders WHERE result IS NULL";
    return JSON.parse(await this.#lock.run(() => this.#execute<string>([query])));
  }

  async deleteDecidedKeys(beforeMs: number): Promise<number> {
    for (let totalCount = 0; ;) {
      const count = await this.#lock.run(() => this.#execute<number>([DELETE_KEYS, `${beforeMs}`]));
      totalCount += count;
      if (count < DELETE_BATCH_SIZE) return totalCount;
    }
  }

  async close(): Promise<void> {
    await this.#lock.run(() => this.#execute(["CLOSE"])).catch(() => undefined);
    await this.#worker.terminate();
  }
}
