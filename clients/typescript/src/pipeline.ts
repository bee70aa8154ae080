/**
 * Moves each call through the store and the stream.
 *
 * A key has one payment that can still run. It is durable before it is sent, and is replaced only in
 * a transaction that finds it still stored and knows it to be void.
 * `journal/decisions/clients/sdks.md` has the reasons.
 */

import { randomBytes } from "node:crypto";
import { setTimeout as sleep, setImmediate as yieldToEventLoop } from "node:timers/promises";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type * as grpc from "@grpc/grpc-js";
import type { Allocation, Call, SignedPayment } from "./call.js";
import { ChainState } from "./chain-state.js";
import type { Client } from "./client.js";
import { Notifier } from "./concurrency.js";
import {
  ALLOW_GAPS,
  encodeContent,
  HAS_NAMED_COUNTER,
  hashContent,
  MAX_UINT64,
} from "./encoding.js";
import { AccessError, ApiError, convertToError, IdempotencyConflictError } from "./errors.js";
import {
  type PaymentResult,
  PaymentResultSchema,
  PaymentStatus,
  Reason,
} from "./generated/rubicon_pb.js";
import type { EncodedOrder } from "./orders.js";
import {
  convertResult,
  convertStoredResult,
  createResult,
  isExecuted,
  isVoid,
  type Result,
} from "./results.js";
import { BusyError, type Execution, type Row, type Store } from "./store.js";
import { SubmitStream } from "./stream.js";

const MAX_BATCH_SIZE = 1024;
const MAX_EXECUTION_BATCH_SIZE = 2048;
// Signing this many blocks the event loop for about 10 ms.
const DRAFTS_PER_STEP = 256;
const RETRY_DELAY_MS = 500;
const MIN_RESEND_DELAY_MS = 100;
const DEFAULT_MAX_FEE_FACTOR = 2;
// From here on the chain allows no gaps. The margin keeps the store's counter a signed integer.
const MAX_GAP_SEQUENCE = 2n ** 63n - 2n ** 32n;

type OrderCall = [Call, EncodedOrder];

/** The changes of one group commit, and what may happen only after it. */
class Transaction {
  readonly changedRows = new Map<string, Row>();
  readonly nextSequences = new Map<string, bigint>();
  readonly answers: [Call, Result | Error][] = [];
  readonly sends: Call[] = [];
  readonly fetches: OrderCall[] = [];

  constructor(
    readonly rows: Map<string, Row>,
    readonly storedSequences: Map<string, bigint>,
    readonly timeMs: number | undefined,
  ) {}

  setRow(key: string, row: Row): void {
    this.rows.set(key, row);
    this.changedRows.set(key, row);
  }
}

function encodeResult(result: PaymentResult): string {
  return Buffer.from(toBinary(PaymentResultSchema, result)).toString("hex");
}

/** Returns whether another capture or void has used the hold's only sequence number. */
function isHoldEnded(order: EncodedOrder, result: PaymentResult | undefined): boolean {
  return order.action.counter === "hold" && result?.status === PaymentStatus.SUPERSEDED;
}

/** Returns whether the payment may yet run, or become void and be replaced by one that can. */
function canResendHelp({ order, id, payment }: Call, result: PaymentResult): boolean {
  if (result.status !== PaymentStatus.REFUSED) return result.status !== PaymentStatus.PRUNED;
  if (result.retryAfterMs > 0 || !order || result.reason === Reason.DROPPED) return true;
  if (result.reason === Reason.FEE_TOO_HIGH) return order.maxFee === undefined;
  // Signatures are deterministic, so other ones mean that the caller now has other keys.
  return result.reason === Reason.BAD_SIGNATURE && !payment.includes(order.signer.signId(id));
}

