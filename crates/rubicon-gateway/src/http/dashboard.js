"use strict";

const REFRESH_INTERVAL_MS = 1200;
const REQUEST_TIMEOUT_MS = 12000;
const TICK_MS = 600;
const SAMPLE_INTERVAL_MS = 1200;
const MIN_CHART_SPAN_MS = 30000;

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) => (typeof value === "string" ? BigInt(value) : Math.round(value)).toLocaleString("en");
const formatCompact = (value) => value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });

// Children are nodes or text, never markup: references come from other users.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}

async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

function drawChart(svg, samples, fieldsByClass) {
  const { width, height } = svg.getBoundingClientRect();
  const [left, top, bottom] = [44, 8, height - 20];
  const peak = Math.max(2, ...samples.flatMap((sample) => Object.values(fieldsByClass).map((field) => sample[field])));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = [1, 2, 3, 4, 6, 8, 10].map((step) => step * magnitude).find((value) => value >= peak);
  const endMs = samples.at(-1)?.time_ms ?? Date.now();
  const spanMs = Math.max(MIN_CHART_SPAN_MS, endMs - (samples[0]?.time_ms ?? endMs));
  const getX = (timeMs) => width - ((endMs - timeMs) / spanMs) * (width - left);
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

function createShardTile(shard) {
  const rate = shard.state === "stalled" ? 0 : (shard.payment_count * 1000) / TICK_MS;
  const cells = [
    `Shard ${shard.shard}`,
    `${formatCompact(Math.round(rate))}/s`,
    `height ${shard.height}`,
    shard.state,
    `collator-${shard.owner}`,
    `backlog ${formatCompact(shard.backlog_count)}`,
  ];
  return createElement("div", `shard ${shard.state}`, ...cells.map((text) => createElement("span", "", text)));
}

function showHealth(className, text) {
  Object.assign(getElement("health"), { className: `badge ${className}`, textContent: `● ${text}` });
}

function showChain(status, samples) {
  const stalledCount = status.shards.filter((shard) => shard.state === "stalled").length;
  const latest = stalledCount < status.shards.length ? samples.at(-1) : undefined;
  const texts = {
    chain: `${status.name} · ${status.shards.length} shards · ${status.validator_count} validators · chain ${status.chain_id.slice(0, 12)}`,
    rate: latest ? formatNumber(latest.payments_per_s) : "–",
    finality: latest ? `${formatNumber(latest.mean_finality_ms)} ms` : "–",
    backlog: formatNumber(status.shards.reduce((sum, shard) => sum + shard.backlog_count, 0)),
    "master-height": formatNumber(status.master_height),
  };
  Object.entries(texts).forEach(([id, text]) => (getElement(id).textContent = text));
  if (status.is_healthy) showHealth("ok", "All shards are producing blocks");
  else showHealth("stalled", `${stalledCount} of ${status.shards.length} shards stalled`);
  getElement("shards").replaceChildren(...status.shards.map(createShardTile));
  drawChart(getElement("rate-chart"), samples, { secondary: "messages_per_s", primary: "payments_per_s" });
  drawChart(getElement("finality-chart"), samples, { secondary: "max_finality_ms", primary: "mean_finality_ms" });
}

async function refreshChain() {
  try {
    showChain(...(await Promise.all([fetchJson("v1/status"), fetchJson("v1/activity")])));
  } catch (error) {
    showHealth("stalled", `No data from the gateway: ${error.message}`);
  }
  setTimeout(refreshChain, REFRESH_INTERVAL_MS);
}

function createEntryTable(entries, addressField) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const rows = entries.map((entry) =>
    createRow("td", [
      entry.kind,
      entry[addressField] ?? "",
      formatNumber(entry.amount),
      entry.outcome,
      entry.reference ?? entry.reference_hex ?? "",
      `${entry.height} of shard ${entry.shard}`,
    ]),
  );
  const header = createRow("th", ["kind", addressField, "amount", "outcome", "reference", "block"]);
  return rows.length ? createElement("table", "", header, ...rows) : "";
}

// History needs an indexer. Without one, the summary line still shows.
const fetchEntries = (path) => fetchJson(path).then((body) => body.entries, () => []);

async function lookUpPayment(id) {
  const [result, entries] = await Promise.all([fetchJson(`v1/payments/${id}`), fetchEntries(`v1/payments/${id}/trace`)]);
  const className = { true: "ok", false: "stalled", null: "congested" }[result.is_debited];
  const summary = createElement("p", className, createElement("strong", "", result.status), `: ${result.message}`);
  return [summary, createEntryTable(entries, "account")];
}

async function lookUpAccount(address) {
  const [account, entries] = await Promise.all([
    fetchJson(`v1/accounts/${address}`),
    fetchEntries(`v1/accounts/${address}/statement?newest_first=true&limit=10`),
  ]);
  const note = account.exists ? (account.is_closed ? "; closed" : "") : "; the account does not exist";
  const balance = createElement("strong", "", `Balance ${formatNumber(account.balance)}`);
  const summary = createElement("p", "", balance, ` at block ${account.height} of shard ${account.shard}${note}`);
  return [summary, createEntryTable(entries, "counterparty")];
}

getElement("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  const query = getElement("query").value.trim();
  const lookUp = query.toLowerCase().startsWith("rub1") ? lookUpAccount : lookUpPayment;
  const nodes = await lookUp(encodeURIComponent(query)).catch((error) => [
    createElement("p", "stalled", createElement("strong", "", "error"), `: ${error.message}`),
  ]);
  if (getElement("query").value.trim() === query) getElement("answer").replaceChildren(...nodes);
});

refreshChain();
