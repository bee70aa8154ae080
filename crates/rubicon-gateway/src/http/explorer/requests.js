const DEFAULT_TIMEOUT_MS = 12000;

/** Fetches a response of JSON Lines. @param {string} path @returns {Promise<any[]>} */
export async function fetchLines(path, timeoutMs = DEFAULT_TIMEOUT_MS) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeoutMs) });
  const values = (await response.text()).split("\n").filter(Boolean).map((line) => JSON.parse(line));
  if (!response.ok) throw new Error(values[0]?.message ?? `HTTP ${response.status}`, { cause: values[0]?.error });
  return values;
}

/** @param {string} path @returns {Promise<any>} */
export const fetchJson = async (path, timeoutMs = DEFAULT_TIMEOUT_MS) => (await fetchLines(path, timeoutMs))[0];
