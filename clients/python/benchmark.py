"""Measures one payer against a devnet, and checks that the senders paid exactly once."""

import argparse
import asyncio
import json
import random
import resource
import tempfile
import time
import uuid
from collections import Counter
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rubicon_pay import Client, Order, Signer, get_address, read_key_file
from rubicon_pay.payer import AsyncPayer, Payer


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("accounts", type=Path, help="the devnet's directory of funded keys")
    parser.add_argument("--api", required=True)
    parser.add_argument("--payments", type=int, default=100_000)
    parser.add_argument("--senders", type=int, default=8)
    parser.add_argument("--recipients", type=int, default=1000)
    parser.add_argument("--transfers", type=int, default=1, help="per payment")
    parser.add_argument("--store", type=Path, help="by default, a new temporary file")
    parser.add_argument("--blocking", action="store_true", help="use Payer, not AsyncPayer")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    client = Client(arguments.api)
    paths = [arguments.accounts / f"{index}.key" for index in range(arguments.senders)]
    signers = [Signer(read_key_file(path)) for path in paths]
    recipients = [get_address(Ed25519PrivateKey.generate()) for _ in range(arguments.recipients)]
    count = arguments.payments
    # A few senders are far busier than the rest.
    senders = random.choices(signers, [1 / rank for rank in range(1, len(signers) + 1)], k=count)
    keys = [str(uuid.uuid4()) for _ in range(count)]
    width = arguments.transfers
    orders = (
        Order(
            key,
            senders[index],
            [
                (recipients[(index * width + offset) % len(recipients)], 1)
                for offset in range(width)
            ],
            key,
        )
        for index, key in enumerate(keys)
    )

    def sum_balances() -> int:
        return sum(int(client.get_account(signer.account)["balance"]) for signer in signers)

    async def pay_orders(path: Path) -> Counter[str]:
        statuses = Counter[str]()
        async with AsyncPayer(path, arguments.api) as payer:
            async for result in payer.pay_all(orders):
                statuses[result.status] += 1
        return statuses

    opening_balance = sum_balances()
    with tempfile.TemporaryDirectory() as directory:
        path = arguments.store or Path(directory) / "payments.db"
        start_time, start_cpu_s = time.monotonic(), time.process_time()
        if arguments.blocking:
            with Payer(path, arguments.api) as payer:
                statuses = Counter(result.status for result in payer.pay_all(orders))
        else:
            statuses = asyncio.run(pay_orders(path))
        duration_s, cpu_s = time.monotonic() - start_time, time.process_time() - start_cpu_s
    report = {
        "statuses": statuses,
        "payments_per_s": round(count / duration_s),
        "cpu_us_per_payment": round(1e6 * cpu_s / count),
        "peak_rss_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
    }
    print(json.dumps(report))
    expected_cost = count * width * (1 + int(client.get_chain()["fee"]))
    if (cost := opening_balance - sum_balances()) != expected_cost:
        raise SystemExit(f"the senders paid {cost}; expected {expected_cost}")


if __name__ == "__main__":
    main()
