"""The signing vectors that all SDKs share, and addresses."""

import json
import random
from pathlib import Path

import pytest
from bech32m.codecs import CHARSET, Encoding, bech32_encode, convertbits
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rubicon_pay import JsonObject, Payment, Signer, decode_address, encode_address, get_fee_pool
from rubicon_pay.actions import ACTION_CLASSES
from rubicon_pay.addresses import check_public_key

VECTORS = json.loads((Path(__file__).parents[3] / "docs/signing-vectors.json").read_text())


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector["description"])
def test_signing_matches_the_vector(vector: JsonObject) -> None:
    expected = vector["payment"]
    seeds = [vector["seed"], *vector.get("other_seeds", [])]
    keys = [Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed)) for seed in seeds]
    payment, entries = Payment.from_body(expected), expected.get("signers", [])
    signers = [entry["key"] for entry in entries]
    assert payment.encode(decode_address(expected["from"]), signers).hex() == vector["content"]
    signatures = Signer(keys, expected["from"]).sign_id(bytes.fromhex(expected["id"]))
    assert signatures.hex() == "".join(entry["signature"] for entry in entries or [expected])

    if signers:
        body = payment.prepare(expected["chain_id"], expected["from"], signers)
        for key in keys:
            body = payment.cosign(body, key)
    else:
        body = payment.sign(expected["chain_id"], keys[0])
    exact_fields = {name: value for name, value in expected.items() if "_decimal" not in name}
    assert body == {"reference": ""} | exact_fields


def test_every_action_has_a_vector() -> None:
    fields = {field for vector in VECTORS for field in vector["payment"]}
    assert ACTION_CLASSES.keys() <= fields


def test_decoder_inverts_the_library_and_refuses_every_typo() -> None:
    generator = random.Random(1)
    for key in bytes(32), b"\xff" * 32, *(generator.randbytes(32) for _ in range(5)):
        address = encode_address(key)
        assert decode_address(address) == decode_address(address.upper()) == key
        invalid_addresses = {
            address[:index] + character + address[index + 1 :]
            for index in range(len(address))
            for character in CHARSET + "b1Q"
        } - {address}
        digits = bytes(convertbits(key, 8, 5))
        invalid_addresses |= {
            address + "\n",
            address[4:],
            bech32_encode("rub", digits, Encoding.BECH32),
            bech32_encode("rub", digits[:-1] + bytes([digits[-1] | 1]), Encoding.BECH32M),
        }
        for invalid_address in invalid_addresses:
            with pytest.raises(ValueError, match="not a Bech32m address"):
                decode_address(invalid_address)


def test_public_key_check_matches_the_curve_equation() -> None:
    prime, generator = 2**255 - 19, random.Random(2)
    curve_d = -121665 * pow(121666, -1, prime)
    for key in (generator.randbytes(32) for _ in range(200)):
        y = int.from_bytes(key, "little") % 2**255
        if pow((y * y - 1) * (curve_d * y * y + 1), prime // 2, prime) <= 1:
            check_public_key(encode_address(key))
        else:
            with pytest.raises(ValueError, match="no public key"):
                check_public_key(encode_address(key))
    for shard in range(64):
        check_public_key(get_fee_pool(shard))
