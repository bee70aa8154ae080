import { ApiError, convertToError, HistoryDroppedError } from "./errors.js";
import type { components, operations } from "./generated/openapi.js";

/** The types of the HTTP API. */
export type Schemas = components["schemas"];
export type StatementQuery = NonNullable<operations["get_statement"]["parameters"]["query"]>;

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

  constructor(url: string = DEFAULT_URL) {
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
  async *watchAccount(
    address: string,
    cursor = "",
  ): AsyncGenerator<Schemas["StatementJson"], void> {
    const url = this.#createUrl(["accounts", address, "events"], { cursor });
    const controller = new AbortController();
    // The gateway sends a comment every 15 s.
    const startTimer = () => setTimeout(() => controller.abort("timed out"), REQUEST_TIMEOUT_MS);
    let timer = startTimer();
    try {
      const response = await fetch(url, { signal: controller.signal });
      if (!response.ok) checkAnswer(url, await response.json(), false);
      let partialLine = "";
      for await (const text of response.body?.pipeThrough(new TextDecoderStream()) ?? []) {
        clearTimeout(timer);
        const lines = text.split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop() ?? "";
        for (const line of lines.filter((line) => line.startsWith("data:"))) {
          yield checkAnswer(url, JSON.parse(line.slice("data:".length)), true);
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

  #createUrl(segments: string[], query: object = {}): string {
    const parameters = Object.entries(query).filter(([, value]) => value != null);
    const search = parameters.length > 0 ? `?${new URLSearchParams(parameters)}` : "";
    return `${this.url}/v1/${segments.map(encodeURIComponent).join("/")}${search}`;
  }

  async #fetchJson<Answer>(segments: string[], query?: object): Promise<Answer> {
    const url = this.#createUrl(segments, query);
    try {
      const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
      const answer = await response.json().catch((error: Error) => {
        throw new ApiError(`${url}: HTTP ${response.status}: ${error.message}`);
      });
      return checkAnswer(url, answer, response.ok);
    } catch (error) {
      throw wrapError(url, error);
    }
  }
}
