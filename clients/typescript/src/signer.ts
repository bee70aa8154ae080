import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import sodium from "sodium-native";
import { decodeAddress, encodeAddress } from "./addresses.js";
import { encodeKeys, NO_BYTES } from "./encoding.js";

const SEED_BYTES = 32;
const SIGNATURE_BYTES = 64;
const SIGNING_PREFIX = "\x12rubicon-payment-v1";
const message = Buffer.concat([Buffer.from(SIGNING_PREFIX), Buffer.alloc(32)]);

function deriveKeyPair(seed: Uint8Array): { publicKey: Buffer; secretKey: Buffer } {
  if (seed.length !== SEED_BYTES) {
    throw new RangeError(`a key has ${seed.length} bytes; expected a seed of ${SEED_BYTES}`);
  }
  const [publicKey, secretKey] = [Buffer.alloc(32), Buffer.alloc(64)];
  const view = Buffer.from(seed.buffer, seed.byteOffset, SEED_BYTES);
  sodium.crypto_sign_seed_keypair(publicKey, secretKey, view);
  return { publicKey, secretKey };
}

/** Returns a new private key, which is an Ed25519 seed. */
export function generateKey(): Uint8Array {
  return randomBytes(SEED_BYTES);
}

/** Reads a file that `rubicon keygen` wrote. */
export async function readKeyFile(path: string): Promise<Uint8Array> {
  // The error of `JSON.parse` would quote the secret.
  const seed = /"seed":\s*"([0-9a-f]{64})"/i.exec(await readFile(path, "utf8"))?.[1];
  if (!seed) throw new RangeError(`${path} has no seed of 64 hexadecimal digits`);
  const key = Buffer.alloc(SEED_BYTES);
  key.write(seed, "hex");
  return key;
}

/** Returns the address of the account that `key` controls. */
export function getAddress(key: Uint8Array): string {
  return encodeAddress(deriveKeyPair(key).publicKey);
}

/** The keys that sign for `account`, which by default is the address of the only key. */
export class Signer {
  readonly account: string;
  readonly sender: Buffer;
  readonly senderHex: string;
  /** Empty if the account's address is the only key. */
  readonly encodedKeys: Buffer;
  readonly #secretKeys: Buffer[];

  constructor(keys: Uint8Array | readonly Uint8Array[], account?: string) {
    const pairs = (keys instanceof Uint8Array ? [keys] : keys).map(deriveKeyPair);
    pairs.sort((left, right) => left.publicKey.compare(right.publicKey));
    const encodedKeys = encodeKeys(pairs.map((pair) => pair.publicKey));
    if (account === undefined && pairs.length > 1) {
      throw new RangeError(`account is required with ${pairs.length} keys`);
    }
    this.sender = account === undefined ? encodedKeys.subarray(1) : decodeAddress(account);
    this.account = encodeAddress(this.sender);
    this.senderHex = this.sender.toString("hex");
    this.encodedKeys = this.sender.equals(encodedKeys.subarray(1)) ? NO_BYTES : encodedKeys;
    this.#secretKeys = pairs.map((pair) => pair.secretKey);
  }

  /** Returns the signatures that follow the content of the payment with this hexadecimal id. */
  signId(id: string): Buffer {
    if (message.write(id, SIGNING_PREFIX.length, "hex") !== 32) {
      throw new RangeError(`id is ${id}; expected 64 hexadecimal digits`);
    }
    const signatures = Buffer.allocUnsafe(SIGNATURE_BYTES * this.#secretKeys.length);
    for (const [index, secretKey] of this.#secretKeys.entries()) {
      const signature = signatures.subarray(SIGNATURE_BYTES * index, SIGNATURE_BYTES * (index + 1));
      sodium.crypto_sign_detached(signature, message, secretKey);
    }
    return signatures;
  }
}