/** Passes each started call to `finishCall` exactly once, when it holds no more memory here. */
export class Pipeline {
  readonly #state: ChainState;
  readonly #stream: SubmitStream<Call>;
  readonly #queue: Call[] = [];
  readonly #executed: [Call, PaymentResult][] = [];
  readonly #notifier = new Notifier();
  readonly #fetching = new Map<string, OrderCall[]>();
  readonly #tasks: Promise<unknown>;
  #nextNonce = randomBytes(8).readBigUInt64LE() >> 1n;
  #lastError = "";
  #isClosed = false;

  constructor(
    client: Client,
    channel: grpc.Client,
    private readonly chainId: Buffer,
    private readonly store: Store,
    private readonly lifetimeMs: number,
    private readonly finishCall: (call: Call, answer: Result | Error) => void,
  ) {
    this.#state = new ChainState(client, channel);
    this.#stream = new SubmitStream<Call>(
      channel,
      chainId,
      (call, result) => this.#handleResult(call, result),
      (call) => finishCall(call, call.createUndecidedResult(this.getLastError())),
    );
    this.#tasks = Promise.all([this.#stream.run(), this.#commitBatches()]);
  }

  /** Stops, without finishing the calls. */
  async close(): Promise<void> {
    this.#isClosed = true;
    this.#stream.close();
    this.#notifier.notify();
    await this.#tasks;
  }

  /** Returns the failure that delays calls now, if any. */
  getLastError(): string {
    return this.#stream.lastError || this.#lastError;
  }

  /** Queues `call` for the next transaction. */
  enqueueCall(call: Call): void {
    this.#queue.push(call);
    this.#notifier.notify();
  }

  async #commitBatches(): Promise<void> {
    const hasWork = () => this.#isClosed || this.#queue.length + this.#executed.length > 0;
    for (;;) {
      await this.#notifier.waitUntil(hasWork);
      if (this.#isClosed) return;
      const calls = this.#queue.splice(0, MAX_BATCH_SIZE);
      const executed = this.#executed.splice(0, MAX_EXECUTION_BATCH_SIZE);
      try {
        this.#applyCommit(
          await this.store.runTransaction(() => this.#commitBatch(calls, executed)),
        );
      } catch (error) {
        if (error instanceof BusyError) {
          this.#lastError = "another process holds the store's lock";
          this.#queue.unshift(...calls);
          this.#executed.push(...executed);
        } else {
          const failedCalls = [...calls, ...executed.map(([call]) => call)];
          for (const call of failedCalls) this.finishCall(call, convertToError(error));
        }
      }
    }
  }

  async #commitBatch(calls: Call[], executed: [Call, PaymentResult][]): Promise<Transaction> {
    const counterIds = new Set(
      calls.map(({ order }) => (order && order.flags & ALLOW_GAPS ? order.counterId : "")),
    );
    const keys = calls.map((call) => call.key);
    const { rows, sequences } = await this.store.beginBatch(keys, [...counterIds]);
    const transaction = new Transaction(rows, sequences, this.#state.getTimeMs());
    for (const call of calls) this.#advanceCall(call, transaction);
    const executions = executed.map(([call, result]): Execution => {
      transaction.answers.push([call, convertResult(call.key, call.id, result)]);
      return [call.key, call.id, encodeResult(result)];
    });
    const { changedRows, nextSequences } = transaction;
    await Promise.all([
      this.store.commitBatch(changedRows, executions, nextSequences),
      this.#signDrafts(new Map(nextSequences)),
    ]);
    return transaction;
  }

  #applyCommit({ sends, answers, fetches }: Transaction): void {
    for (const call of sends) this.#stream.send(call);
    for (const [call, answer] of answers) this.finishCall(call, answer);
    for (const [call, order] of fetches) {
      const waiting = this.#fetching.get(order.counterId);
      if (waiting) waiting.push([call, order]);
      else void this.#fetchState(order.counterId, [[call, order]]);
    }
  }

  /** Signs the next batch during a commit, as if no other process used the store. */
  async #signDrafts(nextSequences: Map<string, bigint>): Promise<void> {
    const timeMs = this.#state.getTimeMs();
    if (timeMs === undefined) return;
    for (const [index, call] of this.#queue.slice(0, MAX_BATCH_SIZE).entries()) {
      const { order } = call;
      const sequence = order && nextSequences.get(order.counterId);
      if (!order || sequence === undefined) continue;
      nextSequences.set(order.counterId, sequence + 1n);
      call.draft = this.#signPayment(order, { sequence, flags: order.flags }, timeMs);
      if ((index + 1) % DRAFTS_PER_STEP === 0) await yieldToEventLoop();
    }
  }

  #advanceCall(call: Call, transaction: Transaction): void {
    const { key, order, draft } = call;
    const row = transaction.rows.get(key);
    // Another call may have replaced the payment that this one found to be void.
    const voidResult = row?.id === call.id ? call.result : undefined;
    const answerCall = (answer: Result | Error) => transaction.answers.push([call, answer]);
    call.draft = undefined;
    if (order && row?.digest && row.digest !== order.digest) {
      const fields = "account, action, reference or maxFee";
      const message = `idempotencyKey ${JSON.stringify(key)} is stored with another ${fields}`;
      answerCall(new IdempotencyConflictError(message));
    } else if (row && row.result !== null) {
      const result = fromBinary(PaymentResultSchema, Buffer.from(row.result, "hex"));
      answerCall(convertStoredResult(key, row.id, result));
    } else if (call.isAnswered) {
      answerCall(call.createUndecidedResult(""));
    } else if (row && !voidResult) {
      [call.id, call.payment, call.result] = [row.id, Buffer.from(row.payment, "hex"), undefined];
      transaction.sends.push(call);
    } else if (order && !isHoldEnded(order, voidResult)) {
      this.#signOrder(call, order, draft, transaction);
    } else {
      const [id, result] = [row?.id ?? "", voidResult ?? create(PaymentResultSchema)];
      if (order) result.reason = Reason.NOT_PERMITTED;
      transaction.setRow(key, {
        digest: row?.digest ?? null,
        id,
        payment: "",
        result: encodeResult(result),
      });
      answerCall(convertStoredResult(key, id, result));
    }
  }

  /** Returns the lowest usable sequence number, unless that needs a fetch. */
  #findAllocation(
    call: Call,
    order: EncodedOrder,
    transaction: Transaction,
  ): Allocation | undefined {
    if (order.action.counter === "hold") return { sequence: 0n, flags: order.flags };
    if (call.exactAllocation || !(order.flags & ALLOW_GAPS)) return call.exactAllocation;
    let sequence = transaction.nextSequences.get(order.counterId);
    if (sequence === undefined) {
      sequence = this.#state.getNextSequence(order.counterId);
      if (sequence === undefined || sequence >= MAX_GAP_SEQUENCE) return undefined;
      const storedSequence = transaction.storedSequences.get(order.counterId) ?? 0n;
      if (storedSequence > sequence) sequence = storedSequence;
    }
    // With gaps, a payment that is refused or never sent cannot block its successors.
    return { sequence, flags: order.flags };
  }

  #signOrder(
    call: Call,
    order: EncodedOrder,
    draft: SignedPayment | undefined,
    transaction: Transaction,
  ): void {
    const allocation = this.#findAllocation(call, order, transaction);
    if (!allocation || transaction.timeMs === undefined) {
      transaction.fetches.push([call, order]);
      return;
    }
    const allowsGaps = (allocation.flags & ALLOW_GAPS) !== 0;
    const { sequence, id, payment } =
      draft && allowsGaps && draft.sequence >= allocation.sequence
        ? draft
        : this.#signPayment(order, allocation, transaction.timeMs);
    if (allowsGaps) transaction.nextSequences.set(order.counterId, sequence + 1n);
    [call.id, call.payment, call.result, call.exactAllocation] = [
      id,
      payment,
      undefined,
      undefined,
    ];
    const row = { digest: order.digest, id, payment: payment.toString("hex"), result: null };
    transaction.setRow(call.key, row);
    transaction.sends.push(call);
  }

  #signPayment(
    order: EncodedOrder,
    { sequence, flags }: Allocation,
    timeMs: number,
  ): SignedPayment {
    const { signer, action } = order;
    const defaultMaxFee = BigInt(DEFAULT_MAX_FEE_FACTOR * (action.feeCount ?? 1)) * this.#state.fee;
    const content = encodeContent({
      sender: signer.sender,
      sequence,
      flags,
      expiresAtMs: timeMs + this.lifetimeMs,
      reference: order.reference,
      maxFee: order.maxFee ?? (defaultMaxFee < MAX_UINT64 ? defaultMaxFee : MAX_UINT64),
      nonce: this.#nextNonce++,
      action: action.bytes,
      signers: signer.encodedKeys,
    });
    const id = hashContent(this.chainId, content);
    return { sequence, id, payment: Buffer.concat([content, signer.signId(id)]) };
  }

  /** Returns false if the order's account or grant does not exist. */
  async #fetchSequence(call: Call, order: EncodedOrder): Promise<boolean> {
    if (order.action.counter === "hold") return true;
    if (order.flags & ALLOW_GAPS) {
      const sequence = await this.#state.fetchNextSequence(order);
      if (sequence === undefined || sequence < MAX_GAP_SEQUENCE) return sequence !== undefined;
      this.#state.forgetSequence(order.counterId);
      if (sequence < MAX_UINT64) {
        call.exactAllocation = { sequence, flags: order.flags & ~ALLOW_GAPS };
        return true;
      }
    }
    const sequence = await this.#state.fetchNamedSequence(order);
    if (sequence !== undefined) call.exactAllocation = { sequence, flags: HAS_NAMED_COUNTER };
    return sequence !== undefined;
  }

  /** Reads what the `waiting` calls of one counter need, and queues them again. */
  async #fetchState(counterId: string, waiting: OrderCall[]): Promise<void> {
    this.#fetching.set(counterId, waiting);
    let continueCall = (call: Call) => this.enqueueCall(call);
    try {
      await this.#state.fetchRules();
      for (const [call, order] of waiting) {
        if (await this.#fetchSequence(call, order)) continue;
        const reason = order.action.counter === "grant" ? "not_permitted" : "unknown_sender";
        continueCall = (call) =>
          this.finishCall(call, { ...createResult(call.key, "", "refused"), reason });
        break;
      }
      this.#lastError = "";
    } catch (error) {
      if (error instanceof ApiError && !(error instanceof AccessError)) {
        this.#lastError = error.message;
        await sleep(RETRY_DELAY_MS, undefined, { ref: false });
      } else {
        continueCall = (call) => this.finishCall(call, convertToError(error));
      }
    }
    this.#fetching.delete(counterId);
    for (const [call] of waiting) continueCall(call);
  }

  #handleResult(call: Call, result: PaymentResult): void {
    const isFinal = isExecuted(result) || isVoid(result);
    if (isFinal || call.result?.status !== PaymentStatus.DEBITED) call.result = result;
    if (result.status === PaymentStatus.EXPIRED || result.reason === Reason.FEE_TOO_HIGH) {
      this.#state.forgetRules();
    }
    if (isExecuted(result)) {
      this.#executed.push([call, result]);
      this.#notifier.notify();
    } else if (isVoid(result)) {
      if (call.order) this.#state.forgetSequence(call.order.counterId);
      this.enqueueCall(call);
    } else if (call.isAnswered || !canResendHelp(call, result)) {
      this.finishCall(call, call.createUndecidedResult("a resend cannot help now"));
    } else {
      const delayMs = Math.max(result.retryAfterMs || RETRY_DELAY_MS, MIN_RESEND_DELAY_MS);
      setTimeout(() => this.#stream.send(call), delayMs).unref();
    }
  }
}
