// A shard's state, and its newest blocks.

import { linkBlock } from "./components.js";
import { createHeading, createLine, createTable } from "./elements.js";
import { formatCount, formatNumber, formatTime } from "./formats.js";
import { RequestError, fetchLines } from "./requests.js";
import { getStatus } from "./status.js";

const BLOCK_COUNT = 20;

/** @param {number} shard */
async function loadState(shard) {
  const chain = await getStatus();
  if (!chain) return [createLine("warning", "unknown", ": there is no data from the gateway.")];
  const status = chain.shards[shard];
  if (!status) return [createLine("failure", "Not found", `: the chain has shards 0 to ${chain.shards.length - 1}.`)];
  const summary =
    status.state === "stalled"
      ? `no final block for ${formatNumber(status.age_ms / 1000)} s, so the backlog is unknown. The last was `
      : `${formatCount(status.backlog_count, "queued message")} and ${formatCount(status.open_range_count, "open range")} after `;
  return [createLine(status.state, status.state, `: ${summary}`, linkBlock(status), `. Its owner is collator ${status.owner}.`)];
}

/** @param {Block} block */
const createRow = ({ shard, height, header }) => ({
  key: height,
  cells: {
    block: linkBlock({ shard, height }),
    time: formatTime(header.chain_time_ms),
    payments: formatNumber(header.external_count),
    "internal messages": formatNumber(header.internal_count),
  },
});

/** @param {number} shard @returns {Page} */
export function createShardPage(shard) {
  /** @type {Block[]} */
  let blocks = [];
  /** @param {AbortSignal} signal */
  async function loadBlocks(signal) {
    const chain = await getStatus();
    if (!chain) throw new RequestError("no_response");
    const height = chain.shards[shard]?.height;
    if (!height) return [];
    if (blocks[0]?.height !== height) {
      const range = `from=${Math.max(1, height - BLOCK_COUNT + 1)}&to=${height}`;
      blocks = (await fetchLines(`v1/shards/${shard}/blocks?${range}&headers_only=true`, signal)).reverse();
    }
    return [createHeading("Newest blocks"), createTable(blocks.map(createRow))];
  }
  const sections = [
    { subject: "The state", load: () => loadState(shard) },
    { subject: "The list of blocks", load: loadBlocks },
  ];
  return { title: `Shard ${shard}`, sections };
}
