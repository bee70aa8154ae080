/** The thread that owns the SQLite connection, so that locks and syncs block no event loop. */

import { parentPort, workerData } from "node:worker_threads";
import Database from "libsql";
import { convertToError } from "./errors.js";

/** SQL, and the value of its only parameter. */
export type Statement = [sql: string, parameter?: string];
/** The first value that the last statement returned, or the first error. */
export type Reply = { value: unknown } | { message: string; isBusy: boolean };

const BUSY_TIMEOUT_MS = 250;
const statements = new Map<string, Database.Statement>();
let connection: Database.Database | undefined;

function executeStatement([sql, parameter]: Statement): unknown {
  if (!connection) {
    connection = new Database(workerData as string);
    connection.exec(`PRAGMA busy_timeout = ${BUSY_TIMEOUT_MS}`);
  }
  if (sql === "ROLLBACK" && !connection.inTransaction) return undefined;
  if (sql === "CLOSE") return void connection.close();
  if (parameter === undefined && !sql.startsWith("SELECT")) return void connection.exec(sql);
  const statement = statements.get(sql) ?? connection.prepare(sql);
  statements.set(sql, statement);
  const parameters = parameter === undefined ? [] : [parameter];
  if (!sql.startsWith("SELECT")) return statement.run(parameters).changes;
  // Unlike `get`, this always finishes the statement, which ends its read transaction.
  return (statement.raw().all(parameters) as unknown[][])[0]?.[0];
}

parentPort?.on("message", (request: Statement[]) => {
  let reply: Reply;
  try {
    reply = { value: request.map(executeStatement).at(-1) };
  } catch (thrown) {
    const { message, code } = convertToError(thrown) as Error & { code?: string };
    statements.clear();
    reply = { message, isBusy: code?.startsWith("SQLITE_BUSY") ?? false };
  }
  parentPort?.postMessage(reply);
});
