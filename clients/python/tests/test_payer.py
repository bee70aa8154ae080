"""Each idempotency key gets a true answer from a healthy devnet."""

import asyncio
import os
import sqlite3
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from processes import Devnet, wait_until
from rubicon_pay import (
    Burn,
    Close,
    IdempotencyConflictError,
    Mint,
    Order,
    Payment,
    SetForwarding,
    SetKeys,
    Signer,
    get_address,
    read_key_file,
)
from rubicon_pay.payer import AsyncPayer, Payer, Result


@pytest.fixture
def payer(devnet: Devnet, tmp_path: Path) -> Iterator[Payer]:
    with Payer(tmp_path / "payments.db", devnet[0].url, lifetime_s=6) as payer:
        yield payer


def read_signer(devnet: Devnet, name: int | str) -> Signer:
    return Signer(read_key_file(devnet[1] / f"{name}.key"))


def create_address() -> str:
    return get_address(Ed25519PrivateKey.generate())


def test_key_pays_once_and_refuses_other_content(devnet: Devnet, payer: Payer) -> None:
    recipient, signer = create_address(), read_signer(devnet, 0)
    order = Order("'; -- \"é😀\\", signer, [(recipient, 250)], "invoice 7")
    with ThreadPoolExecutor(8) as executor:
        results = set(executor.map(payer.pay, [order] * 8)) | {payer.pay(order)}
    assert [(result.status, result.is_debited, result.fee) for result in results] == [
        ("settled", True, 1)
    ]
    for other_order in (
        order._replace(action=[(recipient, 251)]),
        order._replace(reference="invoice 8"),
        order._replace(max_fee=2),
        order._replace(signer=read_signer(devnet, 1)),
    ):
        with pytest.raises(IdempotencyConflictError):
            payer.pay(other_order)
    assert {payer.cancel(order.idempotency_key)} == results
    assert payer.client.get_account(recipient)["balance"] == "250"

    assert payer.delete_decided_keys(time.time_ns() // 1_000_000 - 3_600_000) == 0
    assert payer.delete_decided_keys(time.time_ns() // 1_000_000 + 1) == 1
    assert payer.cancel(order.idempotency_key).status == "cancelled"
    assert payer.pay(order)[1:3] == ("cancelled", False)


def test_every_action_runs_and_failures_are_final(devnet: Devnet, payer: Payer) -> None:
    keys = [Ed25519PrivateKey.generate() for _ in range(3)]
    old_issuer, closed = read_signer(devnet, "issuer"), read_signer(devnet, 2)
    issuer, recipient = Signer(keys[:2], old_issuer.account), create_address()
    first_orders = [
        Order("keys", old_issuer, SetKeys([get_address(key) for key in keys], 2)),
        Order("close", closed, Close()),
        Order("forward", read_signer(devnet, 3), SetForwarding(recipient, 5000)),
    ]
    assert [result.status for result in payer.pay_all(first_orders)] == ["settled"] * 3
    assert payer.client.get_account(issuer.account)["next_key_sequence"] == 1
    orders = [
        Order("mint", issuer, Mint(recipient, 900)),
        Order("burn", issuer, Burn(200)),
        Order("bounce", read_signer(devnet, 4), [(recipient, 1), (closed.account, 2)]),
        Order("fail", read_signer(devnet, 5), [(recipient, 2**63)]),
        Order("unfunded", Signer(keys[0]), [(recipient, 1)]),
    ]
    results = list(payer.pay_all(orders))
    assert [(r.status, r.is_debited, r.reason, r.bounced_transfers) for r in results] == [
        ("settled", True, None, ()),
        ("settled", True, None, ()),
        ("bounced", True, None, (1,)),
        ("failed", False, "insufficient_funds", ()),
        ("refused", None, "unknown_sender", ()),
    ]
    assert list(payer.pay_all(orders)) == results

    order = Order("old key", old_issuer, Mint(recipient, 50))
    assert payer.pay(order).reason == "bad_signature"
    assert payer.pay(order._replace(signer=issuer)).status == "settled"
    assert payer.client.get_account(recipient)["balance"] == "951"


def test_payment_that_another_program_superseded_is_signed_again(
    devnet: Devnet, payer: Payer
) -> None:
    key, recipient = read_key_file(devnet[1] / "6.key"), create_address()
    assert payer.pay(Order("first", Signer(key), [(recipient, 1)])).status == "settled"
    # The last number also moves the account beyond the range that allows gaps.
    for index, sequence in enumerate([100, 2**63 - 1]):
        expires_at_ms = payer.client.get_time_ms() + 60_000
        payment = Payment([(recipient, 10)], sequence, expires_at_ms, allow_gaps=True)
        assert payer.client.submit_payment(payment.sign(payer.client.chain_id, key))["is_debited"]
        orders = [Order(f"{index}-{n}", Signer(key), [(recipient, 100)]) for n in range(2)]
        assert [result.status for result in payer.pay_all(orders)] == ["settled"] * 2
    assert payer.client.get_account(recipient)["balance"] == "421"


def test_refused_payment_is_undecided_until_it_is_cancelled(devnet: Devnet, payer: Payer) -> None:
    order = Order("cheap", read_signer(devnet, 7), [(create_address(), 1)], max_fee=0)
    result = payer.pay(order)
    assert (result.status, result.reason, result.is_debited) == ("refused", "fee_too_high", None)
    assert payer.list_undecided_keys() == ["cheap"]
    expected = Result("cheap", "cancelled", False, result.id)
    assert payer.cancel("cheap") == payer.pay(order) == expected
    assert payer.list_undecided_keys() == []


def test_invalid_orders_store_nothing(devnet: Devnet, payer: Payer) -> None:
    recipient = create_address()
    order = Order("key", read_signer(devnet, 8), [(recipient, 1)])
    for invalid_order, message in [
        (order._replace(idempotency_key=""), "idempotency_key"),
        (order._replace(idempotency_key="a\0b"), "idempotency_key"),
        (order._replace(action=[]), "0 transfers"),
        (order._replace(action=[(recipient, 0)]), "amount is 0"),
        (order._replace(action=Burn(2**64)), "amount is 1844"),
        (order._replace(action=SetKeys([recipient], 2)), "threshold is 2"),
        (order._replace(action=SetKeys([recipient, recipient.upper()], 1)), "distinct keys"),
        (order._replace(reference="é" * 33), "66 bytes"),
        (order._replace(max_fee=-1), "max_fee -1"),
    ]:
        with pytest.raises(ValueError, match=message):
            payer.pay(invalid_order)
    assert payer.pay(order).status == "settled"
    payer.close()
    with pytest.raises(RuntimeError, match="closed"):
        payer.pay(order)


def test_foreign_files_are_refused(devnet: Devnet, payer: Payer, tmp_path: Path) -> None:
    with sqlite3.connect(tmp_path / "payments.db") as connection:
        connection.execute("UPDATE chain SET id = x'00'")
    with pytest.raises(ValueError, match="belongs to chain 00"):
        Payer(tmp_path / "payments.db", devnet[0].url)
    with sqlite3.connect(tmp_path / "shop.db") as connection:
        connection.execute("CREATE TABLE orders (item)")
    with pytest.raises(ValueError, match="expected a payment store"):
        Payer(tmp_path / "shop.db", devnet[0].url)


def test_payment_that_cannot_be_stored_is_not_sent(
    devnet: Devnet, payer: Payer, tmp_path: Path
) -> None:
    recipient = create_address()
    order = Order("key", read_signer(devnet, 9), [(recipient, 5)])
    connection = sqlite3.connect(tmp_path / "payments.db", isolation_level=None)
    connection.execute(
        "CREATE TRIGGER fault BEFORE INSERT ON accounts BEGIN SELECT RAISE(ABORT, 'full'); END"
    )
    with pytest.raises(sqlite3.Error, match="full"):
        payer.pay(order)
    connection.execute("DROP TRIGGER fault")
    assert payer.pay(Order("next", order.signer, [(recipient, 100)])).status == "settled"
    assert payer.client.get_account(recipient)["balance"] == "100"
    assert payer.pay(order).status == "settled"


def test_task_that_is_cancelled_frees_its_capacity(devnet: Devnet, tmp_path: Path) -> None:
    recipient = create_address()
    orders = [Order(str(n), read_signer(devnet, 10), [(recipient, 1)]) for n in range(3)]

    async def pay_twice() -> list[Result]:
        async with AsyncPayer(tmp_path / "a.db", devnet[0].url, max_pending_mib=0.001) as payer:
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(asyncio.gather(*map(payer.pay, orders)), 0.2)
            return [result async for result in payer.pay_all(orders)]

    assert [result.status for result in asyncio.run(pay_twice())] == ["settled"] * 3
    assert devnet[0].get_account(recipient)["balance"] == "3"


def test_default_max_fee_follows_a_change_of_the_fee(
    devnet: Devnet, payer: Payer, monkeypatch: pytest.MonkeyPatch
) -> None:
    def set_fee(fee: int) -> None:
        arguments = [f"--deployment={devnet[1].parent}", f"--api={devnet[0].url}", f"--fee={fee}"]
        subprocess.run([os.environ["RUBICON"], "reconfigure", *arguments], check=True)
        wait_until(lambda: devnet[0].get_chain()["fee"] == str(fee))

    monkeypatch.setattr("rubicon_pay.chain_state.MAX_RULES_AGE_S", 3600)
    recipient, signer = create_address(), read_signer(devnet, 11)
    assert payer.pay(Order("before", signer, [(recipient, 1)])).fee == 1
    set_fee(5)
    result = payer.pay(Order("after", signer, [(recipient, 10)]))
    set_fee(1)
    assert (result.status, result.fee) == ("settled", 5)
    assert payer.client.get_account(recipient)["balance"] == "11"
