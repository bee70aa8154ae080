"""Further traffic shapes. They use gRPC, invalid payments, money or keys."""

import time
from collections.abc import Callable
from copy import copy
from itertools import pairwise

from .execution import get_fee_pool
from .grpc_client import GrpcClient
from .payments import MAX_AMOUNT, UNSAFE_ADDRESSES, Json, Wallet, decode_address, encode_address
from .record import FINAL_STATUSES, get_time_ms
from .traffic import Shapes, SharedState, require_constant_fee, transfer_to


class ExtendedShapes(Shapes):
    def __init__(self, shared: SharedState, wallet: Wallet, grpc_client: GrpcClient) -> None:
        super().__init__(shared, wallet)
        self.grpc_client = grpc_client

    def stream_until_final(
        self,
        payments: list[Json | None],
        wait: str = "settled",
        is_ordered: bool = False,
        min_next_sequences: dict[str, int] | None = None,
    ) -> None:
        """Streams `payments`, then those without a final result again, in order."""
        sent_ms = get_time_ms()
        while True:
            results = self.grpc_client.submit_stream(
                self.shared.chain_id, payments, wait, is_ordered, min_next_sequences or {}
            )
            finished = {
                result["index"]
                for result in results
                if result["status"] in FINAL_STATUSES
                or result["reason"] in ("malformed", "bad_signature")
            }
            payments = [p for index, p in enumerate(payments) if index not in finished]
            if not payments:
                self.client.read_account(self.wallet.address)
                return
            self.shared.check_deadline(payments[0], sent_ms)
            is_ordered = False
            time.sleep(min(max([200, *(r["retry_after_ms"] or 0 for r in results)]), 2000) / 1000)

    def create_funded_wallets(self, count: int, amount: int) -> list[Wallet]:
        wallets = [self.create_wallet() for _ in range(count)]
        self.settle_action(transfer_to(*((wallet.address, amount) for wallet in wallets)))
        return wallets

    def run_stream_with_gaps(self) -> None:
        """Any payment that overtakes another on the stream supersedes it."""
        payments = []
        for expected in ["settled superseded"] * 19 + ["settled"]:
            self.wallet.next_sequence += self.random.randint(0, 3)
            action = transfer_to((self.wallet.address, 1))
            payments.append(self.sign_private_payment(action, expected, allow_gaps=True))
        self.stream_until_final([*payments], is_ordered=True)
        self.shared.payments.extend(payments)

    def run_stream_chained(self) -> None:
        """With `min_next_sequences`, no payment is superseded, even if another is refused."""
        payments, min_next_sequences = [], {}
        for _ in range(12):
            min_next_sequence = self.wallet.next_sequence
            self.wallet.next_sequence += self.random.randint(0, 3)
            recipient = self.random.choice([self.wallet.address, self.shared.hot_accounts[0]])
            action = transfer_to((recipient, 1))
            payments.append(self.sign_private_payment(action, "settled", allow_gaps=True))
            min_next_sequences[payments[-1]["id"]] = min_next_sequence
        self.stream_until_final([*payments], min_next_sequences=min_next_sequences)
        self.shared.payments.extend(payments)

    def run_stream_strict(self) -> None:
        payments = [self.sign_payment(self.draw_transfers(), "settled") for _ in range(12)]
        self.stream_until_final([*payments], self.random.choice(["settled", "debited"]))

    def run_stream_mixed(self) -> None:
        """Neighbors have different shards and results, so a wrong index gives a false answer."""
        payments: list[Json | None] = [None]
        for index, wallet in enumerate(self.create_funded_wallets(9, 1000)):
            expected = ["settled", "failed", "expired"][index % 3]
            action = transfer_to((self.wallet.address, 5000 if expected == "failed" else 5))
            expiry = {"expires_at_ms": get_time_ms() - 5000} if expected == "expired" else {}
            payment = self.sign_payment(action, expected, wallet, **expiry)
            payments += [payment, *self.random.choice([[], [payment]])]
            if expected == "settled":
                payments.append({**payment, "signature": payment["signature"][::-1]})
        self.random.shuffle(payments)
        self.stream_until_final(payments)

    def run_grpc_status(self) -> None:
        """Asks with the signed payment, as a client does before it signs a replacement."""
        time.sleep(0.05)
        if count := len(self.shared.payments):
            age = int(count ** self.random.random())
            self.grpc_client.read_status(self.shared.payments[count - age])

    def run_moving_hot_account(self) -> None:
        """A new account gets a backlog, and spends and closes while that drains."""
        (hot,) = self.create_funded_wallets(1, 100)
        burst = transfer_to(*((hot.address, 10 + n) for n in range(255)))
        result = self.shared.executor.submit(
            self.wait_for_result, self.sign_payment(burst, "settled bounced")
        )
        time.sleep(self.random.uniform(0, 1.2))
        spending = transfer_to((self.wallet.address, self.random.randint(50, 8000)))
        payments = [self.sign_payment(spending, "settled failed", hot)]
        payments.append(self.sign_payment({"close": True}, "settled failed", hot))
        self.stream_until_final([*payments], "debited")
        result.result()

    def run_forwarding_into_closed(self) -> None:
        """Credits pass along a chain whose end is closed, while another of its accounts closes."""
        wallets = self.create_funded_wallets(self.random.choice([2, 4, 9]), 100)
        payments = [self.sign_payment({"close": True}, "settled", wallets[-1])]
        for wallet, target in pairwise(wallets):
            rule = {"to": target.address, "share_basis_points": self.random.choice([10_000, 7500])}
            payments.append(self.sign_payment({"forwarding": rule}, "settled", wallet))
        self.wait_for_results(payments)
        burst = transfer_to(*((wallets[0].address, 1000 + n) for n in range(20)))
        self.settle_action(burst)
        closing = self.sign_payment({"close": True}, "settled", self.random.choice(wallets[:-1]))
        self.wait_for_results([self.sign_payment(burst, "settled bounced"), closing])

    def run_random_addresses(self) -> None:
        """About half are no curve point, so their credits bounce."""
        action = transfer_to(*((encode_address(self.random.randbytes(32)), 1) for _ in range(3)))
        self.wait_for_result(self.sign_payment(action, "settled bounced"))

    @require_constant_fee
    def run_extreme_amounts(self) -> None:
        """Totals that overflow 64 bits, and an account that is spent to exactly 0."""
        (fresh,) = self.create_funded_wallets(1, 255 * (1 + self.shared.fee))
        address = self.wallet.address
        for amounts in ([MAX_AMOUNT], [2**63, 2**63], [MAX_AMOUNT, 2], [1] * 254 + [2]):
            action = transfer_to(*((address, amount) for amount in amounts))
            self.wait_for_result(self.sign_payment(action, "failed", fresh))
            self.settle_action(transfer_to((fresh.address, len(amounts) * self.shared.fee)))
        recipients = self.random.sample(self.shared.recipients, 255)
        self.settle_action(transfer_to(*((recipient, 1) for recipient in recipients)), fresh)

    @require_constant_fee
    def run_uncovered_fees(self) -> None:
        """Failing payments whose fees exceed the balance are refused until it is topped up."""
        fee = self.shared.fee
        (fresh,) = self.create_funded_wallets(1, 2 * fee + 1)
        action = transfer_to((self.wallet.address, 1000))
        payments = [self.sign_payment(action, "failed", fresh) for _ in range(4)]
        self.grpc_client.submit_stream(self.shared.chain_id, [*payments], "settled", False, {})
        self.settle_action(transfer_to((fresh.address, 2 * fee)))
        self.stream_until_final([*payments])

    def run_invalid(self) -> None:
        """Payments that would strand money must have no effect, not even on the sequence number."""
        sequence, address = self.wallet.next_sequence, self.random.choice(UNSAFE_ADDRESSES)
        jump = {"allow_gaps": True, "sequence": self.random.choice([2**63, 2**64 - 2])}
        for action in (
            transfer_to((self.wallet.address, 1), (address, 1)),
            {"forwarding": {"to": address, "share_basis_points": 1}},
            {**self.draw_transfers(), **jump},
        ):
            self.client.submit_payment(self.sign_payment(action, ""))
            self.wallet.next_sequence = sequence
        self.run_probe()

    @require_constant_fee
    def run_max_fee(self) -> None:
        """A payment whose `max_fee` is too low leaves its sequence number to the next one."""
        action, fee = transfer_to((self.wallet.address, 1)), self.shared.fee
        self.client.submit_payment(self.sign_payment(action, "", max_fee=str(fee - 1)))
        self.wallet.next_sequence -= 1
        self.settle_action({**action, "max_fee": str(fee)})

    def run_reads(self) -> None:
        """Also reads while the chain is stopped, when the other clients only wait for results."""
        time.sleep(0.1)
        self.client.read_account(self.random.choice(self.shared.recipients))
        if self.shared.issuer:
            self.client.record_request("supply", "/v1/supply")

    @require_constant_fee
    def run_forwarding_reserve(self) -> None:
        """An empty account that forwards everything can change its rule after a top-up."""
        fee = self.shared.fee
        (fresh,) = self.create_funded_wallets(1, fee)
        for share, amounts in [(10_000, [1] * fee + [100]), (10_000, [fee + 1]), (0, [5])]:
            rule = {"to": self.wallet.address, "share_basis_points": share}
            self.settle_action({"forwarding": rule}, fresh)
            self.settle_action(transfer_to(*((fresh.address, amount) for amount in amounts)))

    @require_constant_fee
    def run_leaked_key(self) -> None:
        """A key change settles although the old key keeps paying, and may empty the account."""
        cost = 5 + self.shared.fee
        (fresh,) = self.create_funded_wallets(1, cost * self.random.choice([1, 6, 100]))
        action, holder = transfer_to((self.wallet.address, 5)), self.create_wallet()
        first = self.sign_payment(action, "settled", fresh)
        self.wait_for_result(first, "debited")
        payments = [self.sign_private_payment(action, "optional", fresh) for _ in range(20)]
        result = self.shared.executor.submit(
            self.grpc_client.submit_stream, self.shared.chain_id, [*payments], "debited", False, {}
        )
        time.sleep(self.random.uniform(0, 0.6))
        key_set = {"threshold": 1, "keys": [holder.address]}
        fields = {"set_keys": key_set, "uses_key_sequence": True, "sequence": 0}
        self.settle_action(fields, copy(fresh))
        result.result()
        key_set = {"threshold": 1, "keys": [fresh.address]}
        self.client.submit_payment(
            self.sign_payment({**fields, "set_keys": key_set, "sequence": 1}, "", copy(fresh))
        )
        self.settle_action(transfer_to((fresh.address, cost)))
        fresh.signers = [holder]
        self.settle_action({**action, "allow_gaps": True}, fresh)

    def run_issuance(self) -> None:
        """Only the issuer can mint and burn, up to a supply of 2^64. Anyone can collect fees."""
        mint = {"to": self.random.choice(self.shared.hot_accounts), "amount": "1000"}
        actions: list[Json] = [{"mint": mint}, {"burn": "700"}]
        payments = [self.sign_payment(action, "failed") for action in actions]
        if issuer := self.shared.issuer:
            payments += [self.sign_payment(action, "settled", issuer) for action in actions]
            actions = [{"mint": {**mint, "amount": str(MAX_AMOUNT)}}, {"burn": str(MAX_AMOUNT)}]
            payments += [self.sign_payment(action, "failed", issuer) for action in actions]
            shards = self.random.choices(range(self.shared.shard_count), k=4)
            action = transfer_to(*((get_fee_pool(shard), 1) for shard in shards))
            payments.append(self.sign_payment(action, "settled"))
        self.stream_until_final([*payments])

    def run_key_change(self) -> None:
        """Replaced keys and too few keys move nothing, even right behind the change."""
        (fresh,) = self.create_funded_wallets(1, 1000)
        action = transfer_to((self.wallet.address, 5))
        key_sequences = self.random.choice([(None, 0), (0, None), (0, 1)])
        for key_sequence in key_sequences:
            holders = [self.create_wallet() for _ in range(3)]
            holders.sort(key=lambda wallet: decode_address(wallet.address))
            key_set = {"threshold": 2, "keys": [wallet.address for wallet in holders]}
            if key_sequence is None:
                change = self.sign_payment({"set_keys": key_set}, "settled", fresh)
            else:
                fields = {"set_keys": key_set, "uses_key_sequence": True, "sequence": key_sequence}
                # The copy leaves the wallet's `next_sequence` as it is.
                change = self.sign_payment(fields, "settled", copy(fresh))
            late = self.sign_payment(action, "", fresh)
            self.grpc_client.submit_stream(
                self.shared.chain_id, [change, late], "settled", False, {}
            )
            self.wait_for_result(change)
            fresh.signers = holders[:1]
            self.client.submit_payment(
                self.sign_payment(action, "", fresh, sequence=late["sequence"])
            )
            fresh.signers, fresh.next_sequence = holders[1:], late["sequence"]
            self.settle_action(action, fresh)


EXTENDED_CLIENT_COUNTS: dict[Callable[[ExtendedShapes], None], int] = {
    ExtendedShapes.run_stream_with_gaps: 3,
    ExtendedShapes.run_stream_strict: 2,
    ExtendedShapes.run_stream_mixed: 2,
    ExtendedShapes.run_stream_chained: 3,
    ExtendedShapes.run_grpc_status: 2,
    ExtendedShapes.run_uncovered_fees: 2,
    ExtendedShapes.run_invalid: 1,
    ExtendedShapes.run_max_fee: 1,
    ExtendedShapes.run_key_change: 3,
    ExtendedShapes.run_leaked_key: 2,
    ExtendedShapes.run_forwarding_reserve: 1,
    ExtendedShapes.run_reads: 2,
    # A second client would share the issuer's sequence numbers.
    ExtendedShapes.run_issuance: 1,
    ExtendedShapes.run_moving_hot_account: 2,
    ExtendedShapes.run_forwarding_into_closed: 2,
    ExtendedShapes.run_extreme_amounts: 1,
    ExtendedShapes.run_random_addresses: 1,
}
