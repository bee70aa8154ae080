/** The signing vectors that all SDKs share, and addresses. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { type Action, ENCODERS, encodeAction } from "../src/actions.js";
import { decodePublicKey } from "../src/addresses.js";
import { ALLOW_GAPS, encodeContent, HAS_NAMED_COUNTER, hashContent } from "../src/encoding.js";
import { decodeAddress, encodeAddress, getFeePool, type Schemas, Signer } from "../src/index.js";
import { createAddress, ROOT } from "./devnet.js";

interface Vector {
  description: string;
  seed: string;
  other_seeds?: string[];
  content: string;
  payment: Schemas["PaymentJson"];
}

const vectors: Vector[] = JSON.parse(readFileSync(join(ROOT, "docs/signing-vectors.json"), "utf8"));

for (const { description, seed, other_seeds = [], content, payment } of vectors) {
  test(`signing matches the vector: ${description}`, () => {
    const keys = [seed, ...other_seeds].map((text) => Buffer.from(text, "hex"));
    const signer = new Signer(keys, payment.from);
    const fields = Object.entries(payment).filter(
      ([name]) => name in ENCODERS || name === "grant_id",
    );
    const action = encodeAction(Object.fromEntries(fields) as Action);
    const isNamed = payment.uses_key_sequence || (action.counter && action.counter !== "keys");
    const bytes = encodeContent({
      sender: signer.sender,
      sequence: BigInt(payment.sequence_decimal ?? payment.sequence),
      flags: (payment.allow_gaps ? ALLOW_GAPS : 0) | (isNamed ? HAS_NAMED_COUNTER : 0),
      expiresAtMs: payment.expires_at_ms,
      reference: Buffer.from(payment.reference ?? ""),
      maxFee: payment.max_fee ? BigInt(payment.max_fee) : undefined,
      nonce: payment.nonce ? BigInt(payment.nonce) : undefined,
      action: action.bytes,
      signers: signer.encodedKeys,
    });
    assert.equal(bytes.toString("hex"), content);
    const id = hashContent(Buffer.from(payment.chain_id, "hex"), bytes);
    assert.equal(id, payment.id);
    const signatures = (payment.signers ?? [payment]).map((entry) => entry.signature);
    assert.equal(signer.signId(id).toString("hex"), signatures.join(""));
  });
}

test("every action has a vector", () => {
  const fields = vectors.flatMap((vector) => Object.keys(vector.payment));
  assert.deepEqual(
    Object.keys(ENCODERS).filter((name) => !fields.includes(name)),
    [],
  );
});

test("typos and addresses that are no public key are refused", () => {
  const address = createAddress();
  assert.equal(encodeAddress(decodePublicKey(address.toUpperCase())), address);
  const typo = address.slice(0, -1) + (address.endsWith("q") ? "p" : "q");
  assert.throws(() => decodeAddress(typo), /not a Bech32m address/);
  const noPoint = encodeAddress(Buffer.concat([Buffer.of(2), Buffer.alloc(31)]));
  assert.throws(() => decodePublicKey(noPoint), /no public key/);
  for (let shard = 0; shard < 64; shard++)
    assert.equal(decodePublicKey(getFeePool(shard))[0], shard);
});
