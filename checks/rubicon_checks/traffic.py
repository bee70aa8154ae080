"""Traffic shapes. Each `Shapes.run_*` method is one iteration of a simulated client."""

import random
import time
from bisect import bisect
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import wraps
from typing import Any, TypeVar

from .client import RecordingClient
from .locks import ReadWriteLock
from .payments import ISSUER_INDEX, Json, Wallet, get_shard
from .record import FINAL_STATUSES, get_time_ms

Client = TypeVar("Client", bound="Shapes")
LONG_LIFETIME_MS = 3_600_000
# A result is due within 45 s of a running chain, and within 60 s that include injected outages.
MAX_RESULT_BLOCKS, RESULT_TIMEOUT_MS = 75, 60_000


class SharedState:
    """What all simulated clients of a run share."""

    def __init__(
        self, client: RecordingClient, chain: Json, genesis: Json, seed: int, wallets: list[Wallet]
    ) -> None:
        self.client = client
        self.genesis = genesis
        # By shard: the `master_ref` of its last exported block.
        self.master_refs = [0] * chain["shard_count"]
        self.block_times_ms: list[list[int]] = [[] for _ in range(chain["shard_count"])]
        self.result_timeout_ms = RESULT_TIMEOUT_MS
        self.chain_id: str = chain["chain_id"]
        self.fee = int(chain["fee"])
        self.fee_lock = ReadWriteLock()
        self.seed = seed
        self.shard_count: int = chain["shard_count"]
        self.issuer = wallets[ISSUER_INDEX] if (chain.get("money") or {}).get("issuer") else None
        self.recipients = [wallet.address for wallet in wallets]
        # All in one shard, so that they exceed its limit on open ranges.
        self.hot_accounts = [
            a for a in self.recipients[500:] if get_shard(a, chain["shard_count"]) == 0
        ][:6]
        self.payments: list[Json] = []
        self.executor = ThreadPoolExecutor(96)

    def check_deadline(self, payment: Json | None, sent_ms: int) -> None:
        """Raises `TimeoutError` if the result of `payment`, first sent at `sent_ms`, is overdue."""
        block_count = max(len(times) - bisect(times, sent_ms) for times in self.block_times_ms)
        elapsed_ms = get_time_ms() - sent_ms
        if block_count > MAX_RESULT_BLOCKS or elapsed_ms > self.result_timeout_ms:
            raise TimeoutError(f"no result in {block_count} blocks and {elapsed_ms} ms: {payment}")


def transfer_to(*transfers: tuple[str, int]) -> Json:
    return {"transfers": [{"to": to, "amount": str(amount)} for to, amount in transfers]}


def require_constant_fee(shape: Callable[[Client], None]) -> Callable[[Client], None]:
    """Keeps revisions out of the iterations of `shape`, whose results depend on the exact fee."""

    @wraps(shape)
    def run_shape(client: Client) -> None:
        with client.shared.fee_lock.lock_shared():
            shape(client)

    return run_shape


