// A payment's result, its fields and the messages that it caused.

import {
  createEntryTable, describeForwarding, describeKeySet, describeLimit, describeReference, formatPaymentAmount, getActionName, linkBlock, linkFullAccount,
  linkPayment, listTransfers,
} from "./components.js";
import { createElement, createFieldList, createHeading, createLine } from "./elements.js";
import { formatAmount, formatDuration, formatName, formatTime } from "./formats.js";
import { fetchCurrency, fetchJson, ignoreError, RequestError } from "./requests.js";
import { fetchHistory } from "./status.js";

/** @type {Record<string, string>} */
const LABELS_BY_ACTION = {
  debit: "Transfer",
  mint: "Mint",
  burn: "Burn",
  close: "Close the account",
  set_forwarding: "Change the forwarding rule",
  set_keys: "Replace the keys",
  authorize: "Authorize a hold",
  capture: "Capture a hold",
  void: "Void a hold",
  refund: "Refund",
  grant: "Grant a key",
  revoke: "Revoke a grant",
  freeze: "Freeze the account",
  unfreeze: "Unfreeze the account",
  seize: "Seize",
};
/** @type {Record<string, string>} */
const CLASS_NAMES_BY_STATUS = { settled: "success", bounced: "failure", failed: "failure", expired: "failure", superseded: "failure" };

/** @param {PaymentStatus} result */
function explainStatus({ status, message, reason, payment, last_refusal }) {
  if (last_refusal && !reason) return `its last submission to this gateway was refused (${formatName(last_refusal)}). Another copy can still execute until it expires`;
  if (status === "expired") return "no block executed it before its expiry, and none can now";
  if (status === "unknown" && payment && !reason) return "it was submitted to this gateway, but no final block has executed it. It can still execute until it expires";
  return message;
}

/** @param {PaymentStatus} result */
function describeResult(result) {
  if (result.status === "unknown" && !result.reason && !result.payment) {
    const note = "A payment that is in flight, expired or superseded is also not found if it was sent through another gateway, in a stream or long ago. Its sender gets the result by resending it.";
    return [
      createLine("warning", "not found", ": no final block has executed this id, and this gateway has no record of its submission. Check it for a typo."),
      createElement("p", "muted", note),
    ];
  }
  const className = result.is_credit_unproved ? "warning" : (CLASS_NAMES_BY_STATUS[result.status] ?? "warning");
  const [bouncedCount, transferCount] = [result.bounced_transfers?.length ?? 0, result.payment?.transfers?.length ?? 0];
  if (bouncedCount > 0 && bouncedCount < transferCount) {
    return [createLine("warning", "partly bounced", `: ${bouncedCount} of ${transferCount} transfers returned to the sender, and the others are settled.`)];
  }
  return [createLine(className, result.status, `: ${explainStatus(result)}.`, result.is_debited === false ? " This payment moved no amount." : "")];
}

/** @param {PaymentStatus} result @param {Payment} payment @param {Currency | null} currency */
function describePayment(result, payment, currency) {
  const transfers = listTransfers(payment);
  const recipients = transfers.map(({ to, amount }, index) =>
    createElement(
      "div",
      "",
      linkFullAccount(to),
      transfers.length > 1 ? ` ${formatAmount(amount, currency)} ` : " ",
      result.bounced_transfers?.includes(index) ? createElement("strong", "failure", "bounced") : "",
    ),
  );
  const isExecuted = result.is_debited || result.status === "failed";
  const { forwarding, set_keys, authorize, refund, grant } = payment;
  const holdId = (payment.capture ?? payment.void)?.hold_id;
  return createFieldList({
    Request: LABELS_BY_ACTION[getActionName(payment)] ?? "",
    Amount: formatPaymentAmount(payment, currency),
    From: linkFullAccount(payment.from),
    To: recipients.length > 0 ? createElement("div", "", ...recipients) : "",
    Forwarding: forwarding ? (forwarding.share_basis_points > 0 ? describeForwarding(forwarding) : "none") : "",
    Keys: set_keys ? describeKeySet(set_keys) : "",
    Duration: authorize ? formatDuration(authorize.duration_s) : "",
    "Capture keys": authorize?.capture_keys ? describeKeySet(authorize.capture_keys) : "",
    Hold: holdId ? linkPayment(holdId) : "",
    "Refund of": refund ? linkPayment(refund.payment_id) : "",
    Key: linkFullAccount((grant ?? payment.revoke)?.key),
    Limit: grant ? describeLimit(grant, currency) : "",
    "Only to": linkFullAccount(grant?.to),
    "Grant ends": grant?.expires_at_ms ? formatTime(grant.expires_at_ms) : "",
    "Under grant": payment.grant_id ? linkPayment(payment.grant_id) : "",
    Reference: describeReference(payment),
    Fee: result.fee ? formatAmount(result.fee, currency) : "",
    Sequence: payment.sequence_decimal ?? String(payment.sequence),
    "Superseded by": result.superseding_id ? linkPayment(result.superseding_id) : "",
    Expiry: isExecuted ? "" : formatTime(payment.expires_at_ms),
    "Executed in": isExecuted ? linkBlock(result, payment.id) : "",
  });
}

/** Rises as a payment's outcome becomes known. @param {PaymentStatus} result */
const rankResult = ({ status, is_debited }) => (is_debited === null ? 0 : status === "debited" ? 1 : 2);

/** @param {string} id @param {{rank: number}} shown The rank of the result on the page. @param {AbortSignal} signal */
async function loadResult(id, shown, signal) {
  /** @type {[PaymentStatus, Currency | null]} */
  const [result, currency] = await Promise.all([fetchJson(`v1/payments/${id}`, signal), fetchCurrency(signal)]);
  // Missing evidence does not undo a result. A recovery does, and its status has no reason.
  if (rankResult(result) < shown.rank && (result.reason || result.status === "pruned")) {
    throw new RequestError(result.reason ? "unavailable" : "pruned");
  }
  shown.rank = rankResult(result);
  return [...describeResult(result), result.payment ? describePayment(result, result.payment, currency) : ""];
}

/** @param {string} id @param {AbortSignal} signal */
async function loadTrace(id, signal) {
  /** @type {[Trace | undefined, Currency | null]} */
  const [trace, currency] = await Promise.all([fetchHistory(`v1/payments/${id}/trace`, signal).catch(ignoreError("not_found")), fetchCurrency(signal)]);
  if (!trace) return [];
  return [
    createHeading("Messages"),
    trace.is_complete ? "" : createLine("warning", "Incomplete", ": further messages are in flight, or are not indexed."),
    createEntryTable(trace.entries, currency, "trace"),
    trace.related_entries.length > 0 ? createHeading("Related payments") : "",
    createEntryTable(trace.related_entries, currency, "related"),
    trace.may_lack_related_entries ? createLine("warning", "Related payments may be missing", ": there are over 1,000, or the indexer lacks blocks.") : "",
  ];
}

/** @param {string} id @returns {Page} */
export function createPaymentPage(id) {
  const shown = { rank: 0 };
  return {
    title: `Payment ${id}`,
    sections: [
      { subject: "The result", load: (signal) => loadResult(id, shown, signal) },
      { subject: "History", load: (signal) => loadTrace(id, signal) },
    ],
  };
}
