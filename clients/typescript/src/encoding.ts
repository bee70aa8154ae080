/** The signing format, which `docs/reference/api.md` specifies. */

import { createBLAKE3 } from "hash-wasm";

export const ALLOW_GAPS = 1;
export const HAS_NAMED_COUNTER = 8;
export const MAX_UINT64 = 2n ** 64n - 1n;
export const NO_BYTES: Buffer = Buffer.alloc(0);
const HAS_SIGNERS = 2;
const HAS_MAX_FEE = 4;
const HAS_NONCE = 16;
const MAX_KEYS = 8;
const hasher = await createBLAKE3();

/** Returns `value` if it is an exact integer from `min` to `max`, and throws otherwise. */
export function checkInteger(
  name: string,
  value: bigint | number | string,
  min: bigint | number,
  max: bigint | number = MAX_UINT64,
): bigint {
  const isExact =
    typeof value === "string"
      ? /^\d{1,20}$/.test(value)
      : typeof value === "bigint" || Number.isSafeInteger(value);
  const integer = isExact ? BigInt(value) : undefined;
  if (integer === undefined || integer < min || integer > max) {
    throw new RangeError(`${name} is ${value}; expected an exact integer from ${min} to ${max}`);
  }
  return integer;
}

export function encodeUint64(value: bigint): Buffer {
  const bytes = Buffer.allocUnsafe(8);
  bytes.writeBigUInt64LE(value);
  return bytes;
}

/** Returns the count of `keys`, and the keys in ascending order. */
export function encodeKeys(keys: readonly Buffer[]): Buffer {
  checkInteger("the count of keys", keys.length, 1, MAX_KEYS);
  if (new Set(keys.map((key) => key.toString("hex"))).size < keys.length) {
    throw new RangeError(`expected ${keys.length} distinct keys`);
  }
  return Buffer.concat([Buffer.of(keys.length), ...keys.toSorted(Buffer.compare)]);
}

export interface Content {
  sender: Buffer;
  sequence: bigint;
  /** Only ALLOW_GAPS and HAS_NAMED_COUNTER. The other flags follow from the fields. */
  flags: number;
  expiresAtMs: number;
  reference: Buffer;
  maxFee: bigint | undefined;
  nonce: bigint | undefined;
  action: Buffer;
  signers: Buffer;
}

/** Returns what a payment's id covers. */
export function encodeContent(content: Content): Buffer {
  const { reference, maxFee, nonce, action, signers } = content;
  const bytes = Buffer.allocUnsafe(67 + reference.length + action.length + signers.length);
  let flags = content.flags | (signers.length > 0 ? HAS_SIGNERS : 0);
  bytes.set(content.sender, 2);
  bytes.writeBigUInt64LE(content.sequence, 34);
  bytes.writeBigUInt64LE(BigInt(content.expiresAtMs), 42);
  bytes[50] = reference.length;
  bytes.set(reference, 51);
  let offset = 51 + reference.length;
  if (maxFee !== undefined) {
    flags |= HAS_MAX_FEE;
    offset = bytes.writeBigUInt64LE(maxFee, offset);
  }
  if (nonce !== undefined) {
    flags |= HAS_NONCE;
    offset = bytes.writeBigUInt64LE(nonce, offset);
  }
  bytes[0] = 1;
  bytes[1] = flags;
  bytes.set(action, offset);
  bytes.set(signers, offset + action.length);
  return bytes.subarray(0, offset + action.length + signers.length);
}

/** Returns BLAKE3 of `prefix` and `content`, in hexadecimal. */
export function hashContent(prefix: Buffer, content: Buffer): string {
  return hasher.init().update(prefix).update(content).digest("hex");
}
