import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import type * as grpc from "@grpc/grpc-js";
import Denque from "denque";
import { Call } from "./call.js";
import { Client, DEFAULT_URL } from "./client.js";
import { Notifier } from "./concurrency.js";
import { checkInteger } from "./encoding.js";
import { ApiError, convertToError } from "./errors.js";
import { checkIdempotencyKey, type EncodedOrder, encodeOrder, type Order } from "./orders.js";
import { Pipeline } from "./pipeline.js";
import type { Result } from "./results.js";
import { Store } from "./store.js";
import { openChannel } from "./stream.js";

// What a pending order occupies besides the copies of its action.
const CALL_OVERHEAD_BYTES = 1200;
const TIMEOUT_INTERVAL_MS = 100;
const MIN_LIFETIME_MS = 3000;
const MAX_LIFETIME_MS = 23 * 3_600_000;
const CHUNK_SIZE = 256;
// How many orders `payAll` reads beyond the oldest one without a result.
const MAX_READ_AHEAD = 65_536;

export interface PayerOptions {
  /** The gateway, which the payer trusts. */
  url?: string;
  /** Refuse a gateway of another chain. By default, the chain is that of the store. */
  chainId?: string;
  /** The read token. Assign to `client.token` to renew it. */
  token?: string;
  /** When a call returns without a decision. The default is 60,000. */
  timeoutMs?: number;
  /** When a signed payment expires. The default is 30,000. */
  lifetimeMs?: number;
  /** The memory of pending orders, beyond which calls wait. The default is 32. */
  maxPendingMib?: number;
}

type Answer = Result | Error;

function unwrapAnswer(answer: Answer): Result {
  if (answer instanceof Error) throw answer;
  return answer;
}

/** Pays each idempotency key at most once, across crashes and processes (`docs/integration/typescript.md`). */
export class Payer {
  readonly #pipeline: Pipeline;
  readonly #timer = setInterval(() => this.#enforceTimeouts(), TIMEOUT_INTERVAL_MS);
  // Both are in the order of their deadlines.
  readonly #unanswered = new Set<Call>();
  readonly #waiting = new Denque<{ call: Call; endWait: () => void }>();
  #closing: Promise<void> | undefined;

  private constructor(
    readonly client: Client,
    readonly chainId: string,
    private readonly channel: grpc.Client,
    private readonly store: Store,
    private readonly timeoutMs: number,
    lifetimeMs: number,
    private freeBytes: number,
  ) {
    const finishCall = (call: Call, answer: Answer) => this.#finishCall(call, answer);
    const id = Buffer.from(chainId, "hex");
    this.#pipeline = new Pipeline(client, channel, id, store, lifetimeMs, finishCall);
  }

  /** Opens the store. Throws an ApiError if the gateway is unreachable or has another chain. */
  static async open(storePath: string, options: PayerOptions = {}): Promise<Payer> {
    const {
      url = DEFAULT_URL,
      timeoutMs = 60_000,
      lifetimeMs = 30_000,
      maxPendingMib = 32,
    } = options;
    checkInteger("timeoutMs", timeoutMs, 1);
    checkInteger("lifetimeMs", lifetimeMs, MIN_LIFETIME_MS, MAX_LIFETIME_MS);
    if (!(maxPendingMib > 0)) {
      throw new RangeError(`maxPendingMib is ${maxPendingMib}; expected a positive number`);
    }
    const [channel, client] = [openChannel(url), new Client(url, options.token)];
    try {
      const { chain_id: chainId } = await client.getChain();
      if (chainId !== (options.chainId ?? chainId)) {
        throw new ApiError(`the gateway's chain_id is ${chainId}; expected ${options.chainId}`);
      }
      const store = await Store.open(storePath, chainId, timeoutMs);
      const freeBytes = maxPendingMib * 2 ** 20;
      return new Payer(client, chainId, channel, store, timeoutMs, lifetimeMs, freeBytes);
    } catch (error) {
      channel.close();
      throw error;
    }
  }

  /** Answers the pending calls as undecided, and closes the store. */
  close(): Promise<void> {
    this.#closing ??= this.#releaseResources();
    return this.#closing;
  }

  async #releaseResources(): Promise<void> {
    clearInterval(this.#timer);
    this.#abandonCalls(Number.POSITIVE_INFINITY, "the payer was closed");
    await this.#pipeline.close();
    this.channel.close();
    await this.store.close();
  }

  /**
   * Pays `order` unless its key has been paid, and returns the key's result.
   *
   * Throws an IdempotencyConflictError if the key is stored with other content. After any other
   * exception, and while `isDebited` is null, retry with the same key.
   */
  async pay(order: Order): Promise<Result> {
    return this.#runCall(order.idempotencyKey, encodeOrder(order));
  }

