// The chain's figures, charts and shard tiles.

import { createElement, createLink, getElement, updateChildren } from "./elements.js";
import { formatCompact, formatNumber, formatTimeOfDay } from "./formats.js";
import { fetchJson, sleep } from "./requests.js";
import { STATUS_INTERVAL_MS, STATUS_TIMEOUT_MS, getStatus } from "./status.js";

const TICK_MS = 600;
const SAMPLE_INTERVAL_MS = 1200;
const MIN_CHART_SPAN_MS = 30000;
/** The newest complete sample of a running chain is at most this old. */
const MAX_SAMPLE_AGE_MS = 5000;

/** @param {string} tag @param {Record<string, string | number>} attributes */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.textContent = text;
  return shape;
}

/** @param {Element} svg @param {Sample[]} samples @param {number} endMs @param {Record<string, string>} fieldsByClass */
function drawChart(svg, samples, endMs, fieldsByClass) {
  const { width, height } = svg.getBoundingClientRect();
  const [left, top, bottom] = [44, 8, height - 20];
  const peak = Math.max(2, ...samples.flatMap((sample) => Object.values(fieldsByClass).map((field) => sample[field])));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = [1, 2, 3, 4, 6, 8, 10].map((step) => step * magnitude).find((value) => value >= peak) ?? peak;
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
    return createShape("text", { x: getX(timeMs), y: height - 4, "text-anchor": anchor }, formatTimeOfDay(timeMs));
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
    `collator ${shard.owner}`,
    `backlog ${isStalled ? "?" : formatCompact(shard.backlog_count)}`,
  ];
  const tile = createLink(`shards/${shard.shard}`, ...cells.map((text) => createElement("span", "", text)));
  return Object.assign(tile, { className: `shard ${shard.state}` });
}

/** @param {ChainStatus} status @param {Sample[]} samples */
function showChain({ shards, time_ms, master_height }, samples) {
  const isStalled = (/** @type {ShardStatus} */ shard) => shard.state === "stalled";
  // The browser's clock may be wrong, so the present time comes from the gateway.
  const nowMs = time_ms + Math.min(...shards.map((shard) => shard.age_ms));
  const lastSample = samples.at(-1);
  const current = lastSample && nowMs - lastSample.time_ms <= MAX_SAMPLE_AGE_MS ? lastSample : undefined;
  const textsById = {
    rate: current ? formatNumber(current.payments_per_s) : "–",
    finality: current ? `${formatNumber(current.mean_finality_ms)} ms` : "–",
    backlog: shards.some(isStalled) ? "unknown" : formatNumber(shards.reduce((sum, shard) => sum + shard.backlog_count, 0)),
    "master-height": formatNumber(master_height),
  };
  Object.entries(textsById).forEach(([id, text]) => updateChildren(getElement(id), [text]));
  updateChildren(getElement("shards"), shards.map(createShardTile));
  const endMs = current?.time_ms ?? nowMs;
  drawChart(getElement("rate-chart"), samples, endMs, { secondary: "messages_per_s", primary: "payments_per_s" });
  drawChart(getElement("finality-chart"), samples, endMs, { secondary: "max_finality_ms", primary: "mean_finality_ms" });
}

/** Removes everything that claims to be current. */
function clearOverview() {
  ["rate", "finality", "backlog", "master-height"].forEach((id) => (getElement(id).textContent = "–"));
  ["shards", "rate-chart", "finality-chart"].forEach((id) => getElement(id).replaceChildren());
}

/** Keeps the overview current until `signal` is aborted. @param {AbortSignal} signal */
export async function refreshOverview(signal) {
  clearOverview();
  while (!signal.aborted) {
    /** @type {Sample[]} */
    const samples = await fetchJson("v1/activity", AbortSignal.timeout(STATUS_TIMEOUT_MS)).catch(() => []);
    const status = await getStatus();
    if (signal.aborted) return;
    if (status) showChain(status, samples);
    else clearOverview();
    await sleep(STATUS_INTERVAL_MS);
  }
}
