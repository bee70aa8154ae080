/** Caches what signing needs from the chain: the fee, the time and sequence numbers. */

import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type * as grpc from "@grpc/grpc-js";
import { type EncodedAction, getKeySequence } from "./actions.js";
import type { Client } from "./client.js";
import { Semaphore } from "./concurrency.js";
import { ApiError } from "./errors.js";
import {
  GetAccountRequestSchema,
  type GetAccountResponse,
  GetAccountResponseSchema,
} from "./generated/rubicon_pb.js";
import type { Signer } from "./signer.js";
import { SERVICE_PATH } from "./stream.js";

const MAX_RULES_AGE_MS = 5000;
// Well within the 90 s for which collators can prove who else used a sequence number.
const MAX_SEQUENCE_AGE_MS = 30_000;
const MAX_CACHED_SEQUENCES = 100_000;
const MAX_CONCURRENT_READS = 64;
const READ_TIMEOUT_MS = 10_000;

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

  /** Returns the account's recent next sequence number, unless it needs a fetch. */
  getNextSequence(signer: Signer): bigint | undefined {
    const entry = this.#sequences.get(signer.senderHex);
    const isRecent = entry && performance.now() - entry.fetchTime < MAX_SEQUENCE_AGE_MS;
    return isRecent ? entry.sequence : undefined;
  }

  forgetSequence(signer: Signer): void {
    this.#sequences.delete(signer.senderHex);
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

  /** Returns the next sequence number, unless the account does not exist. */
  async fetchNextSequence(signer: Signer): Promise<bigint | undefined> {
    const cachedSequence = this.getNextSequence(signer);
    if (cachedSequence !== undefined) return cachedSequence;
    const { exists, nextSequence } = await this.#reads.run(() => this.#readAccount(signer.sender));
    if (!exists) return undefined;
    if (this.#sequences.size >= MAX_CACHED_SEQUENCES) this.#sequences.clear();
    this.#sequences.set(signer.senderHex, { sequence: nextSequence, fetchTime: performance.now() });
    return nextSequence;
  }

  #readAccount(address: Buffer): Promise<GetAccountResponse> {
    return new Promise((resolve, reject) =>
      this.channel.makeUnaryRequest(
        `${SERVICE_PATH}/GetAccount`,
        (request) => Buffer.from(toBinary(GetAccountRequestSchema, request)),
        (bytes) => fromBinary(GetAccountResponseSchema, bytes),
        create(GetAccountRequestSchema, { address, allowStale: true }),
        { deadline: Date.now() + READ_TIMEOUT_MS },
        (error, account) =>
          account ? resolve(account) : reject(new ApiError(`GetAccount failed: ${error?.message}`)),
      ),
    );
  }

  /** Returns the next number of the counter of `action`, or else of the key counter. */
  async fetchNamedSequence(signer: Signer, action: EncodedAction): Promise<bigint> {
    const read = () => this.client.getAccount(signer.account, { allow_stale: true });
    return (action.getNamedSequence ?? getKeySequence)(await this.#reads.run(read));
  }
}
