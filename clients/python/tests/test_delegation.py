"""Holds, refunds, grants, controls, the feed and read tokens, on a devnet."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from processes import Devnet, PrivateDevnet
from rubicon_pay import (
    AccessError,
    Action,
    ApiError,
    Authorize,
    Capture,
    Freeze,
    Grant,
    Order,
    Refund,
    Revoke,
    Seize,
    SetKeys,
    Signer,
    Transfers,
    Unfreeze,
    Void,
    get_address,
    read_key_file,
)
from rubicon_pay.payer import Payer, Result


@pytest.fixture
def payer(devnet: Devnet, tmp_path: Path) -> Iterator[Payer]:
    with Payer(tmp_path / "payments.db", devnet[0].url, lifetime_s=6) as payer:
        yield payer


def read_key(devnet: Devnet, name: int | str) -> Ed25519PrivateKey:
    return read_key_file(devnet[1] / f"{name}.key")


def settle_order(payer: Payer, key: str, signer: Signer, action: Action) -> Result:
    result = payer.pay(Order(key, signer, action))
    assert result.status == "settled", result
    return result


def test_hold_is_captured_once_with_the_current_keys_and_refunded(
    devnet: Devnet, payer: Payer
) -> None:
    client, new_key = devnet[0], Ed25519PrivateKey.generate()
    rider, old_taxi = Signer(read_key(devnet, 0)), Signer(read_key(devnet, 1))
    settle_order(payer, "keys", old_taxi, SetKeys([get_address(new_key)], 1))
    taxi, capturer = Signer(new_key, old_taxi.account), Signer(new_key, rider.account)
    authorization = client.create_authorization(taxi.account, 3000, 3600)
    holds = [settle_order(payer, f"hold-{n}", rider, authorization).id for n in range(3)]
    account = client.get_account(rider.account)
    assert int(account["balance"]) - int(account["available"]) == 9000

    captures = [Order(f"fare-{n}", capturer, Capture(holds[0], taxi.account, 1850)) for n in (0, 1)]
    results = list(payer.pay_all(captures))
    summaries = {(result.status, result.is_debited, result.reason) for result in results}
    assert summaries == {("settled", True, None), ("cancelled", False, "not_permitted")}
    assert list(payer.pay_all(captures)) == results
    late = client.send_action(rider.account, [new_key], Capture(holds[0], taxi.account, 1))
    assert late["status"] == "superseded"
    settle_order(payer, "void", capturer, Void(holds[1]))
    assert client.send_action(rider.account, [new_key], Void(holds[2]))["status"] == "settled"
    fare = next(result for result in results if result.is_debited)
    settle_order(payer, "refund", taxi, Refund(fare.id, rider.account, 200))
    after = client.get_account(rider.account)
    assert int(after["available"]) == int(after["balance"]) == int(account["balance"]) - 1650

    changes = []
    for page in client.watch_feed([taxi.account]):
        changes += [(entry.get("action"), entry["change"]) for entry in page["entries"]]
        if len(changes) >= 3:
            break
    assert changes == [("set_keys", "-1"), (None, "1850"), ("refund", "-201")]
    resumed = next(client.watch_feed("all", page["next_cursor"]))
    assert resumed["complete_before_ms"] >= page["entries"][-1]["chain_time_ms"] - 5000
    with pytest.raises(ApiError, match="no feed cursor"):
        next(client.watch_feed("all", "00"))


def test_granted_key_pays_concurrently_up_to_its_limit(devnet: Devnet, payer: Payer) -> None:
    customer, key = Signer(read_key(devnet, 2)), Ed25519PrivateKey.generate()
    biller, to = Signer(key, customer.account), get_address(key)
    grant_id = settle_order(payer, "grant", customer, Grant(to, 100 * 11 + 4, 3600, to)).id
    action = Transfers([(to, 10)], grant_id)
    orders = [Order(f"bill-{n}", biller, action) for n in range(100)]
    orders += [Order(f"own-{n}", customer, [(to, 1)]) for n in range(100)]
    assert {result.status for result in payer.pay_all(orders)} == {"settled"}
    refund = Refund(grant_id, to, 1, grant_id)
    assert devnet[0].send_action(customer.account, [key], refund)["status"] == "settled"
    excess = payer.pay(Order("excess", biller, action))
    assert (excess.status, excess.reason) == ("failed", "limit_exceeded")
    settle_order(payer, "revoke", customer, Revoke(to))
    for order_key, unusable_id in ("revoked", grant_id), ("unknown", "0" * 64):
        refusal = payer.pay(Order(order_key, biller, Transfers([(to, 1)], unusable_id)))
        assert (refusal.status, refusal.reason) == ("refused", "not_permitted")
    assert devnet[0].get_account(to)["balance"] == "1101"


def test_controller_freezes_seizes_and_unfreezes(devnet: Devnet, payer: Payer) -> None:
    owner, court = Signer(read_key(devnet, 3)), get_address(Ed25519PrivateKey.generate())
    controller = Signer(read_key(devnet, "controller"), owner.account)
    settle_order(payer, "freeze", controller, Freeze())
    assert payer.pay(Order("flee", owner, [(court, 1)])).reason == "account_frozen"
    seizures = [Order(f"seize-{n}", controller, Seize(court, 100)) for n in range(3)]
    assert [result.status for result in payer.pay_all(seizures * 2)] == ["settled"] * 6
    settle_order(payer, "unfreeze", controller, Unfreeze())
    assert devnet[0].get_account(court)["balance"] == "300"
    absent = get_address(Ed25519PrivateKey.generate())
    settle_order(payer, "absent", Signer(read_key(devnet, "controller"), absent), Freeze())
    assert devnet[0].get_account(absent)["is_frozen"]


def test_action_that_the_chain_cannot_decode_is_not_stored(devnet: Devnet, payer: Payer) -> None:
    signer = Signer(read_key(devnet, 4))
    to, valid_id = signer.account, "a" * 64
    for action, expected in [
        (Authorize(to, 1, 31 * 86_400 + 1, None), "duration_s"),
        (Authorize(to, 1, 1, SetKeys([to], 2)), "threshold"),
        (Capture(valid_id, to, 0), "amount"),
        (Void("a" * 62), "hold_id"),
        (Refund(valid_id, to, 1, ""), "grant_id"),
        (Transfers([(to, 1)], "a " * 32), "grant_id"),
        (Grant(to, 1, 0), "period_s"),
        (Grant(to, 1, 1, expires_at_ms=0), "expires_at_ms"),
        (Grant(to, 1, 1, expires_at_ms=2**53), "expires_at_ms"),
        (Seize(to, 0), "amount"),
    ]:
        with pytest.raises(ValueError, match=expected):
            payer.pay(Order("invalid", signer, action))
    assert payer.list_undecided_keys() == []


def test_private_chain_needs_a_token(private_devnet: PrivateDevnet, tmp_path: Path) -> None:
    devnet, create_token = private_devnet
    signer, other = Signer(read_key(devnet, 0)), get_address(read_key(devnet, 1))
    order = Order("key", signer, [(other, 5)])
    with Payer(tmp_path / "payments.db", devnet[0].url, token=create_token(other)) as payer:
        client = payer.client
        with pytest.raises(AccessError, match="does not cover"):
            payer.pay(order)
        with pytest.raises(AccessError, match="does not cover"):
            next(client.watch_feed([signer.account]))
        with pytest.raises(AccessError, match="needs a token"):
            next(devnet[0].watch_account(other))
        client.token = create_token(signer.account)
        payment_id = payer.pay(order).id
        for pages in client.watch_feed([signer.account]), client.watch_account(signer.account):
            entries = next(page["entries"] for page in pages if page["entries"])
            assert entries[0]["payment_id"] == payment_id
