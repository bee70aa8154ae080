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

/** What an action's sequence number counts, if not the account's payments. */
export type Counter = "keys" | "hold" | "grant" | "control";

export interface EncodedAction {
  bytes: Buffer;
  /** How many times the chain's fee is charged, if not once. */
  feeCount?: number;
  counter?: Counter;
  /** In lower case, if `counter` is `grant`. */
  grantId?: string;
}

export interface HoldTerms extends Transfer {
  duration_s: number;
  /** The payee's key set, or null if its address is its only key. See `Client.createAuthorization`. */
  capture_keys: Schemas["KeySetJson"] | null;
}

export interface GrantTerms extends Omit<Schemas["GrantTermsJson"], "limit"> {
  limit: Amount;
}

const MAX_HOLD_DURATION_S = 31 * 86_400;
const MAX_UINT32 = 2 ** 32 - 1;

function decodeId(name: string, id: string): Buffer {
  if (typeof id !== "string" || !/^[0-9a-f]{64}$/i.test(id)) {
    throw new RangeError(`${name} is ${String(id).slice(0, 100)}; expected 64 hexadecimal digits`);
  }
  return Buffer.from(id, "hex");
}

function encodeSeconds(name: string, seconds: number, max: number): Buffer {
  return encodeUint64(checkInteger(name, seconds, 1, max)).subarray(0, 4);
}

function encodeOptional(value: Buffer | undefined): Buffer {
  return value ? joinBytes([1], [value]) : Buffer.of(0);
}

function encodeKeySet({ threshold, keys }: Schemas["KeySetJson"]): Buffer {
  const encodedKeys = encodeKeys(keys.map(decodePublicKey));
  checkInteger("threshold", threshold, 1, keys.length);
  return joinBytes([threshold], [encodedKeys]);
}

function encodeFlag(name: string, value: true, tag: number): Buffer {
  if (value !== true) throw new RangeError(`${name} is ${value}; expected true`);
  return Buffer.of(tag);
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
  transfers(transfers: readonly Transfer[], grantId?: Buffer): EncodedAction {
    const count = Number(checkInteger("the count of transfers", transfers.length, 1, 255));
    // `flatMap` skips the holes of a sparse array, which `count` includes.
    const index = transfers.findIndex((transfer) => !transfer);
    if (index >= 0) throw new RangeError(`transfers[${index}] is missing; expected { to, amount }`);
    const head = grantId ? [12, ...grantId, count] : [0, count];
    return { bytes: joinBytes(head, transfers.flatMap(encodeTransfer)), feeCount: count };
  },
  close(value: true): EncodedAction {
    return { bytes: encodeFlag("close", value, 1) };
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
  set_keys(keySet: Schemas["KeySetJson"]): EncodedAction {
    return { bytes: joinBytes([5], [encodeKeySet(keySet)]), counter: "keys" };
  },
  authorize(terms: HoldTerms): EncodedAction {
    const duration = encodeSeconds("duration_s", terms.duration_s, MAX_HOLD_DURATION_S);
    const keys = terms.capture_keys ? encodeKeySet(terms.capture_keys) : Buffer.of(0);
    return { bytes: joinBytes([6], [...encodeTransfer(terms), duration, keys]), feeCount: 2 };
  },
  capture(capture: Transfer & { hold_id: string }): EncodedAction {
    const parts = [decodeId("hold_id", capture.hold_id), ...encodeTransfer(capture)];
    return { bytes: joinBytes([7], parts), feeCount: 0, counter: "hold" };
  },
  void({ hold_id }: { hold_id: string }): EncodedAction {
    return { bytes: joinBytes([8], [decodeId("hold_id", hold_id)]), feeCount: 0, counter: "hold" };
  },
  refund(refund: Transfer & { payment_id: string }, grantId?: Buffer): EncodedAction {
    const id = decodeId("payment_id", refund.payment_id);
    return { bytes: joinBytes([9], [id, ...encodeTransfer(refund), encodeOptional(grantId)]) };
  },
  grant({ key, limit, period_s, to, expires_at_ms }: GrantTerms): EncodedAction {
    const expiry =
      expires_at_ms == null
        ? 0n
        : checkInteger("expires_at_ms", expires_at_ms, 1, Number.MAX_SAFE_INTEGER);
    const parts = [
      decodePublicKey(key),
      encodeUint64(checkInteger("limit", limit, 1)),
      encodeSeconds("period_s", period_s, MAX_UINT32),
      encodeUint64(expiry),
      encodeOptional(to == null ? undefined : decodePublicKey(to)),
    ];
    return { bytes: joinBytes([10], parts) };
  },
  revoke({ key }: { key: string }): EncodedAction {
    return { bytes: joinBytes([11], [decodeAddress(key)]) };
  },
  freeze(value: true): EncodedAction {
    return { bytes: encodeFlag("freeze", value, 13), feeCount: 0, counter: "control" };
  },
  unfreeze(value: true): EncodedAction {
    return { bytes: encodeFlag("unfreeze", value, 14), feeCount: 0, counter: "control" };
  },
  seize(transfer: Transfer): EncodedAction {
    return { bytes: joinBytes([15], encodeTransfer(transfer)), feeCount: 0, counter: "control" };
  },
} satisfies { [Name in keyof Schemas["PaymentJson"]]?: (value: never) => EncodedAction };

type Encoders = typeof ENCODERS;

/**
 * An object with one field, such as `{ transfers: [{ to, amount: 250n }] }`. A granted key adds
 * `grant_id` to `transfers` or `refund`.
 */
export type Action = {
  [Name in keyof Encoders]: Record<Name, Parameters<Encoders[Name]>[0]> &
    (Name extends "transfers" | "refund" ? { grant_id?: string } : unknown);
}[keyof Encoders];

/** Throws a RangeError if `action` is malformed, or would strand money. */
export function encodeAction(action: Action): EncodedAction {
  const names = Object.keys(action).filter((name) => name !== "grant_id");
  const name = names[0] as keyof Encoders;
  if (names.length !== 1 || !Object.hasOwn(ENCODERS, name)) {
    throw new RangeError(`action has [${names}]; expected one of [${Object.keys(ENCODERS)}]`);
  }
  const fields = action as Record<keyof Encoders, unknown> & { grant_id?: string };
  const encode = ENCODERS[name] as (value: unknown, grantId?: Buffer) => EncodedAction;
  if (fields.grant_id === undefined) return encode(fields[name]);
  if (name !== "transfers" && name !== "refund") {
    throw new RangeError(`action has grant_id and ${name}; expected transfers or refund`);
  }
  const grantId = decodeId("grant_id", fields.grant_id);
  return { ...encode(fields[name], grantId), counter: "grant", grantId: grantId.toString("hex") };
}