class Shapes:
    """One simulated client. Only this client signs with `wallet`."""

    def __init__(self, shared: SharedState, wallet: Wallet) -> None:
        self.shared = shared
        self.client = shared.client
        self.wallet = wallet
        self.random = random.Random(wallet.address)

    def sign_payment(
        self, action: Json, expected: str, wallet: Wallet | None = None, **overrides: Any
    ) -> Json:
        """Like `sign_private_payment`, but other clients may resend the payment at any time."""
        payment = self.sign_private_payment(action, expected, wallet, **overrides)
        if expected:
            self.shared.payments.append(payment)
        return payment

    def sign_private_payment(
        self, action: Json, expected: str, wallet: Wallet | None = None, **overrides: Any
    ) -> Json:
        """Signs and records a payment. `expected` lists its permitted final statuses.

        If it is empty, the payment must have no effect. `optional` also permits no result.
        """
        wallet = wallet or self.wallet
        fields = {
            "chain_id": self.shared.chain_id,
            "from": wallet.address,
            "sequence": wallet.next_sequence,
            "allow_gaps": False,
            "expires_at_ms": get_time_ms() + LONG_LIFETIME_MS,
            "reference": self.random.randbytes(self.random.randint(4, 16)).hex(),
            **action,
            **overrides,
        }
        payment = wallet.sign_payment(fields)
        wallet.next_sequence = payment["sequence"] + 1
        self.client.writer.write_event("payment", payment=payment, expected=expected.split())
        return payment

    def wait_for_result(self, payment: Json, wait: str = "settled") -> str:
        """Resends `payment` until its result is final, then reads the accounts that it touched."""
        sent_ms = get_time_ms()
        while True:
            answer = self.client.submit_payment(payment, wait)
            status: str = answer.get("status", "")
            if status in FINAL_STATUSES and (status != "debited" or wait == "debited"):
                for transfer in payment.get("transfers", [])[-1:]:
                    self.client.read_account(transfer["to"])
                self.client.read_account(payment["from"])
                return status
            time.sleep(min(max(answer.get("retry_after_ms") or 0, 100), 2000) / 1000)
            self.shared.check_deadline(payment, sent_ms)

    def wait_for_results(self, payments: list[Json]) -> list[str]:
        return list(self.shared.executor.map(self.wait_for_result, payments))

    def settle_action(self, action: Json, wallet: Wallet | None = None) -> None:
        self.wait_for_result(self.sign_payment(action, "settled", wallet))

    def draw_transfers(self, count: int = 1) -> Json:
        recipients = self.random.choices(self.shared.recipients, k=count)
        return transfer_to(*((to, self.random.randint(1, 10_000)) for to in recipients))

    def create_wallet(self) -> Wallet:
        return Wallet(self.shared.seed, self.random.randbytes(16).hex())

    def run_probe(self) -> None:
        """Pays itself, so that the time to settle depends on one shard."""
        self.settle_action(transfer_to((self.wallet.address, 1)))

    def run_strict_sequence(self) -> None:
        payments = [self.sign_payment(self.draw_transfers(), "settled") for _ in range(4)]
        self.random.shuffle(payments)
        self.wait_for_results(payments)

    def run_gaps(self) -> None:
        payments = []
        for expected in ["settled superseded"] * 4 + ["settled"]:
            self.wallet.next_sequence += self.random.randint(0, 1000)
            payments.append(self.sign_payment(self.draw_transfers(), expected, allow_gaps=True))
        self.wait_for_results(payments)

    def run_race(self) -> None:
        """Three payments take one sequence number. The losers' expiry then passes."""
        sequence = self.wallet.next_sequence
        lifetimes = {"settled superseded": LONG_LIFETIME_MS, "settled superseded expired": 4000}
        payments = [
            self.sign_payment(
                self.draw_transfers(), expected, sequence=sequence, expires_at_ms=get_time_ms() + ms
            )
            for expected, ms in [*lifetimes.items(), *lifetimes.items()][1:]
        ]
        self.wait_for_results(payments)

    def run_short_expiry(self) -> None:
        """Replaces an expired payment with another of the same sequence number."""
        expiry = get_time_ms() + self.random.randint(-500, 1500)
        payment = self.sign_payment(self.draw_transfers(), "settled expired", expires_at_ms=expiry)
        if self.wait_for_result(payment) == "expired":
            self.wallet.next_sequence -= 1
        time.sleep(0.1)

    @require_constant_fee
    def run_insufficient_funds(self) -> None:
        """Funds a fresh account after its payment failed; the payment must stay failed."""
        fresh, amount = self.create_wallet(), self.random.randint(10, 1000)
        action = transfer_to((self.wallet.address, amount))
        early = self.sign_payment(action, "failed", fresh)
        self.client.submit_payment(early)
        self.settle_action(transfer_to((fresh.address, amount)))
        self.wait_for_result(early)
        self.settle_action(transfer_to((fresh.address, 2 * self.shared.fee)))
        self.wait_for_result(early)
        self.settle_action(action, fresh)

    def run_multiple_recipients(self) -> None:
        action = self.draw_transfers(self.random.choice([2, 3, 17, 60, 255]))
        payment = self.sign_payment(action, "settled")
        self.wait_for_result(payment, "debited")
        self.wait_for_results([payment, payment])

    def run_closing(self) -> None:
        """Credits race with closing, and a bounce returns to an account that is itself closed."""
        first, second = self.create_wallet(), self.create_wallet()
        self.settle_action(transfer_to((first.address, 500), (second.address, 500)))
        payments = [self.sign_payment({"close": True}, "settled", w) for w in (first, second)]
        action = transfer_to((first.address, 7), (self.wallet.address, 1), (second.address, 2))
        payments.append(self.sign_payment(action, "settled bounced"))
        self.wait_for_results(payments)
        self.wait_for_result(self.sign_payment(transfer_to((second.address, 9)), "bounced", first))
        recipients = [first.address, second.address, *self.shared.hot_accounts[:2]]
        recipients += self.random.choices(recipients, k=self.random.choice([0, 60]))
        self.random.shuffle(recipients)
        action = transfer_to(*((recipient, 3) for recipient in recipients))
        self.wait_for_result(self.sign_payment(action, "bounced"))

    def run_forwarding(self) -> None:
        """A chain longer than the hop limit, a cycle, or a chain into a hot account."""
        wallets = [self.create_wallet() for _ in range(self.random.choice([2, 3, 10]))]
        addresses = [wallet.address for wallet in wallets]
        self.settle_action(transfer_to(*((address, 100) for address in addresses)))
        last = self.random.choice([addresses[0], self.shared.hot_accounts[0]])
        payments = []
        for wallet, target in zip(wallets, [*addresses[1:], last], strict=True):
            rule = {"to": target, "share_basis_points": self.random.choice([9999, 5000, 10_000])}
            payments.append(self.sign_payment({"forwarding": rule}, "settled", wallet))
        self.wait_for_results(payments)
        self.settle_action(transfer_to((addresses[0], 1_000_003), (addresses[1], 1)))

    def run_hot_account(self) -> None:
        """Bursts that exceed an account's work per block, and the limit on open ranges."""
        accounts = self.shared.hot_accounts
        targets = self.random.choice([accounts[:1], accounts[:1], accounts])
        action = transfer_to(*((self.random.choice(targets), 1 + n) for n in range(255)))
        self.settle_action(action)
        time.sleep(self.random.uniform(0, 5))

    def run_hot_account_neighbor(self) -> None:
        """A single credit that waits behind a backlog."""
        self.settle_action(transfer_to((self.shared.hot_accounts[0], 1)))

    def run_hot_forwarder(self) -> None:
        """Bursts to an account that forwards into a hot one, and changes its rule meanwhile."""
        forwarder = self.create_wallet()
        self.settle_action(transfer_to((forwarder.address, 100)))
        for count in (1, 200, 120):
            share = self.random.choice([10_000, 9000, 3333])
            rule = {"to": self.shared.hot_accounts[0], "share_basis_points": share}
            burst = transfer_to(*((forwarder.address, 5 + n) for n in range(count)))
            result = self.shared.executor.submit(
                self.wait_for_result, self.sign_payment(burst, "settled")
            )
            time.sleep(self.random.uniform(0, 1.5))
            self.settle_action({"forwarding": rule}, forwarder)
            result.result()

    def run_funding_race(self) -> None:
        """Spends a credit within a block of its execution, so the outcome depends on the order."""
        fresh = self.create_wallet()
        self.settle_action(transfer_to((fresh.address, 1)))
        for _ in range(5):
            funding = self.sign_payment(transfer_to((fresh.address, 1000)), "settled")
            result = self.shared.executor.submit(self.wait_for_result, funding)
            time.sleep(self.random.uniform(0, 0.9))
            balance = int(self.client.read_account(fresh.address).get("balance", 0))
            action = transfer_to((self.wallet.address, balance + 500))
            self.wait_for_result(self.sign_payment(action, "settled failed", fresh))
            result.result()

    def run_forgery(self) -> None:
        """A forged payment must not run, nor prevent the genuine one with the same id."""
        impostor = self.create_wallet()
        impostor.address, impostor.next_sequence = self.wallet.address, self.wallet.next_sequence
        self.client.submit_payment(self.sign_payment(self.draw_transfers(), "", impostor))
        genuine = self.sign_payment(self.draw_transfers(), "settled")
        signature = int(genuine["signature"], 16) ^ 1 << self.random.randrange(512)
        copy = {**genuine, "signature": f"{signature:0128x}"}
        forged = self.shared.executor.submit(self.client.submit_payment, copy)
        self.wait_for_result(genuine)
        forged.result()

    def run_resend(self) -> None:
        """Asks again about an earlier payment, whose age in payments is log-uniform."""
        time.sleep(0.05)
        if not (count := len(self.shared.payments)):
            return
        payment = self.shared.payments[count - int(count ** self.random.random())]
        request = self.random.randrange(5)
        if request < 2:
            self.client.submit_payment(payment, ["settled", "debited"][request])
        elif request < 4:
            self.client.read_status(payment, has_hint=request == 2)
        else:
            self.client.read_trace(payment)

    def run_proofs(self) -> None:
        time.sleep(0.5)
        if self.shared.payments:
            payment = self.random.choice(self.shared.payments[-2000:])
            self.client.read_proof(f"/v1/payments/{payment['id']}/receipt")
            self.client.read_proof(f"/v1/accounts/{payment['from']}/proof")
            self.client.read_statement(payment["from"])


CLIENT_COUNTS: dict[Callable[[Shapes], None], int] = {
    Shapes.run_strict_sequence: 4,
    Shapes.run_gaps: 4,
    Shapes.run_race: 5,
    Shapes.run_short_expiry: 8,
    Shapes.run_insufficient_funds: 4,
    Shapes.run_multiple_recipients: 2,
    Shapes.run_closing: 2,
    Shapes.run_forwarding: 2,
    Shapes.run_hot_account: 4,
    Shapes.run_hot_account_neighbor: 3,
    Shapes.run_hot_forwarder: 2,
    Shapes.run_funding_race: 6,
    Shapes.run_forgery: 3,
    Shapes.run_resend: 8,
    Shapes.run_proofs: 1,
}
