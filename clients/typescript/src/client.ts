import type { Amount, HoldTerms } from "./actions.js";
import { AccessError, ApiError, convertToError, HistoryDroppedError } from "./errors.js";
import type { components, operations } from "./generated/openapi.js";

/** The types of the HTTP API. */
export type Schemas = components["schemas"];
export type StatementQuery = NonNullable<operations["get_statement"]["parameters"]["query"]>;

/** `cursor` overrides `from_time_ms`. */
export type FeedQuery = { cursor?: string; from_time_ms?: number } & (
  | { accounts: readonly string[] }
  | { all_accounts: true }
);

export const DEFAULT_URL = "http://127.0.0.1:7700";
const REQUEST_TIMEOUT_MS = 30_000;

/** Returns `answer`, or throws the error in it. It may be any JSON value that a proxy made. */
function checkAnswer<Answer>(url: string, answer: unknown, isSuccess: boolean): Answer {
  if (typeof answer !== "object" || answer === null || Array.isArray(answer)) {
    throw new ApiError(`${url}: the response is ${JSON.stringify(answer)}; expected an object`);
  }
  const error = answer as Schemas["ApiError"];
  if (error.error === "history_dropped") {
    throw new HistoryDroppedError(
      error.message,
      error.resume_height ?? 0,
      error.resume_cursor ?? "",
    );
  }
  if (error.error === "unauthenticated" || error.error === "forbidden") {
    throw new AccessError(`${url}: ${error.message}`);
  }
  if ("error" in answer || !(isSuccess || "is_debited" in answer)) {
    throw new ApiError(`${url}: ${error.message ?? JSON.stringify(answer)}`);
  }
  return answer as Answer;
}

function wrapError(url: string, thrown: unknown): Error {
  if (thrown instanceof ApiError || thrown instanceof HistoryDroppedError) return thrown;
  const error = convertToError(thrown);
  return new ApiError(`${url}: ${convertToError(error.cause ?? error).message}`, { cause: error });
}

/** Reads through one gateway, which it trusts. A call without an answer throws an ApiError. */
export class Client {
  readonly url: string;

  /** `token` is the read token. Assign to that property to renew it. */
  constructor(
    url: string = DEFAULT_URL,
    public token?: string,
  ) {
    this.url = url.replace(/\/+$/, "");
  }

  getChain(): Promise<Schemas["ChainJson"]> {
    return this.#fetchJson(["chain"]);
  }

  getChainStatus(): Promise<Schemas["ChainStatusJson"]> {
    return this.#fetchJson(["status"]);
  }

  /** Fails if the state is over 30 s old, unless `allow_stale`. */
  getAccount(address: string, query?: { allow_stale?: boolean }): Promise<Schemas["AccountJson"]> {
    return this.#fetchJson(["accounts", address], query);
  }

  getSupply(query?: { allow_stale?: boolean }): Promise<Schemas["SupplyJson"]> {
    return this.#fetchJson(["supply"], query);
  }

  getStatus(paymentId: string): Promise<Schemas["StatusJson"]> {
    return this.#fetchJson(["payments", paymentId]);
  }

  getTrace(paymentId: string): Promise<Schemas["TraceJson"]> {
    return this.#fetchJson(["payments", paymentId, "trace"]);
  }

  /** Returns a proof of the payment's result, which `rubicon verify` checks offline. */
  getReceipt(paymentId: string): Promise<Schemas["Proof"]> {
    return this.#fetchJson(["payments", paymentId, "receipt"]);
  }

  getStatement(address: string, query?: StatementQuery): Promise<Schemas["StatementJson"]> {
    return this.#fetchJson(["accounts", address, "statement"], query);
  }

