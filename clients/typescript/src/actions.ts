/** What a payment does. A new action is one entry in `ENCODERS`, named as in the HTTP API. */

import { decodeAddress, decodePublicKey } from "./addresses.js";
import type { Schemas } from "./client.js";
import { checkInteger, encodeKeys, encodeUint64 } from "./encoding.js";

/** A whole number of the smallest unit. A string is decimal, and a number must be below 2^53. */
export type Amount = bigint | number | string;

export interface Transfer {
  to: string;
  amount: Amount;
}

export interface EncodedAction {
  bytes: Buffer;
  /** How many times the chain's fee is charged, if not once. */
  feeCount?: number;
  /** Reads the next number of the action's named counter, if it has one. */
  getNamedSequence?: (account: Schemas["AccountJson"]) => bigint;
}

export function getKeySequence(account: Schemas["AccountJson"]): bigint {
  return BigInt(account.next_key_sequence);
}

function encodeAmount(amount: Amount): Buffer {
  return encodeUint64(checkInteger("amount", amount, 1));
}

function encodeTransfer({ to, amount }: Transfer): Buffer[] {
  return [decodePublicKey(to), encodeAmount(amount)];
}

function joinBytes(head: number[], parts: Buffer[] = []): Buffer {
  return Buffer.concat([Buffer.from(head), ...parts]);
}

export const ENCODERS = {
  transfers(transfers: readonly Transfer[]): EncodedAction {
    const count = Number(checkInteger("the count of transfers", transfers.length, 1, 255));
    // `flatMap` skips the holes of a sparse array, which `count` includes.
    const index = transfers.findIndex((transfer) => !transfer);
    if (index >= 0) throw new RangeError(`transfers[${index}] is missing; expected { to, amount }`);
    return { bytes: joinBytes([0, count], transfers.flatMap(encodeTransfer)), feeCount: count };
  },
  close(value: true): EncodedAction {
    if (value !== true) throw new RangeError(`close is ${value}; expected true`);
    return { bytes: joinBytes([1]) };
  },
  forwarding({ to, share_basis_points }: Schemas["ForwardingJson"]): EncodedAction {
    const share = checkInteger("share_basis_points", share_basis_points, 0, 10_000);
    const target = share > 0 ? decodePublicKey(to) : decodeAddress(to);
    return { bytes: joinBytes([2], [target, encodeUint64(share).subarray(0, 2)]) };
  },
  mint(transfer: Transfer): EncodedAction {
    return { bytes: joinBytes([3], encodeTransfer(transfer)) };
  },
  burn(amount: Amount): EncodedAction {
    return { bytes: joinBytes([4], [encodeAmount(amount)]) };
  },
  set_keys({ threshold, keys }: Schemas["KeySetJson"]): EncodedAction {
    const encodedKeys = encodeKeys(keys.map(decodePublicKey));
    checkInteger("threshold", threshold, 1, keys.length);
    return { bytes: joinBytes([5, threshold], [encodedKeys]), getNamedSequence: getKeySequence };
  },
} satisfies { [Name in keyof Schemas["PaymentJson"]]?: (value: never) => EncodedAction };

type Encoders = typeof ENCODERS;

/** An object with exactly one field, such as `{ transfers: [{ to, amount: 250n }] }`. */
export type Action = {
  [Name in keyof Encoders]: Record<Name, Parameters<Encoders[Name]>[0]>;
}[keyof Encoders];

/** Throws a RangeError if `action` is malformed, or would strand money. */
export function encodeAction(action: Action): EncodedAction {
  const names = Object.keys(action);
  const name = names[0] as keyof Action;
  if (names.length !== 1 || !Object.hasOwn(ENCODERS, name)) {
    throw new RangeError(`action has [${names}]; expected one of [${Object.keys(ENCODERS)}]`);
  }
  return (ENCODERS[name] as (value: unknown) => EncodedAction)(action[name]);
}
