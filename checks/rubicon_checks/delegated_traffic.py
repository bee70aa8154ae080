"""Traffic shapes with holds, grants and the controller's orders."""

import time
from collections.abc import Callable
from copy import copy
from typing import Any

from .extended_traffic import ExtendedShapes
from .payments import Json, Wallet, derive_controller
from .traffic import require_constant_fee, transfer_to


class DelegatedShapes(ExtendedShapes):
    def sign_delegated(
        self, account: Wallet, signer: Wallet, action: Json, expected: str, **overrides: Any
    ) -> Json:
        """Signs a payment on `account` with `signer`, by default with the sequence number 0."""
        delegate = copy(account)
        delegate.signers, delegate.next_sequence = [signer], 0
        sign = self.sign_private_payment if expected == "optional" else self.sign_payment
        return sign(action, expected, delegate, **overrides)

    def settle_record(self, action: Json, account: Wallet) -> str:
        """Settles an authorization or a grant, and returns its id."""
        payment = self.sign_payment(action, "settled", account)
        self.wait_for_result(payment)
        return str(payment["id"])

    def authorize_self(self, payer: Wallet, amount: int, duration_s: int) -> Json:
        """Creates a hold for this client, and returns the fields of its whole capture."""
        credit = {"to": self.wallet.address, "amount": str(amount)}
        hold_id = self.settle_record({"authorize": {**credit, "duration_s": duration_s}}, payer)
        return {"hold_id": hold_id, **credit}

    def run_card_payment(self) -> None:
        """Two captures and a void race for one hold, while the payer tries to spend its money."""
        (payer,) = self.create_funded_wallets(1, 10_000)
        capture = self.authorize_self(payer, 9000, 3600)
        self.wait_for_result(self.sign_payment(transfer_to((payer.address, 1000)), "failed", payer))
        excessive = {"capture": {**capture, "amount": "9001"}}
        self.client.submit_payment(self.sign_delegated(payer, self.wallet, excessive, ""))
        actions = [{"capture": {**capture, "amount": amount}} for amount in ("9000", "700")]
        actions.append({"void": {"hold_id": capture["hold_id"]}})
        self.random.shuffle(actions)
        payments = [
            self.sign_delegated(payer, self.wallet, a, "settled superseded") for a in actions
        ]
        self.wait_for_results(payments)
        refund = {"payment_id": payments[0]["id"], "to": payer.address, "amount": "5"}
        self.settle_action({"refund": refund})

    def run_capture_at_expiry(self) -> None:
        (payer,) = self.create_funded_wallets(1, 10_000)
        action = {"capture": self.authorize_self(payer, 9000, 2)}
        time.sleep(self.random.uniform(0, 2))
        self.wait_for_result(self.sign_delegated(payer, self.wallet, action, "settled failed"))

    @require_constant_fee
    def run_direct_debit(self) -> None:
        """Debits exceed their limit, and then race with the revocation."""
        (payer,) = self.create_funded_wallets(1, 10_000)
        key, fee = self.create_wallet(), self.shared.fee
        terms = {"key": key.address, "limit": str(100 + 22 * fee), "period_s": 3600}
        grant_id = self.settle_record({"grant": {**terms, "to": self.wallet.address}}, payer)

        def sign_debit(sequence: int, amount: int, expected: str) -> Json:
            action = {**transfer_to((self.wallet.address, amount)), "grant_id": grant_id}
            return self.sign_delegated(payer, key, action, expected, sequence=sequence)

        self.stream_until_final([sign_debit(0, 80, "settled"), sign_debit(1, 5000, "failed")])
        payments = [sign_debit(sequence, 1, "optional") for sequence in range(2, 22)]
        result = self.shared.executor.submit(
            self.grpc_client.submit_stream, self.shared.chain_id, [*payments], "debited", False, {}
        )
        revocation = {"revoke": {"key": key.address}}
        self.settle_action(revocation, payer)
        result.result()
        self.wait_for_result(self.sign_payment(revocation, "failed", payer))
        self.settle_record({"grant": terms}, payer)
        self.client.submit_payment(sign_debit(22, 1, ""))

    def run_freeze(self) -> None:
        """A freeze races with payments. The seizure then takes money that a hold had reserved."""
        (account,) = self.create_funded_wallets(1, 10_000)
        controller, action = (
            derive_controller(self.shared.seed),
            transfer_to((self.wallet.address, 5)),
        )

        def send_order(order: Json, sequence: int, expected: str) -> None:
            payment = self.sign_delegated(account, controller, order, expected, sequence=sequence)
            self.wait_for_result(payment)

        capture = {"capture": self.authorize_self(account, 5000, 3600)}
        self.settle_action(
            {"forwarding": {"to": self.wallet.address, "share_basis_points": 5000}}, account
        )
        seizure = {"seize": {"to": self.wallet.address, "amount": "8000"}}
        send_order(seizure, 0, "failed")
        payments = [self.sign_private_payment(action, "optional", account) for _ in range(20)]
        result = self.shared.executor.submit(
            self.grpc_client.submit_stream, self.shared.chain_id, [*payments], "debited", False, {}
        )
        send_order({"freeze": True}, 1, "settled")
        result.result()
        self.client.submit_payment(self.sign_payment(action, "", account))
        self.client.submit_payment(
            self.sign_delegated(account, account, {"unfreeze": True}, "", sequence=2)
        )
        self.settle_action(transfer_to((account.address, 100)))
        send_order(seizure, 2, "settled")
        send_order({"unfreeze": True}, 3, "settled")
        self.settle_action(transfer_to((account.address, 100)))
        self.wait_for_result(self.sign_delegated(account, self.wallet, capture, "failed"))


DELEGATED_CLIENT_COUNTS: dict[Callable[[DelegatedShapes], None], int] = {
    DelegatedShapes.run_card_payment: 2,
    DelegatedShapes.run_capture_at_expiry: 2,
    DelegatedShapes.run_direct_debit: 2,
    DelegatedShapes.run_freeze: 2,
}
