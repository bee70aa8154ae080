// The pages of a payment, an account, a shard and a block. The URL's fragment selects one.

import { createElement, createLink, createTable, formatNumber, formatTime, getElement } from "./elements.js";
import { fetchJson, fetchLines } from "./requests.js";

const PAGE_SIZE = 20;
const MAX_BLOCK_ROWS = 500;

/** @param {string} text */
const abbreviate = (text) => `${text.slice(0, 10)}…${text.slice(-6)}`;
/** @param {string | undefined} address */
const linkAccount = (address) => (address ? createLink(`accounts/${address}`, abbreviate(address)) : "");
/** @param {string | undefined} id */
const linkPayment = (id) => (id ? createLink(`payments/${id}`, abbreviate(id)) : "");
/** @param {{shard: number | string, height: number}} block */
const linkBlock = ({ shard, height }) => createLink(`shards/${shard}/blocks/${height}`, `block ${height} of shard ${shard}`);
/** @param {string} className @param {string} label @param {Content[]} details */
const createLine = (className, label, ...details) => createElement("p", className, createElement("strong", "", label), ...details);
/** @param {Error} error */
const reportMissingHistory = (error) => [createLine("congested", "History is unavailable", `: ${error.message}`)];

/** @param {Entry} entry */
function listCounterparties(entry) {
  const lines = entry.transfers?.map(({ to, amount }) => createElement("div", "", linkAccount(to), ` ${formatNumber(amount)}`));
  return lines ? createElement("div", "", ...lines) : linkAccount(entry.counterparty);
}

/** @param {Entry[]} entries @param {"payment" | "account"} firstColumn */
function createEntryTable(entries, firstColumn) {
  const rows = entries.map((entry) => [
    firstColumn === "payment" ? linkPayment(entry.payment_id) : linkAccount(entry.account),
    `${entry.kind}, ${entry.outcome}`,
    listCounterparties(entry),
    ...[entry.amount, entry.fee, entry.change].map(formatNumber),
    entry.reference ?? entry.reference_hex ?? "",
    formatTime(entry.chain_time_ms),
    linkBlock(entry),
  ]);
  return createTable([firstColumn, "kind", "counterparty", "amount", "fee", "change", "reference", "time", "block"], rows);
}

/** @param {string} id */
async function loadResult(id) {
  /** @type {PaymentResult} */
  const result = await fetchJson(`v1/payments/${id}`);
  if (result.is_debited !== null) {
    const className = { settled: "ok", debited: "congested" }[result.status] ?? "stalled";
    return [createLine(className, result.status, `: ${result.message} (`, linkBlock(result), ")")];
  }
  const explanation = "no final block is known to have executed this id. It may be mistyped, in flight, expired or superseded; only resending the signed payment tells which";
  return [createLine("congested", result.status, `: ${result.status === "unknown" && !result.reason ? explanation : result.message}`)];
}

/** @param {string} id */
async function loadTrace(id) {
  /** @type {Trace} */
  const trace = await fetchJson(`v1/payments/${id}/trace`).catch((error) => {
    if (error.cause === "not_found") return { entries: [] };
    throw error;
  });
  if (trace.entries.length === 0) return [];
  return [createEntryTable(trace.entries, "account"), trace.is_complete ? "" : createLine("congested", "Further messages are in flight")];
}

/** @param {string} address */
async function loadBalance(address) {
  /** @type {Account} */
  const account = await fetchJson(`v1/accounts/${address}`);
  const note = account.exists ? (account.is_closed ? "; closed" : "") : "; the account does not exist";
  const label = `Balance ${formatNumber(account.balance)}`;
  return [createLine("", label, ` at ${formatTime(account.chain_time_ms)}, `, linkBlock(account), note)];
}

/** @param {string} address */
async function loadStatement(address, cursor = "") {
  /** @type {Statement} */
  const page = await fetchJson(`v1/accounts/${address}/statement?newest_first=true&limit=${PAGE_SIZE}&cursor=${cursor}`);
  return [
    page.is_lagging ? createLine("congested", "The indexer lags", ": recent entries may be missing") : "",
    page.gaps.length > 0 ? createLine("congested", "History is incomplete", ": some older entries may be missing") : "",
    page.entries.length > 0 ? createEntryTable(page.entries, "payment") : createLine("muted", "No entries"),
    page.has_more ? createLink(`accounts/${address}/${page.next_cursor}`, "Older entries") : "",
  ];
}

