import { type Action, type Amount, type EncodedAction, encodeAction } from "./actions.js";
import {
  ALLOW_GAPS,
  checkInteger,
  encodeContent,
  HAS_NAMED_COUNTER,
  hashContent,
  NO_BYTES,
} from "./encoding.js";
import type { Signer } from "./signer.js";

const MAX_IDEMPOTENCY_KEY_BYTES = 255;
const MAX_REFERENCE_BYTES = 64;

/** An action that runs at most once per `idempotencyKey` in a store. */
export interface Order {
  idempotencyKey: string;
  signer: Signer;
  action: Action;
  /** At most 64 bytes, which statements show. */
  reference?: string | Uint8Array;
  /** The highest total fee; by default, twice the fee at the time of signing. */
  maxFee?: Amount;
}

/** A validated copy of an order, which later changes of the caller's objects do not affect. */
export interface EncodedOrder {
  signer: Signer;
  action: EncodedAction;
  reference: Buffer;
  maxFee: bigint | undefined;
  digest: string;
  /** Orders with the same one share their sequence numbers. It is hexadecimal if they allow gaps. */
  counterId: string;
  /** Those of its payment. */
  flags: number;
}

export function checkIdempotencyKey(key: string): void {
  const isText = typeof key === "string" && key.isWellFormed() && !key.includes("\0");
  if (!isText || key === "" || Buffer.byteLength(key) > MAX_IDEMPOTENCY_KEY_BYTES) {
    throw new RangeError(
      `idempotencyKey is ${JSON.stringify(key)?.slice(0, 300)}; ` +
        `expected a string of 1 to ${MAX_IDEMPOTENCY_KEY_BYTES} bytes without NUL`,
    );
  }
}

function encodeReference(reference: string | Uint8Array): Buffer {
  // UTF-8 encoding replaces every lone surrogate by U+FFFD, so distinct references would be equal.
  if (typeof reference === "string" && !reference.isWellFormed()) {
    const text = JSON.stringify(reference).slice(0, 300);
    throw new RangeError(`reference is ${text}; expected a string without lone surrogates`);
  }
  const bytes = reference.length === 0 ? NO_BYTES : Buffer.from(reference);
  checkInteger("the byte count of reference", bytes.length, 0, MAX_REFERENCE_BYTES);
  return bytes;
}

export function encodeOrder(order: Order): EncodedOrder {
  const { signer } = order;
  const action = encodeAction(order.action);
  const reference = encodeReference(order.reference ?? "");
  const maxFee = order.maxFee === undefined ? undefined : checkInteger("maxFee", order.maxFee, 0);
  const template = encodeContent({
    sender: signer.sender,
    sequence: 0n,
    flags: 0,
    expiresAtMs: 0,
    reference,
    maxFee,
    nonce: undefined,
    action: action.bytes,
    // A retry may use the account's new keys.
    signers: NO_BYTES,
  });
  const counterId = signer.senderHex + (action.grantId ?? action.counter ?? "");
  const gapFlag = !action.counter || action.grantId ? ALLOW_GAPS : 0;
  const flags = gapFlag | (action.counter ? HAS_NAMED_COUNTER : 0);
  const digest = hashContent(NO_BYTES, template);
  return { signer, action, reference, maxFee, digest, counterId, flags };
}
