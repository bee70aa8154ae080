"""Checks the HTTP client against a devnet. Run it through `check.sh`."""

import csv
import itertools
import json
import os
import struct
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from openapi_spec_validator import validate_url

from rubicon_pay import (
    ApiError,
    Burn,
    Client,
    JsonObject,
    Mint,
    Payment,
    ProofError,
    SetKeys,
    get_address,
    read_key_file,
    verify_receipt,
)


def run_command(*arguments: str) -> JsonObject:
    output: JsonObject = json.loads(subprocess.check_output([os.environ["RUBICON"], *arguments]))
    return output


def test_resent_payment_pays_once(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    recipient = get_address(Ed25519PrivateKey.generate())
    payment = Payment([(recipient, 250)], 0, time.time_ns() // 1_000_000 + 60_000, "invoice 7")
    body = payment.sign(client.chain_id, read_key_file(accounts / "0.key"))
    results = [client.submit_payment(body), client.submit_payment(body)]
    results.append(dict(client.get_status(body["id"])))
    assert {(result["status"], result["height"]) for result in results} == {
        ("settled", results[0]["height"])
    }
    assert client.get_account(recipient)["balance"] == "250"


def test_status_by_id_has_the_payment_without_its_signature(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    key, now_ms = read_key_file(accounts / "9.key"), time.time_ns() // 1_000_000
    for expires_at_ms, expected_status in [
        (now_ms - 60_000, "expired"),
        (now_ms + 60_000, "settled"),
    ]:
        payment = Payment([(get_address(key), 1)], 0, expires_at_ms, "invoice 8")
        body = payment.sign(client.chain_id, key)
        client.submit_payment(body)
        result = client.get_status(body["id"])
        del body["signature"]
        assert (result["status"], result["payment"]) == (expected_status, body)
    forged = Payment([(get_address(key), 1)], 1, now_ms + 60_000).sign(client.chain_id, key)
    client.submit_payment(forged | {"signature": "00" * 64})
    assert "payment" not in client.get_status(forged["id"])


def test_issuer_mints_and_burns_with_two_of_its_new_keys(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    old_key = read_key_file(accounts / "issuer.key")
    keys = [Ed25519PrivateKey.generate() for _ in range(3)]
    issuer, recipient = get_address(old_key), get_address(keys[0])
    results = [
        client.send_action(issuer, [old_key], SetKeys([get_address(key) for key in keys], 2)),
        client.send_action(issuer, [old_key], Mint(recipient, 1)),
        client.send_action(issuer, keys[:2], Mint(recipient, 900)),
        client.send_action(issuer, keys[1:], Burn(200)),
    ]
    assert [result["status"] for result in results] == ["settled", "refused", "settled", "settled"]
    assert client.get_account(recipient)["balance"] == "900"
    assert client.get_account(issuer)["next_key_sequence"] == 1
    supply = client.get_supply()
    assert int(supply["supply"]) - int(supply["genesis_supply"]) == 700


def test_python_and_the_command_line_sign_each_others_payments(
    devnet: tuple[Client, Path], tmp_path: Path
) -> None:
    client, accounts = devnet
    owner, first, second = (read_key_file(accounts / f"{index}.key") for index in [10, 11, 12])
    account, signers = get_address(owner), [get_address(first), get_address(second)]
    arguments = [
        "set-keys",
        "--prepare",
        f"--account={account}",
        "--threshold=2",
        "--key",
        *signers,
    ]
    body = run_command(*arguments, f"--api={client.url}")
    result = client.submit_payment(Payment.from_body(body).cosign(body, owner))
    assert (result["status"], result["message"]) == ("settled", "the account's keys were replaced")

    recipient, path = get_address(Ed25519PrivateKey.generate()), tmp_path / "payment.json"
    path.write_text(json.dumps(client.prepare_action(account, signers, [(recipient, 70)], "inv-9")))
    body = run_command("cosign", str(path), f"--from={accounts / '11.key'}")
    payment = Payment.from_body(body)
    assert (payment.transfers, payment.reference) == ([(recipient, 70)], "inv-9")
    with pytest.raises(ValueError, match="the other fields give"):
        Payment.from_body(body | {"reference": "inv-10"})
    assert client.submit_payment(payment.cosign(body, second))["status"] == "settled"
    assert client.get_account(recipient)["balance"] == "70"


def test_collected_fees_reconcile_in_every_period(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    key, chain = read_key_file(accounts / "13.key"), client.get_chain()
    fee_account, shard_count = chain["money"]["fee_account"], chain["shard_count"]
    states = [client.get_account(fee_account)]
    for _ in range(2):
        payment_id = client.collect_fees(get_address(key), [key])["id"]
        next(
            page
            for page in client.watch_account(fee_account)
            if any(entry["payment_id"] == payment_id for entry in page["entries"])
        )
        trace = client.get_trace(payment_id)
        assert [entry["account"] for entry in trace["entries"]].count(fee_account) == shard_count
        states.append(client.get_account(fee_account))
    # The second collection takes a unit per pool, and the fee of its own transfers.
    assert int(states[2]["balance"]) - int(states[1]["balance"]) == 2 * shard_count
    for start, end in itertools.combinations(states, 2):
        period = start["chain_time_ms"] + 1, end["chain_time_ms"] + 1
        pages: list[Any] = list(client.iterate_statement(fee_account, *period, limit=3))
        change = sum(int(entry["change"]) for page in pages for entry in page["entries"])
        assert int(pages[0]["opening_balance"]) + change == int(pages[-1]["closing_balance"])
        assert [pages[0]["opening_balance"], pages[-1]["closing_balance"]] == [
            start["balance"],
            end["balance"],
        ]
    with pytest.raises(ApiError, match="incomplete"):
        next(client.iterate_statement(fee_account, 0, states[-1]["chain_time_ms"] + 3_600_000))


def test_concurrent_payments_of_one_account_all_settle(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    key, recipient = read_key_file(accounts / "2.key"), get_address(Ed25519PrivateKey.generate())
    with ThreadPoolExecutor(100) as executor:
        results = list(executor.map(lambda _: client.send_payment(key, recipient, 3), range(100)))
    assert [result["status"] for result in results] == ["settled"] * 100
    assert client.get_account(recipient)["balance"] == "300"
    receipt: Any = client.get_receipt(results[0]["id"])
    assert receipt["claim"]["payment"]["max_fee"] == "2"


def test_many_payments_from_one_thread_each_get_their_result(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    key, recipient = read_key_file(accounts / "2.key"), get_address(Ed25519PrivateKey.generate())
    with pytest.raises(struct.error):
        client.send_payments(key, [(recipient, 1), (recipient, -1)])
    results = client.send_payments(key, [(recipient, 3)] * 600 + [(recipient, 2**63)])
    assert [result["status"] for result in results[:600]] == ["settled"] * 600
    assert results[600]["reason"] == "insufficient_funds"
    assert client.get_account(recipient)["balance"] == "1800"


def test_payment_below_the_fee_costs_nothing(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    key = read_key_file(accounts / "3.key")
    result = client.send_payment(key, get_address(key), 1, max_fee=0)
    assert (result["status"], result["reason"]) == ("refused", "fee_too_high")
    assert client.get_account(get_address(key))["next_sequence"] == 0


def test_pinned_client_refuses_another_chain(devnet: tuple[Client, Path]) -> None:
    client, _ = devnet
    assert Client(client.url, client.chain_id).chain_id == client.chain_id
    with pytest.raises(ApiError, match="chain_id"):
        Client(client.url, "00" * 32)


def test_reference_appears_in_events_statement_and_receipt(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    recipient, reference = get_address(Ed25519PrivateKey.generate()), "order 1&2"
    result = client.send_payment(read_key_file(accounts / "7.key"), recipient, 5, reference)
    pages = (page for page in client.watch_account(recipient) if page["entries"])
    event = next(pages)
    for page in event, client.get_statement(recipient, reference=reference, newest_first=True):
        assert [entry["payment_id"] for entry in page["entries"]] == [result["id"]]
    receipt: Any = client.get_receipt(result["id"])
    genesis_path = accounts.parent / "genesis.json"
    claim = verify_receipt(receipt, genesis_path, os.environ["RUBICON"])
    assert (claim["status"], claim["payment"]["reference"]) == ("settled", reference)
    receipt["claim"]["payment"]["transfers"][0]["amount"] = "6"
    with pytest.raises(ProofError):
        verify_receipt(receipt, genesis_path, os.environ["RUBICON"])
    with pytest.raises(ApiError, match="unknown field"):
        client.get_account(f"{recipient}?height=1")


def test_csv_statement_has_every_page_and_text_references(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    key, recipient = read_key_file(accounts / "8.key"), get_address(Ed25519PrivateKey.generate())
    client.send_action(get_address(key), [key], [(recipient, 5)] * 3, "007")
    next(page for page in client.watch_account(recipient) if page["entries"])
    url = f"{client.url}/v1/accounts/{recipient}/statement.csv?limit=2"
    with urllib.request.urlopen(url) as response:
        text = response.read().decode()
    assert [row["reference"] for row in csv.DictReader(text.splitlines())] == ["'007"] * 3
    command = [os.environ["RUBICON"], "statement", recipient, "--csv", f"--api={client.url}"]
    assert subprocess.check_output(command, text=True) == text


def test_openapi_document_is_valid(devnet: tuple[Client, Path]) -> None:
    validate_url(f"{devnet[0].url}/openapi.json")


def test_errors_say_whether_money_moved(devnet: tuple[Client, Path]) -> None:
    client, accounts = devnet
    key = read_key_file(accounts / "1.key")
    result = client.send_payment(key, get_address(key), 2**63)
    assert (result["reason"], result["is_debited"]) == ("insufficient_funds", False)

    payment = Payment([(get_address(key), 1)], 1, time.time_ns() // 1_000_000 + 60_000)
    result = client.submit_payment(payment.sign(client.chain_id, key) | {"signature": "00" * 64})
    assert (result["reason"], result["is_debited"]) == ("bad_signature", None)
    with pytest.raises(ApiError, match="checksum"):
        client.get_account("rub1typo")
