// A block's header and open ranges, and one page of its messages.

import { describeMessage, formatPaymentAmount, getActionName, linkAccount, linkPayment } from "./components.js";
import { createFieldList, createHeading, createLine, createLink, createLinkRow, createTable } from "./elements.js";
import { formatAmount, formatCount, formatNumber, formatTime } from "./formats.js";
import { fetchCurrency, fetchJson, ignoreError } from "./requests.js";

const PAGE_LENGTH = 100;

/** The block whose pages are open. It can have tens of megabytes, so they share one download. @type {Block | undefined} */
let cachedBlock;

/** Releases the cached block unless `path` is one of its pages. @param {string} path */
export function releaseBlock(path) {
  if (!`${path}/`.startsWith(`shards/${cachedBlock?.shard}/blocks/${cachedBlock?.height}/`)) cachedBlock = undefined;
}

/** @param {MessageSource} source */
const getPaymentId = (source) => (source.type === "external" ? source.payment.id : source.transfer.payment_id);

/** Returns the kind and the amount. @param {MessageSource} source @param {Currency | null} currency */
function describeSource(source, currency) {
  if (source.type === "external") return [getActionName(source.payment), formatPaymentAmount(source.payment, currency)];
  const { kind, hops, amount } = source.transfer;
  return [kind === "credit" && hops > 0 ? "forward" : kind, formatAmount(amount, currency)];
}

/** @param {Block} block @param {Currency | null} currency @param {{pageNumber?: number, paymentId?: string}} selection */
function describeMessages(block, currency, { pageNumber, paymentId }) {
  const messages = block.groups.flatMap((group, groupIndex) =>
    group.slots.flatMap(({ account, messages }, slotIndex) => messages.map((message) => ({ groupIndex, slotIndex, account, ...message }))),
  );
  const selectedIndex = messages.findIndex(({ source }) => getPaymentId(source) === paymentId);
  const pageCount = Math.max(1, Math.ceil(messages.length / PAGE_LENGTH));
  const currentPage = Math.min(pageCount, Math.max(1, pageNumber ?? Math.floor(selectedIndex / PAGE_LENGTH) + 1));
  const startIndex = (currentPage - 1) * PAGE_LENGTH;
  const rows = messages.slice(startIndex, startIndex + PAGE_LENGTH).map(({ groupIndex, slotIndex, account, source, outcome }, index) => {
    const [kind, amount] = describeSource(source, currency);
    const cells = {
      group: String(groupIndex),
      slot: String(slotIndex),
      account: linkAccount(account),
      payment: linkPayment(getPaymentId(source)),
      kind: describeMessage(kind, outcome),
      amount,
    };
    return { key: index, className: getPaymentId(source) === paymentId ? "selected" : "", cells };
  });
  const createPageLinks = () => {
    const targets = Object.entries({ First: 1, Previous: currentPage - 1, Next: currentPage + 1, Last: pageCount });
    const validTargets = targets.filter(([, target]) => target >= 1 && target <= pageCount && target !== currentPage);
    return createLinkRow(...validTargets.map(([name, target]) => createLink(`shards/${block.shard}/blocks/${block.height}/pages/${target}`, `${name} page`)));
  };
  const range = pageCount > 1 ? `, showing ${formatNumber(startIndex + 1)} to ${formatNumber(startIndex + rows.length)}` : "";
  return [createHeading(`${formatCount(messages.length, "message")}${range}`), createPageLinks(), createTable(rows), createPageLinks()];
}

/** @param {Block} block */
function describeBlock({ shard, height, hash, header, master_height, position }) {
  const ranges = position.open_ranges.map(({ account, pending_count, from }) => ({
    key: account,
    cells: { account: linkAccount(account), "waiting messages": formatNumber(pending_count), "from master block": formatNumber(from.master_height) },
  }));
  return [
    createLinkRow(
      createLink(`shards/${shard}`, `Shard ${shard}`),
      height > 1 ? createLink(`shards/${shard}/blocks/${height - 1}`, "Previous block") : "",
      createLink(`shards/${shard}/blocks/${height + 1}`, "Next block"),
    ),
    createFieldList({ Time: formatTime(header.chain_time_ms), "Final in": `master block ${master_height}`, Hash: hash }),
    createHeading(formatCount(ranges.length, "open range")),
    createTable(ranges),
  ];
}

/** @param {number} shard @param {number} height @param {{pageNumber?: number, paymentId?: string}} selection @returns {Page} */
export function createBlockPage(shard, height, selection) {
  /** @param {AbortSignal} signal */
  async function loadBlock(signal) {
    const request = cachedBlock ?? fetchJson(`v1/shards/${shard}/blocks?from=${height}&to=${height}`, signal).catch(ignoreError("invalid_request"));
    /** @type {[Block | undefined, Currency | null]} */
    const [block, currency] = await Promise.all([request, fetchCurrency(signal)]);
    signal.throwIfAborted();
    cachedBlock = block;
    if (!block) return [createLine("warning", "Not found", ": this gateway knows no such final block.")];
    return [...describeBlock(block), ...describeMessages(block, currency, selection)];
  }
  return { title: `Block ${height} of shard ${shard}`, sections: [{ subject: "The block", load: loadBlock }] };
}
