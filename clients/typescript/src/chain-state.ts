/** Caches what signing needs from the chain: the fee, the time and sequence numbers. */

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import * as grpc from "@grpc/grpc-js";
import type { Client } from "./client.js";
import { Semaphore } from "./concurrency.js";
import { AccessError, ApiError } from "./errors.js";
import {
  GetAccountRequestSchema,
  type GetAccountResponse,
  GetAccountResponseSchema,
} from "./generated/rubicon_pb.js";
import type { EncodedOrder } from "./orders.js";
import { SERVICE_PATH } from "./stream.js";

const MAX_RULES_AGE_MS = 5000;
// Well within the 90 s for which collators can prove who else used a sequence number.
const MAX_SEQUENCE_AGE_MS = 30_000;
const MAX_CACHED_SEQUENCES = 100_000;
const MAX_CONCURRENT_READS = 64;
const READ_TIMEOUT_MS = 10_000;
const ACCESS_CODES = [grpc.status.UNAUTHENTICATED, grpc.status.PERMISSION_DENIED];

/** Every `fetch` method throws an ApiError if it gets no answer. */
export class ChainState {
  fee = 0n;
  #chainTimeMs = 0;
  #rulesTime = Number.NEGATIVE_INFINITY;
  #rulesFetch: Promise<void> | undefined;
  readonly #sequences = new Map<string, { sequence: bigint; fetchTime: number }>();
  readonly #reads = new Semaphore(MAX_CONCURRENT_READS);

  constructor(
    private readonly client: Client,
    private readonly channel: grpc.Client,
  ) {}

  /** Returns the estimated chain time, unless it and `fee` need `fetchRules`. */
  getTimeMs(): number | undefined {
    const ageMs = performance.now() - this.#rulesTime;
    return ageMs < MAX_RULES_AGE_MS ? this.#chainTimeMs + Math.floor(ageMs) : undefined;
  }

  /** Returns the counter's recent next sequence number, unless it needs a fetch. */
  getNextSequence(counterId: string): bigint | undefined {
    const entry = this.#sequences.get(counterId);
    const isRecent = entry && performance.now() - entry.fetchTime < MAX_SEQUENCE_AGE_MS;
    return isRecent ? entry.sequence : undefined;
  }

  forgetSequence(counterId: string): void {
    this.#sequences.delete(counterId);
  }

  forgetRules(): void {
    this.#rulesTime = Number.NEGATIVE_INFINITY;
  }

  /** Reads the fee and the time, unless they are recent. Concurrent calls share one read. */
  async fetchRules(): Promise<void> {
    if (this.getTimeMs() !== undefined) return;
    this.#rulesFetch ??= this.#readRules().finally(() => {
      this.#rulesFetch = undefined;
    });
    await this.#rulesFetch;
  }

  async #readRules(): Promise<void> {
    const { time_ms } = await this.client.getChainStatus();
    // Until a restarted gateway can answer that, it has only the rules of the genesis.
    const { fee } = await this.client.getChain();
    if (typeof time_ms !== "number" || typeof fee !== "string") {
      throw new ApiError(`${this.client.url} answered time_ms ${time_ms} and fee ${fee}`);
    }
    [this.fee, this.#chainTimeMs, this.#rulesTime] = [BigInt(fee), time_ms, performance.now()];
  }

  /** Returns the next number of the order's account or grant, if that exists. */
  async fetchNextSequence(order: EncodedOrder): Promise<bigint | undefined> {
    let sequence = this.getNextSequence(order.counterId);
    if (sequence !== undefined) return sequence;
    if (order.action.counter) {
      sequence = await this.fetchNamedSequence(order);
    } else {
      const account = await this.#reads.run(() => this.#readAccount(order.signer.sender));
      sequence = account.exists ? account.nextSequence : undefined;
    }
    if (sequence === undefined) return undefined;
    if (this.#sequences.size >= MAX_CACHED_SEQUENCES) this.#sequences.clear();
    this.#sequences.set(order.counterId, { sequence, fetchTime: performance.now() });
    return sequence;
  }

  #readAccount(address: Buffer): Promise<GetAccountResponse> {
    const metadata = new grpc.Metadata();
    if (this.client.token) metadata.set("authorization", `Bearer ${this.client.token}`);
    return new Promise((resolve, reject) =>
      this.channel.makeUnaryRequest(
        `${SERVICE_PATH}/GetAccount`,
        (request) => Buffer.from(toBinary(GetAccountRequestSchema, request)),
        (bytes) => fromBinary(GetAccountResponseSchema, bytes),
        create(GetAccountRequestSchema, { address, allowStale: true }),
        metadata,
        { deadline: Date.now() + READ_TIMEOUT_MS },
        (error, account) => {
          if (account) return resolve(account);
          const ErrorClass = error && ACCESS_CODES.includes(error.code) ? AccessError : ApiError;
          reject(new ErrorClass(`GetAccount failed: ${error?.message}`));
        },
      ),
    );
  }

  /**
   * Returns the next number of the order's named counter, or else of the key counter, if the account
   * and its grant exist. Only a freeze can create an account.
   */
  async fetchNamedSequence({ signer, action }: EncodedOrder): Promise<bigint | undefined> {
    const read = () => this.client.getAccount(signer.account, { allow_stale: true });
    const account = await this.#reads.run(read);
    if (action.counter === "control") return BigInt(account.next_control_sequence);
    if (action.counter !== "grant")
      return account.exists ? BigInt(account.next_key_sequence) : undefined;
    const grant = account.grants.find(({ id }) => id === action.grantId);
    return grant && BigInt(grant.next_sequence_decimal ?? grant.next_sequence);
  }
}