  /** Yields every page of a period that excludes `to_time_ms`. Throws if entries may be missing. */
  async *iterateStatement(
    address: string,
    query: StatementQuery & { from_time_ms: number; to_time_ms: number },
  ): AsyncGenerator<Schemas["StatementJson"], void> {
    for (let { cursor } = query; ;) {
      const page = await this.getStatement(address, { ...query, cursor });
      if (!page.is_period_complete) {
        throw new ApiError(
          `the statement before ${query.to_time_ms} is incomplete: the indexer's chain_time_ms ` +
            `is ${page.chain_time_ms}, and its gaps are ${JSON.stringify(page.gaps)}`,
        );
      }
      yield page;
      if (!page.has_more) return;
      cursor = page.next_cursor;
    }
  }

  /** Yields statement pages as they arise. After an ApiError, resume from the last `next_cursor`. */
  watchAccount(address: string, cursor = ""): AsyncGenerator<Schemas["StatementJson"], void> {
    return this.#readLines(this.#createUrl(["accounts", address, "events"], { cursor }), "data:");
  }

  /** Yields the pages of `docs/integration/feed.md`. After an ApiError, resume from the last `next_cursor`. */
  watchFeed(query: FeedQuery): AsyncGenerator<Schemas["FeedPageJson"], void> {
    return this.#readLines(this.#createUrl(["feed"]), "", JSON.stringify(query));
  }

  /** Returns the action that reserves `amount` for `to`, with that account's current keys. */
  async createAuthorization(
    to: string,
    amount: Amount,
    durationS: number,
  ): Promise<{ authorize: HoldTerms }> {
    const { is_closed, key_set } = await this.getAccount(to);
    if (is_closed) throw new RangeError(`the payee ${to} is closed`);
    return { authorize: { to, amount, duration_s: durationS, capture_keys: key_set ?? null } };
  }

  /** Yields the checked object in each line of an endless response that starts with `prefix`. */
  async *#readLines<Answer>(
    url: string,
    prefix: string,
    body?: string,
  ): AsyncGenerator<Answer, void> {
    const controller = new AbortController();
    // The gateway sends a line at least every 15 s.
    const startTimer = () => setTimeout(() => controller.abort("timed out"), REQUEST_TIMEOUT_MS);
    let timer = startTimer();
    try {
      const response = await this.#sendRequest(url, controller.signal, body);
      if (!response.ok) checkAnswer(url, await response.json(), false);
      let partialLine = "";
      for await (const text of response.body?.pipeThrough(new TextDecoderStream()) ?? []) {
        clearTimeout(timer);
        const lines = text.split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop() ?? "";
        for (const line of lines.filter((line) => line.startsWith(prefix))) {
          yield checkAnswer<Answer>(url, JSON.parse(line.slice(prefix.length)), true);
        }
        timer = startTimer();
      }
      throw new ApiError(`${url}: the stream ended`);
    } catch (error) {
      throw wrapError(url, error);
    } finally {
      clearTimeout(timer);
      controller.abort();
    }
  }

  #sendRequest(url: string, signal: AbortSignal, body?: string): Promise<Response> {
    const headers = this.token ? { authorization: `Bearer ${this.token}` } : undefined;
    return fetch(url, { method: body ? "POST" : "GET", headers, body, signal });
  }

  #createUrl(segments: string[], query: object = {}): string {
    const parameters = Object.entries(query).filter(([, value]) => value != null);
    const search = parameters.length > 0 ? `?${new URLSearchParams(parameters)}` : "";
    return `${this.url}/v1/${segments.map(encodeURIComponent).join("/")}${search}`;
  }

  async #fetchJson<Answer>(segments: string[], query?: object): Promise<Answer> {
    const url = this.#createUrl(segments, query);
    try {
      const response = await this.#sendRequest(url, AbortSignal.timeout(REQUEST_TIMEOUT_MS));
      const answer = await response.json().catch((error: Error) => {
        throw new ApiError(`${url}: HTTP ${response.status}: ${error.message}`);
      });
      return checkAnswer(url, answer, response.ok);
    } catch (error) {
      throw wrapError(url, error);
    }
  }
}