  /** Decides a key without signing: its stored payment runs, or the key becomes `cancelled`. */
  cancel(idempotencyKey: string): Promise<Result> {
    return this.#runCall(idempotencyKey, undefined);
  }

  /** Pays `orders` concurrently, as capacity allows, and yields their results in the same order. */
  async *payAll(orders: Iterable<Order> | AsyncIterable<Order>): AsyncGenerator<Result, void> {
    const slots = new Denque<{ call?: Call; answer?: Answer }>();
    const [consumer, producer] = [new Notifier(), new Notifier()];
    let isEnded = false;
    const startCalls = async () => {
      let count = 0;
      for await (const order of orders) {
        if (isEnded) return;
        const slot: { call?: Call; answer?: Answer } = {};
        slot.call = this.#createCall(order.idempotencyKey, encodeOrder(order), (answer) => {
          [slot.call, slot.answer] = [undefined, answer];
          consumer.notify();
        });
        slots.push(slot);
        await this.#startCall(slot.call);
        if (++count % CHUNK_SIZE === 0) {
          await yieldToEventLoop();
          await producer.waitUntil(() => isEnded || slots.length < MAX_READ_AHEAD);
        }
      }
    };
    void startCalls()
      .catch((error) => slots.push({ answer: convertToError(error) }))
      .finally(() => {
        isEnded = true;
        consumer.notify();
      });
    try {
      for (;;) {
        await consumer.waitUntil(() => !!slots.peekFront()?.answer || (isEnded && slots.isEmpty()));
        const answer = slots.shift()?.answer;
        if (!answer) return;
        producer.notify();
        yield unwrapAnswer(answer);
      }
    } finally {
      isEnded = true;
      producer.notify();
      for (const { call } of slots.toArray()) call?.setAnswer(call.createUndecidedResult(""));
    }
  }

  /** Returns the keys whose payment has no stored result. Retry or cancel each. */
  listUndecidedKeys(): Promise<string[]> {
    return this.store.listUndecidedKeys();
  }

  /** Forgets the keys decided before the Unix time `beforeMs`. They would pay again. */
  async deleteDecidedKeys(beforeMs: number): Promise<number> {
    return this.store.deleteDecidedKeys(Number(checkInteger("beforeMs", beforeMs, 0)));
  }

  async #runCall(key: string, order: EncodedOrder | undefined): Promise<Result> {
    return unwrapAnswer(
      await new Promise((resolve) => void this.#startCall(this.#createCall(key, order, resolve))),
    );
  }

  #createCall(
    key: string,
    order: EncodedOrder | undefined,
    handleAnswer: (answer: Answer) => void,
  ): Call {
    if (this.#closing) throw new Error("the payer is closed");
    checkIdempotencyKey(key);
    return new Call(key, order, performance.now() + this.timeoutMs, handleAnswer);
  }

  /** Returns a promise if `call` has to wait for capacity. */
  #startCall(call: Call): Promise<void> | undefined {
    this.#unanswered.add(call);
    if (this.freeBytes > 0 && this.#waiting.isEmpty()) return void this.#admitCall(call);
    return new Promise((endWait) => this.#waiting.push({ call, endWait }));
  }

  #admitCall(call: Call): void {
    call.byteCount = CALL_OVERHEAD_BYTES + 2 * (call.order?.action.bytes.length ?? 0);
    this.freeBytes -= call.byteCount;
    this.#pipeline.enqueueCall(call);
  }

  #finishCall(call: Call, answer: Answer): void {
    this.#unanswered.delete(call);
    call.setAnswer(answer);
    this.freeBytes += call.byteCount;
    this.#admitWaitingCalls();
  }

  #admitWaitingCalls(): void {
    for (let next = this.#waiting.peekFront(); next; next = this.#waiting.peekFront()) {
      if (!next.call.isAnswered) {
        if (this.freeBytes <= 0) return;
        this.#admitCall(next.call);
      }
      this.#waiting.shift();
      next.endWait();
    }
  }

  /** Answers the calls that are due. An admitted one holds its capacity until it is dropped. */
  #abandonCalls(now: number, message: string): void {
    for (const call of this.#unanswered) {
      if (call.deadline > now) break;
      this.#unanswered.delete(call);
      call.setAnswer(call.createUndecidedResult(message));
    }
    this.#admitWaitingCalls();
  }

  #enforceTimeouts(): void {
    const error = this.#pipeline.getLastError();
    const message = `no decision within ${this.timeoutMs} ms${error && `: ${error}`}`;
    this.#abandonCalls(performance.now(), message);
  }
}
