// An account's state, and one page of its statement.

import { createEntryTable, describeForwarding, describeKeySet, describeLimit, describeReference, describeState, linkAccount, linkPayment } from "./components.js";
import { createElement, createFieldList, createHeading, createLine, createLink, createLinkRow, createTable } from "./elements.js";
import { formatAmount, formatCount, formatTime } from "./formats.js";
import { fetchCurrency, fetchJson, ignoreError } from "./requests.js";
import { fetchHistory, getStatus } from "./status.js";

const PAGE_LENGTH = 20;

/** @param {number} shard */
async function describeBacklog(shard) {
  const status = (await getStatus())?.shards[shard];
  if (status?.state !== "congested") return "";
  const details = `: ${formatCount(status.backlog_count, "queued message")} may include credits for this account.`;
  return createLine("warning", `Shard ${shard} is congested`, details);
}

/** @param {Account} account @param {Currency | null} currency */
function describeDelegations({ holds, grants }, currency) {
  const holdRows = holds.map(({ id, to, amount, expires_at_ms }) => ({
    key: id,
    cells: { hold: linkPayment(id), payee: linkAccount(to), held: formatAmount(amount, currency), until: formatTime(expires_at_ms) },
  }));
  const grantRows = grants.map((grant) => ({
    key: grant.id,
    cells: {
      grant: linkPayment(grant.id),
      key: linkAccount(grant.key),
      limit: describeLimit(grant, currency),
      remaining: formatAmount(grant.remaining, currency),
      "only to": linkAccount(grant.to),
      until: grant.expires_at_ms ? formatTime(grant.expires_at_ms) : "",
    },
  }));
  return [
    holds.length > 0 ? createHeading(formatCount(holds.length, "hold")) : "",
    createTable(holdRows),
    grants.length > 0 ? createHeading(formatCount(grants.length, "grant")) : "",
    createTable(grantRows),
  ];
}

/** @param {string} address @param {AbortSignal} signal */
async function loadBalance(address, signal) {
  const request = fetchJson(`v1/accounts/${address}?allow_stale=true`, signal).catch(ignoreError("invalid_request"));
  /** @type {[Account | undefined, Currency | null]} */
  const [account, currency] = await Promise.all([request, fetchCurrency(signal)]);
  if (!account) return [createLine("failure", "Invalid address", ": its checksum does not match, so a character is wrong, missing or extra.")];
  const { freeze } = account;
  const label = account.exists ? `Balance ${formatAmount(account.balance, currency)}` : "The account does not exist";
  return [
    ...(await describeState(label, account)),
    await describeBacklog(account.shard),
    account.is_closed ? createLine("failure", "Closed", ": credits to this account bounce.") : "",
    freeze ? createLine("failure", "Frozen", ` since ${formatTime(freeze.frozen_at_ms)}, by order `, linkPayment(freeze.id), " ", describeReference(freeze)) : "",
    createFieldList({
      Available: account.holds.length > 0 ? formatAmount(account.available, currency) : "",
      Forwarding: account.forwarding ? describeForwarding(account.forwarding) : "",
      Keys: account.key_set ? describeKeySet(account.key_set) : "",
    }),
    ...describeDelegations(account, currency),
  ];
}

/** @param {string} address @param {string} cursor @param {AbortSignal} signal */
async function loadStatement(address, cursor, signal) {
  const request = fetchHistory(`v1/accounts/${address}/statement?newest_first=true&limit=${PAGE_LENGTH}&cursor=${cursor}`, signal);
  /** @type {[Statement | undefined, Currency | null]} */
  const [page, currency] = await Promise.all([cursor ? request : request.catch(ignoreError("invalid_request")), fetchCurrency(signal)]);
  // The balance section reports an invalid address.
  if (!page) return [];
  const isComplete = !page.is_lagging && page.gaps.length === 0;
  const csvLink = Object.assign(createElement("a", "", "Download CSV"), { href: `v1/accounts/${address}/statement.csv`, download: `${address}.csv` });
  return [
    createHeading(cursor ? "Older entries" : "Newest entries"),
    page.is_lagging ? createLine("warning", "The indexer lags", `: entries after ${formatTime(page.chain_time_ms)} are not listed.`) : "",
    page.gaps.length > 0 ? createLine("warning", "History is incomplete", ": the servers lack some blocks, so entries may be missing.") : "",
    createEntryTable(page.entries, currency, "statement") || createElement("p", "muted", isComplete ? "No entries" : "No entries in the available history"),
    createLinkRow(
      cursor ? createLink(`accounts/${address}`, "Newest entries") : "",
      page.has_more ? createLink(`accounts/${address}/${page.next_cursor}`, "Older entries") : "",
      isComplete && page.entries.length > 0 ? csvLink : "",
    ),
  ];
}

/** @param {string} address @returns {Page} */
export const createAccountPage = (address, cursor = "") => ({
  title: `Account ${address}`,
  sections: [
    { subject: "The balance", load: (signal) => loadBalance(address, signal) },
    { subject: "History", load: (signal) => loadStatement(address, cursor, signal) },
  ],
});
