import { bech32m } from "@scure/base";
import sodium from "sodium-native";

const KEY_BYTES = 32;
const MAX_CACHED_KEYS = 4096;
const FEE_POOL_SUFFIX = Buffer.from("\0\0\0rubicon/fee-pool".padEnd(KEY_BYTES - 1, "\0"));
const publicKeys = new Map<string, Buffer>();
const unusedSum = Buffer.alloc(KEY_BYTES);

/** Returns the text form of a 32-byte public key. */
export function encodeAddress(publicKey: Uint8Array): string {
  return bech32m.encode("rub", bech32m.toWords(publicKey));
}

/** Returns the public key in `address`. Throws a RangeError for a typo. */
export function decodeAddress(address: string): Buffer {
  const decoded = bech32m.decodeUnsafe(address);
  const key = decoded && decoded.prefix === "rub" && bech32m.fromWordsUnsafe(decoded.words);
  if (!key || key.length !== KEY_BYTES) {
    const text = JSON.stringify(address);
    throw new RangeError(`${text} is not a Bech32m address of 32 bytes with the prefix rub1`);
  }
  return Buffer.from(key);
}

/** Like `decodeAddress`, but requires a point of the curve or a fee pool. The result is shared. */
export function decodePublicKey(address: string): Buffer {
  let key = publicKeys.get(address);
  if (!key) {
    key = decodeAddress(address);
    if (!isCurvePoint(key) && !FEE_POOL_SUFFIX.equals(key.subarray(1))) {
      throw new RangeError(`${address} is no public key, so nobody could ever sign for it`);
    }
    if (publicKeys.size >= MAX_CACHED_KEYS) publicKeys.clear();
    publicKeys.set(address, key);
  }
  return key;
}

function isCurvePoint(key: Buffer): boolean {
  try {
    // Unlike `is_valid_point`, an addition does not test the subgroup, nor does the chain.
    sodium.crypto_core_ed25519_add(unusedSum, key, key);
    return true;
  } catch {
    return false;
  }
}

/** Returns the address that forwards the fees of `shard` to the chain's fee account. */
export function getFeePool(shard: number): string {
  return encodeAddress(Buffer.concat([Buffer.of(shard), FEE_POOL_SUFFIX]));
}
