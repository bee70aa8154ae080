/** Keeps a `Submit` call open, and resends its unanswered payments in order when it fails. */

import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import Denque from "denque";
import { Notifier } from "./concurrency.js";
import {
  type PaymentResult,
  Rubicon,
  SubmitRequestSchema,
  type SubmitResponse,
  SubmitResponseSchema,
} from "./generated/rubicon_pb.js";

export const SERVICE_PATH = `/${Rubicon.typeName}`;
const MAX_REQUEST_BYTES = 128 << 10;
const RECONNECT_DELAY_MS = 200;
const MIN_CALL_BYTES = 64 << 10;
const DEFAULT_PROXY_LIMIT_BYTES = 1 << 20;
// A request can exceed its size by one payment.
const MARGIN_BYTES = 16 << 10;
const FRAMING_BYTES = 48;
const CALLS_PER_INCREASE = 8;
const PERMANENT_CODES = [
  grpc.status.PERMISSION_DENIED,
  grpc.status.UNAUTHENTICATED,
  grpc.status.UNIMPLEMENTED,
];

export function openChannel(url: string): grpc.Client {
  const { protocol, hostname, port, pathname } = new URL(url);
  if (!["http:", "https:"].includes(protocol) || pathname !== "/") {
    throw new RangeError(`url is ${url}; expected http or https, and no path`);
  }
  const isSecure = protocol === "https:";
  // Unlike `createSsl`, this trusts the same roots as `fetch`.
  const credentials = isSecure
    ? grpc.credentials.createFromSecureContext(createSecureContext())
    : grpc.credentials.createInsecure();
  return new grpc.Client(`${hostname}:${port || (isSecure ? 443 : 80)}`, credentials, {
    // A host that loses power does not close its connections.
    "grpc.keepalive_time_ms": 10_000,
    "grpc.keepalive_timeout_ms": 10_000,
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 1000,
    "grpc.max_receive_message_length": 64 << 20,
    "grpc.enable_retries": 0,
  });
}

/** Keeps calls within a proxy's limit on a request body (`docs/operations/load-balancers.md`). */
class CallLimit {
  #maxBytes = Number.POSITIVE_INFINITY;
  #fullCallCount = 0;
  sentBytes = 0;
  hasResult = false;

  isFull(): boolean {
    return this.sentBytes + MARGIN_BYTES >= this.#maxBytes;
  }

  /** Doubles the limit after some full calls, because a reset can have other causes. */
  startCall(): void {
    if (this.isFull() && ++this.#fullCallCount % CALLS_PER_INCREASE === 0) this.#maxBytes *= 2;
    [this.sentBytes, this.hasResult] = [0, false];
  }

  /** Lowers the limit if a proxy may have reset the call for its size. */
  applyReset(): void {
    if (this.sentBytes > (this.hasResult ? DEFAULT_PROXY_LIMIT_BYTES : MIN_CALL_BYTES)) {
      this.#maxBytes = 2 ** Math.floor(Math.log2(this.sentBytes - 1));
    }
    [this.sentBytes, this.#fullCallCount] = [0, 0];
  }
}

export interface Submission {
  payment: Buffer;
  /** Whether nobody waits for the result any more. */
  isAnswered: boolean;
}

type SubmitCall = grpc.ClientDuplexStream<Buffer[], SubmitResponse>;

/** Passes each submission to `handleResult`, or to `handleDrop` if it is not resent. */
export class SubmitStream<Item extends Submission> {
  lastError = "";
  #unsent = new Denque<Item>();
  readonly #unanswered = new Map<number, Item>();
  readonly #notifier = new Notifier();
  readonly #limit = new CallLimit();
  #call: SubmitCall | undefined;
  #isClosed = false;

  constructor(
    private readonly channel: grpc.Client,
    private readonly chainId: Buffer,
    private readonly handleResult: (submission: Item, result: PaymentResult) => void,
    private readonly handleDrop: (submission: Item) => void,
  ) {}

  /** Queues a payment that is already stored. */
  send(submission: Item): void {
    this.#unsent.push(submission);
    this.#notifier.notify();
  }

  close(): void {
    this.#isClosed = true;
    this.#call?.cancel();
    this.#notifier.notify();
  }

  /** Makes one call after another, until `close`. */
  async run(): Promise<void> {
    for (;;) {
      await this.#notifier.waitUntil(() => this.#isClosed || !this.#unsent.isEmpty());
      if (this.#isClosed) return;
      const { code, details } = await this.#makeCall();
      if (this.#isClosed) return;
      if (code === grpc.status.OK && this.#unanswered.size === 0 && this.#limit.isFull()) continue;
      this.lastError = `Submit ended with ${grpc.status[code]}: ${details}`;
      if (code !== grpc.status.UNAVAILABLE) this.#limit.applyReset();
      const submissions = [...this.#unanswered.values(), ...this.#unsent.toArray()];
      this.#unanswered.clear();
      this.#unsent = new Denque();
      for (const submission of submissions) {
        if (submission.isAnswered || PERMANENT_CODES.includes(code)) this.handleDrop(submission);
        else this.#unsent.push(submission);
      }
      await sleep(RECONNECT_DELAY_MS);
    }
  }

  async #makeCall(): Promise<grpc.StatusObject> {
    const { chainId } = this;
    const call: SubmitCall = this.channel.makeBidiStreamRequest(
      `${SERVICE_PATH}/Submit`,
      (payments) =>
        Buffer.from(
          toBinary(SubmitRequestSchema, create(SubmitRequestSchema, { chainId, payments })),
        ),
      (bytes) => fromBinary(SubmitResponseSchema, bytes),
    );
    this.#call = call;
    this.#limit.startCall();
    let status: grpc.StatusObject | undefined;
    call.on("error", () => undefined);
    call.on("status", (finalStatus: grpc.StatusObject) => {
      status = finalStatus;
      this.#notifier.notify();
    });
    // The indexes of a late response would name the payments of the next call.
    call.on(
      "data",
      (response: SubmitResponse) => this.#call === call && this.#readResults(response),
    );

    let [nextIndex, isWritable] = [0, true];
    for (;;) {
      await this.#notifier.waitUntil(() => !!status || (isWritable && !this.#unsent.isEmpty()));
      if (status) break;
      const payments = this.#takePayments(nextIndex);
      nextIndex += payments.length;
      isWritable = false;
      if (this.#limit.isFull()) call.end(payments);
      else {
        call.write(payments, () => {
          isWritable = true;
          this.#notifier.notify();
        });
      }
    }
    this.#call = undefined;
    return status;
  }

  #takePayments(firstIndex: number): Buffer[] {
    const [payments, limit] = [[] as Buffer[], this.#limit];
    const endBytes = limit.sentBytes + MAX_REQUEST_BYTES;
    limit.sentBytes += FRAMING_BYTES;
    for (let submission = this.#unsent.shift(); submission; submission = this.#unsent.shift()) {
      this.#unanswered.set(firstIndex + payments.length, submission);
      payments.push(submission.payment);
      limit.sentBytes += submission.payment.length + 3;
      if (limit.sentBytes >= endBytes || limit.isFull()) break;
    }
    return payments;
  }

  #readResults(response: SubmitResponse): void {
    [this.#limit.hasResult, this.lastError] = [true, ""];
    for (const result of response.results) {
      const submission = this.#unanswered.get(Number(result.index));
      this.#unanswered.delete(Number(result.index));
      if (submission) this.handleResult(submission, result);
    }
  }
}