/** @param {string} shard */
async function loadShard(shard) {
  /** @type {ShardStatus | undefined} */
  const status = (await fetchJson("v1/status")).shards[shard];
  if (!status) throw new Error(`the chain has no shard ${shard}`);
  const range = `from=${Math.max(1, status.height - PAGE_SIZE + 1)}&to=${status.height}`;
  /** @type {Block[]} */
  const blocks = await fetchLines(`v1/shards/${shard}/blocks?${range}&headers_only=true`);
  const rows = blocks.reverse().map(({ height, header }) => [
    linkBlock({ shard, height }),
    formatTime(header.chain_time_ms),
    ...[header.external_count, header.internal_count].map(formatNumber),
  ]);
  const summary = `: ${formatNumber(status.backlog_count)} queued messages and ${status.open_range_count} open ranges after `;
  return [
    createLine(status.state, status.state, summary, linkBlock(status)),
    createTable(["block", "time", "payments", "internal messages"], rows),
  ];
}

/** @param {string} shard @param {number} height */
async function loadBlock(shard, height) {
  /** @type {Block | undefined} */
  const block = await fetchJson(`v1/shards/${shard}/blocks?from=${height}&to=${height}`);
  if (!block) throw new Error(`shard ${shard} has no final block ${height}`);
  const ranges = block.position.open_ranges.map((range) => [
    linkAccount(range.account),
    ...[range.pending_count, range.from.master_height].map(formatNumber),
  ]);
  const messages = block.groups.flatMap((group, groupIndex) =>
    group.slots.flatMap(({ account, messages }, slotIndex) => messages.map((message) => ({ groupIndex, slotIndex, account, ...message }))),
  );
  const rows = messages.slice(0, MAX_BLOCK_ROWS).map(({ groupIndex, slotIndex, account, source, outcome }) => [
    ...[groupIndex, slotIndex].map(String),
    linkAccount(account),
    source.type,
    linkPayment(source.payment?.id ?? source.transfer?.payment_id),
    outcome,
  ]);
  const neighbours = [height - 1, height + 1].filter(Boolean).flatMap((other) => [" · ", linkBlock({ shard, height: other })]);
  return [
    createLine("", formatTime(block.header.chain_time_ms), `, final in master block ${block.master_height}, hash ${block.hash}`),
    createElement("p", "", createLink(`shards/${shard}`, `Shard ${shard}`), ...neighbours),
    createLine("", `${ranges.length} open ranges`),
    ranges.length > 0 ? createTable(["account", "waiting messages", "from master block"], ranges) : "",
    createLine("", `${formatNumber(messages.length)} messages`, rows.length < messages.length ? `; the first ${rows.length} are shown` : ""),
    rows.length > 0 ? createTable(["group", "slot", "account", "source", "payment", "outcome"], rows) : "",
  ];
}

/** Returns the title of the page `path`, and its sections, which load independently.
 * @param {string} path @returns {[string, ...Promise<Content[]>[]]} */
function selectPage(path) {
  let match;
  if ((match = /^payments\/([0-9a-f]{64})$/.exec(path)))
    return [`Payment ${match[1]}`, loadResult(match[1]), loadTrace(match[1]).catch(reportMissingHistory)];
  if ((match = /^accounts\/(\w+)(?:\/([0-9a-f]+))?$/.exec(path)))
    return [`Account ${match[1]}`, loadBalance(match[1]), loadStatement(match[1], match[2]).catch(reportMissingHistory)];
  if ((match = /^shards\/(\d+)$/.exec(path))) return [`Shard ${match[1]}`, loadShard(match[1])];
  if ((match = /^shards\/(\d+)\/blocks\/(\d+)$/.exec(path)))
    return [`Block ${match[2]} of shard ${match[1]}`, loadBlock(match[1], Number(match[2]))];
  return ["Not found", Promise.reject(new Error("expected a payment id of 64 hexadecimal digits, or an address that starts with rub1"))];
}

// The previous page's sections leave the document at once, so a late response cannot appear under a new title.
function showPage() {
  const path = location.hash.slice(2);
  if (!path) return getElement("answer").replaceChildren();
  const [title, ...loads] = selectPage(path);
  const sections = loads.map((load) => {
    const section = createElement("div", "", createLine("muted", "Loading…"));
    load.catch((error) => [createLine("stalled", "error", `: ${error.message}`)]).then((nodes) => section.replaceChildren(...nodes));
    return section;
  });
  getElement("answer").replaceChildren(createElement("h3", "", title), ...sections);
  getElement("lookup").scrollIntoView({ block: "nearest" });
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const query = /** @type {HTMLInputElement} */ (getElement("query")).value.trim().toLowerCase();
  history.pushState(null, "", `#/${query.startsWith("rub1") ? "accounts" : "payments"}/${encodeURIComponent(query)}`);
  showPage();
});
addEventListener("hashchange", showPage);
showPage();
