// Polls the chain's status for every page, and shows it in the header.

import { getElement, updateChildren } from "./elements.js";
import { formatCount } from "./formats.js";
import { fetchJson, RequestError, sleep, waitUntilVisible } from "./requests.js";

export const STATUS_INTERVAL_MS = 1200;
export const STATUS_TIMEOUT_MS = 4000;

/** @returns {Promise<ChainStatus | undefined>} */
const fetchStatus = () => fetchJson("v1/status", AbortSignal.timeout(STATUS_TIMEOUT_MS)).catch(() => undefined);
let latestStatus = fetchStatus();

/** Returns the result of the last poll: `undefined` if it failed. */
export const getStatus = () => latestStatus;

/** Like `fetchJson`, but fails at once while no indexer is reachable. The request would occupy one of the browser's six
 * connections to the gateway for 10 s. @param {string} path @param {AbortSignal} signal */
export async function fetchHistory(path, signal) {
  const indexers = (await getStatus())?.indexers ?? [];
  if (indexers.length > 0 && indexers.every(({ state }) => state === "unreachable")) throw new RequestError("unavailable");
  return fetchJson(path, signal);
}

/** Returns a class name and a text. @param {ChainStatus | undefined} status */
function describeHealth(status) {
  if (!status) return ["failure", "No data from the gateway"];
  const problems = ["stalled", "congested"].flatMap((state) => {
    const shardCount = status.shards.filter((shard) => shard.state === state).length;
    return shardCount > 0 ? [`${shardCount} of ${formatCount(status.shards.length, "shard")} ${state}`] : [];
  });
  const serverProblems = Object.entries({ indexer: status.indexers, archiver: status.archivers }).flatMap(([role, servers]) => {
    const state = servers.find((server) => server.state !== "ok")?.state;
    return state ? [`an ${role} is ${state}`] : [];
  });
  const text = [problems.join("; ") || "All shards are producing blocks", ...serverProblems].join("; ");
  if (status.shards.some((shard) => shard.state === "stalled")) return ["failure", text];
  return [problems.length + serverProblems.length > 0 ? "warning" : "success", text];
}

/** @param {ChainStatus | undefined} status */
function showHeader(status) {
  const [className, text] = describeHealth(status);
  getElement("health").className = `badge ${className}`;
  updateChildren(getElement("health"), [`● ${text}`]);
  if (!status) return;
  const counts = [formatCount(status.shards.length, "shard"), formatCount(status.validator_count, "validator")];
  updateChildren(getElement("chain"), [[status.name, ...counts, `chain ${status.chain_id.slice(0, 12)}`].join(" · ")]);
}

export async function pollStatus() {
  let chainId;
  for (;;) {
    const status = await latestStatus;
    chainId ??= status?.chain_id;
    // A new devnet can take over the address, and cached blocks would then be another chain's.
    if (status && status.chain_id !== chainId) location.reload();
    showHeader(status);
    await sleep(STATUS_INTERVAL_MS);
    await waitUntilVisible();
    latestStatus = Promise.resolve(await fetchStatus());
  }
}
