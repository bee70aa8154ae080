// The parts that several pages share.

import { createElement, createLine, createLink, createTable } from "./elements.js";
import { escapeInvisible, formatAmount, formatCount, formatDuration, formatName, formatTime } from "./formats.js";
import { getStatus } from "./status.js";

/** A state that is this far behind the master chain is marked as old. */
const MAX_STATE_AGE_MS = 5000;
const MAX_LISTED_TRANSFERS = 3;
const ACTIONS_WITHOUT_AMOUNT = ["close", "set_forwarding", "set_keys", "void", "grant", "revoke", "freeze", "unfreeze"];

/** @param {string} text */
const abbreviateId = (text) => `${text.slice(0, 10)}…${text.slice(-6)}`;
/** @param {string | null | undefined} address */
export const linkFullAccount = (address) => (address ? createLink(`accounts/${address}`, address) : "");
/** @param {string | undefined} address */
export const linkAccount = (address) => (address ? createLink(`accounts/${address}`, abbreviateId(address)) : "");
/** @param {string} id */
export const linkPayment = (id) => createLink(`payments/${id}`, abbreviateId(id));

/** With `paymentId`, the block opens at that payment's messages. @param {BlockId} block @param {string} [paymentId] */
export function linkBlock({ shard, height }, paymentId) {
  if (height === 0) return `the genesis of shard ${shard}`;
  return createLink(`shards/${shard}/blocks/${height}${paymentId ? `/payments/${paymentId}` : ""}`, `block ${height} of shard ${shard}`);
}

/** @param {Referenced} source */
export function describeReference({ reference, reference_hex }) {
  if (reference_hex) return createElement("span", "", createElement("em", "muted", "bytes "), createElement("span", "user-text", reference_hex));
  return reference ? createElement("bdi", "user-text", escapeInvisible(reference)) : "";
}

/** @param {Forwarding} rule */
export const describeForwarding = ({ to, share_basis_points }) =>
  createElement("span", "", `${share_basis_points / 100}% of each credit to `, linkFullAccount(to));
/** @param {KeySet} keySet */
export const describeKeySet = ({ threshold, keys }) =>
  createElement("div", "", `${threshold} of ${formatCount(keys.length, "key")} must sign`, ...keys.map((key) => createElement("div", "", key)));

/** Shows a value that was read from `block`, under a warning unless that block is known to be recent.
 * @param {string} label @param {StateBlock} block */
export async function describeState(label, block) {
  const status = await getStatus();
  const isStalled = status?.shards[block.shard]?.state === "stalled";
  const isRecent = status && !isStalled && status.time_ms - block.chain_time_ms <= MAX_STATE_AGE_MS;
  const cause = isStalled ? `shard ${block.shard} is stalled` : "it is not known to be from the newest block";
  return [
    isRecent ? "" : createLine("warning", "This may be out of date", `: ${cause}.`),
    createLine(isRecent ? "" : "stale", label, ` at ${formatTime(block.chain_time_ms)}, `, linkBlock(block)),
  ];
}

/** Returns the name that an entry has in `action`. @param {Payment} payment */
export function getActionName(payment) {
  if (payment.transfers) return "debit";
  if (payment.forwarding) return "set_forwarding";
  const names = /** @type {const} */ (["mint", "burn", "close", "set_keys", "authorize", "capture", "void", "refund", "grant", "revoke", "freeze", "unfreeze", "seize"]);
  return names.find((name) => payment[name]) ?? "unknown";
}

/** @param {Payment} payment */
export function listTransfers({ transfers, mint, authorize, capture, refund, seize }) {
  const transfer = mint ?? authorize ?? capture ?? refund ?? seize;
  return transfers ?? (transfer ? [transfer] : []);
}

/** @param {GrantTerms} terms @param {Currency | null} currency */
export const describeLimit = ({ limit, period_s }, currency) => `${formatAmount(limit, currency)} per ${formatDuration(period_s)}`;

/** @param {Entry} entry @param {Currency | null} currency */
function formatEntryAmount({ action = "", amount, held_amount }, currency) {
  if (held_amount) return `hold of ${formatAmount(held_amount, currency)}`;
  return ACTIONS_WITHOUT_AMOUNT.includes(action) ? "" : formatAmount(amount, currency);
}

/** Returns nothing for an action that has no amount. @param {Payment} payment @param {Currency | null} currency */
export function formatPaymentAmount(payment, currency) {
  const total = listTransfers(payment).reduce((sum, { amount }) => sum + BigInt(amount), BigInt(payment.burn ?? 0));
  return ACTIONS_WITHOUT_AMOUNT.includes(getActionName(payment)) ? "" : formatAmount(total, currency);
}

/** @param {string} kind @param {string} outcome */
export function describeMessage(kind, outcome) {
  if (["executed", "credited"].includes(outcome)) return formatName(kind);
  return createElement("span", outcome === "forwarded" ? "" : "failure", `${formatName(kind)}, `, createElement("strong", "", formatName(outcome)));
}

/** @param {Entry} entry */
function listCounterparties({ transfers, counterparty, payment_id }) {
  if (!transfers) return linkAccount(counterparty);
  if (transfers.length > MAX_LISTED_TRANSFERS) return createLink(`payments/${payment_id}`, formatCount(transfers.length, "transfer"));
  return createElement("div", "", ...transfers.map(({ to }) => createElement("div", "", linkAccount(to))));
}

/** @param {Entry[]} entries @param {Currency | null} currency @param {"statement" | "trace" | "related"} view */
export function createEntryTable(entries, currency, view) {
  /** @param {Entry} entry @returns {Record<string, Content>} */
  const createCells = (entry) => ({
    ...(view !== "trace" ? { payment: linkPayment(entry.payment_id) } : { account: linkAccount(entry.account) }),
    kind: describeMessage(entry.action ?? entry.kind, entry.outcome),
    counterparty: listCounterparties(entry),
    amount: formatEntryAmount(entry, currency),
    fee: entry.fee === "0" ? "" : formatAmount(entry.fee, currency),
    change: `${BigInt(entry.change) > 0n ? "+" : ""}${formatAmount(entry.change, currency)}`,
    ...(view === "statement" && {
      balance: entry.balance ? formatAmount(entry.balance, currency) : "unknown",
      reference: describeReference(entry),
    }),
    time: formatTime(entry.chain_time_ms),
    block: linkBlock(entry, entry.payment_id),
  });
  return createTable(entries.map((entry) => ({ key: entry.id, cells: createCells(entry) })));
}
