// Requests to the gateway, and their errors.

import { getElement } from "./elements.js";

/** Above the gateway's own timeouts, so that its error arrives first. */
const DEFAULT_TIMEOUT_MS = 40000;

/** The gateway's own messages are for programmers, and can name internal servers. @type {Record<string, string>} */
const MESSAGES_BY_CODE = {
  no_response: "the gateway does not respond",
  unavailable: "the servers that have it do not respond, or are behind the chain",
  limit_reached: "the gateway is at a request limit",
  not_served: "this deployment has no indexer for it",
  pruned: "it is older than the history that the servers keep",
  history_dropped: "a recovery has replaced this part of the chain",
  unauthenticated: "it is private, so enter a valid read token above",
  forbidden: "the read token does not cover it",
  invalid_request: "the URL has an invalid value",
};

export class RequestError extends Error {
  /** @param {string} code The API's `error`, or `no_response`. */
  constructor(code) {
    super(MESSAGES_BY_CODE[code] ?? `the request failed (${code})`);
    this.code = code;
  }
}

/** Returns a rejection handler that yields `undefined` for the error `code`. @param {string} code */
export const ignoreError = (code) => (/** @type {unknown} */ error) => {
  if (error instanceof RequestError && error.code === code) return undefined;
  throw error;
};

/** The read token lasts as long as the tab. */
const TOKEN_KEY = "rubicon-read-token";

/** @param {string} token An empty one removes it. */
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token.replace(/[^!-~]/g, ""));
export const hasToken = () => Boolean(sessionStorage.getItem(TOKEN_KEY));

/** @param {string} path @param {AbortSignal} [signal] */
export async function fetchWithToken(path, signal) {
  const headers = hasToken() ? { authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` } : undefined;
  const response = await fetch(path, { cache: "no-store", headers, signal });
  if (response.status === 401) getElement("token-form").hidden = false;
  return response;
}

/** Fetches a response of JSON Lines. @param {string} path @param {AbortSignal} signal @returns {Promise<any[]>} */
export async function fetchLines(path, signal) {
  let response, values;
  try {
    response = await fetchWithToken(path, AbortSignal.any([signal, AbortSignal.timeout(DEFAULT_TIMEOUT_MS)]));
    values = (await response.text()).split("\n").filter(Boolean).map((line) => JSON.parse(line));
  } catch {
    // Also a proxy's error page, or a body that was cut off.
    throw new RequestError("no_response");
  }
  if (!response.ok) throw new RequestError(values[0]?.error ?? "no_response");
  return values;
}

/** @param {string} path @param {AbortSignal} signal @returns {Promise<any>} */
export const fetchJson = async (path, signal) => (await fetchLines(path, signal))[0];

/** A running chain can get its currency later, so each update asks again. @param {AbortSignal} signal @returns {Promise<ChainParameters>} */
export const fetchParameters = (signal) => fetchJson("v1/chain", signal);
/** @param {AbortSignal} signal */
export const fetchCurrency = async (signal) => (await fetchParameters(signal)).money.currency;

/** @param {number} durationMs @returns {Promise<void>} */
export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** All tabs share the browser's connections to the gateway, so a hidden one does not poll. */
export async function waitUntilVisible() {
  while (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
}
