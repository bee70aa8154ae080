// The chain's figures, charts and shard tiles.

import { createElement, createLink, formatCompact, formatNumber, getElement } from "./elements.js";
import { fetchJson } from "./requests.js";

const REFRESH_INTERVAL_MS = 1200;
const STALE_TIMEOUT_MS = 4000;
const TICK_MS = 600;
const SAMPLE_INTERVAL_MS = 1200;
const MIN_CHART_SPAN_MS = 30000;

/** @param {string} tag @param {Record<string, string | number>} attributes */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.textContent = text;
  return shape;
}

/** @param {Element} svg @param {Sample[]} samples @param {Record<string, string>} fieldsByClass */
function drawChart(svg, samples, fieldsByClass) {
  const { width, height } = svg.getBoundingClientRect();
  const [left, top, bottom] = [44, 8, height - 20];
  const peak = Math.max(2, ...samples.flatMap((sample) => Object.values(fieldsByClass).map((field) => sample[field])));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = [1, 2, 3, 4, 6, 8, 10].map((step) => step * magnitude).find((value) => value >= peak) ?? peak;
  const endMs = samples.at(-1)?.time_ms ?? Date.now();
  const spanMs = Math.max(MIN_CHART_SPAN_MS, endMs - (samples[0]?.time_ms ?? endMs));
  /** @param {number} timeMs */
  const getX = (timeMs) => width - ((endMs - timeMs) / spanMs) * (width - left);
  /** @param {number} value */
  const getY = (value) => bottom - (value / maximum) * (bottom - top);
  const valueAxis = [0, maximum / 2, maximum].flatMap((value) => [
    createShape("line", { x1: left, x2: width, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatCompact(value)),
  ]);
  const timeAxis = ["start", "middle", "end"].map((anchor, index) => {
    const timeMs = endMs - spanMs * (1 - index / 2);
    const label = new Date(timeMs).toLocaleTimeString("en-GB");
    return createShape("text", { x: getX(timeMs), y: height - 4, "text-anchor": anchor }, label);
  });
  // An interval without blocks has no sample, and shows as a gap.
  const lines = Object.entries(fieldsByClass).map(([className, field]) => {
    const steps = samples.map((sample, index) => {
      const isContiguous = sample.time_ms - samples[index - 1]?.time_ms === SAMPLE_INTERVAL_MS;
      return `${isContiguous ? "L" : "M"}${getX(sample.time_ms)},${getY(sample[field])}`;
    });
    return createShape("path", { class: className, d: steps.join("") });
  });
  svg.replaceChildren(...valueAxis, ...timeAxis, ...lines);
}

/** A stalled shard's last block says nothing about its present backlog. @param {ShardStatus} shard */
function createShardTile(shard) {
  const isStalled = shard.state === "stalled";
  const cells = [
    `Shard ${shard.shard}`,
    `${formatCompact(isStalled ? 0 : Math.round((shard.payment_count * 1000) / TICK_MS))}/s`,
    `#${shard.height}`,
    shard.state,
    `collator-${shard.owner}`,
    `backlog ${isStalled ? "?" : formatCompact(shard.backlog_count)}`,
  ];
  const tile = createLink(`shards/${shard.shard}`, ...cells.map((text) => createElement("span", "", text)));
  return Object.assign(tile, { className: `shard ${shard.state}` });
}

/** @param {string} className @param {string} text */
function showHealth(className, text) {
  Object.assign(getElement("health"), { className: `badge ${className}`, textContent: `● ${text}` });
}

/** @param {ChainStatus} status @param {Sample[]} samples */
function showChain(status, samples) {
  const stalledCount = status.shards.filter((shard) => shard.state === "stalled").length;
  const latest = stalledCount < status.shards.length ? samples.at(-1) : undefined;
  const texts = {
    chain: `${status.name} · ${status.shards.length} shards · ${status.validator_count} validators · chain ${status.chain_id.slice(0, 12)}`,
    rate: latest ? formatNumber(latest.payments_per_s) : "–",
    finality: latest ? `${formatNumber(latest.mean_finality_ms)} ms` : "–",
    backlog: stalledCount > 0 ? "unknown" : formatNumber(status.shards.reduce((sum, shard) => sum + shard.backlog_count, 0)),
    "master-height": formatNumber(status.master_height),
  };
  Object.entries(texts).forEach(([id, text]) => (getElement(id).textContent = text));
  const indexerState = status.indexers.find(({ state }) => state !== "ok")?.state;
  const congestedCount = status.shards.filter((shard) => shard.state === "congested").length;
  if (stalledCount > 0) showHealth("stalled", `${stalledCount} of ${status.shards.length} shards stalled`);
  else if (indexerState) showHealth("congested", `All shards are producing blocks; an indexer is ${indexerState}`);
  else if (congestedCount > 0) showHealth("congested", `${congestedCount} of ${status.shards.length} shards congested`);
  else showHealth("ok", "All shards are producing blocks");
  getElement("shards").replaceChildren(...status.shards.map(createShardTile));
  drawChart(getElement("rate-chart"), samples, { secondary: "messages_per_s", primary: "payments_per_s" });
  drawChart(getElement("finality-chart"), samples, { secondary: "max_finality_ms", primary: "mean_finality_ms" });
}

/** Removes everything that claims to be current. @param {Error} error */
function showOutage(error) {
  showHealth("stalled", `No data from the gateway: ${error.message}`);
  ["rate", "finality", "backlog", "master-height"].forEach((id) => (getElement(id).textContent = "–"));
  ["shards", "rate-chart", "finality-chart"].forEach((id) => getElement(id).replaceChildren());
}

async function refreshChain() {
  const requests = ["v1/status", "v1/activity"].map((path) => fetchJson(path, STALE_TIMEOUT_MS));
  await Promise.all(requests).then(([status, samples]) => showChain(status, samples)).catch(showOutage);
  setTimeout(refreshChain, REFRESH_INTERVAL_MS);
}

refreshChain();
