export type { Action, Amount, GrantTerms, HoldTerms } from "./actions.js";
export { decodeAddress, encodeAddress, getFeePool } from "./addresses.js";
export { Client, type FeedQuery, type Schemas, type StatementQuery } from "./client.js";
export { AccessError, ApiError, HistoryDroppedError, IdempotencyConflictError } from "./errors.js";
export type { Order } from "./orders.js";
export { Payer, type PayerOptions } from "./payer.js";
export type { Reason, Result, Status } from "./results.js";
export { generateKey, getAddress, readKeyFile, Signer } from "./signer.js";
