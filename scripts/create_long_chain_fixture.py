#!/usr/bin/env python3
"""Continue the chain of `chain-0.3.0.tar.gz` under releases 0.5.0 and 0.6.0, through a recovery.

Usage: scripts/create_long_chain_fixture.py RUBICON_0_5_0 RUBICON_0_6_0 FIXTURE_DIRECTORY

It writes `chain-long.tar.xz` to that directory, with the layout of `create_chain_fixture.py`.
The chain has blocks of protocol versions 1 to 4. The recovery has dropped the payment of
`dropped_receipt.json`, whose blocks are still in the archive.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from create_chain_fixture import (
    FIRST_PORT,
    NOTARIZED_BLOCK_KIND,
    SHARD_COUNT,
    Chain,
    list_record_heights,
    read_account,
    send_request,
    wait_until,
)

ARCHIVE_DELAY_S = 7


@contextmanager
def run_devnet(chain: Chain) -> Iterator[None]:
    chain.start_process("devnet", "devnet", "--data-dir", chain.directory, "--api-port", FIRST_PORT)
    try:
        started_at_ms = time.time() * 1000
        wait_until(lambda: send_request("/v1/status")["time_ms"] > started_at_ms + 4000)
        yield
        time.sleep(ARCHIVE_DELAY_S)
    finally:
        chain.processes["devnet"].terminate()
        chain.processes.pop("devnet").wait()


def save_payment(chain: Chain, recipient: str, amount: int, receipt_path: Path) -> None:
    flags = ["--from", chain.get_key_path("payer"), "--to", recipient, "--amount", amount]
    payment_id = json.loads(chain.run_client("pay", *flags, "--json"))["id"]
    receipt_path.write_text(chain.run_client("receipt", payment_id))


def list_replica_data(chain: Chain) -> list[Path]:
    patterns = ("nodes/verifier-*/data", "nodes/collator-*/data")
    return [path for pattern in patterns for path in chain.directory.glob(pattern)]


def drop_payment(chain: Chain, recipient: str, directory: Path) -> None:
    """Make a payment, restore every replica from before it, and recover without the archive."""
    backup = directory / "backup"
    shutil.copytree(chain.directory, backup)
    with run_devnet(chain):
        save_payment(chain, recipient, 99, directory / "dropped_receipt.json")
    for path in list_replica_data(chain):
        shutil.rmtree(path)
        shutil.copytree(backup / path.relative_to(chain.directory), path)
    shutil.rmtree(backup)
    flags = ["--deployment", chain.directory, "--no-archive", "--no-indexer"]
    print(chain.run_command("recover", "resume", *flags))


def create_fixture(first_executable: Path, executable: Path, directory: Path) -> None:
    accounts = json.loads((directory / "expected.json").read_text())["accounts"]
    addresses = {name: account["address"] for name, account in accounts.items()}
    proofs = directory / "proofs"
    shutil.rmtree(proofs)
    proofs.mkdir()
    chain = Chain(first_executable, directory / "chain")
    with run_devnet(chain):
        save_payment(chain, addresses["forwarder"], 40, proofs / "release_0_5_0.json")
    chain = Chain(executable, directory / "chain")
    with run_devnet(chain):
        save_payment(chain, addresses["hot"], 30, proofs / "version_3.json")
        chain.run_client("reconfigure", "--deployment", chain.directory, "--protocol-version", 4)
        save_payment(chain, addresses["target"], 20, proofs / "version_4.json")
    drop_payment(chain, addresses["payee"], directory)
    with run_devnet(chain):
        save_payment(chain, addresses["target"], 10, proofs / "recovered.json")
        (directory / "checkpoint.json").write_text(chain.run_client("checkpoint"))

    logs = (path for data in list_replica_data(chain) for path in data.glob("log.v*"))
    master_height = max(h for path in logs for h in list_record_heights(path, NOTARIZED_BLOCK_KIND))
    copy = Chain(executable, directory / "copy")
    shutil.copytree(chain.directory, copy.directory)
    with run_devnet(copy):
        for shard in range(SHARD_COUNT):
            lines = copy.run_client("export", "--shard", shard, "--from", 1).splitlines(True)
            lines = [line for line in lines if json.loads(line)["master_height"] <= master_height]
            (directory / f"blocks/{shard}.jsonl").write_text("".join(lines))
        flags = ["--genesis", chain.directory / "genesis.json", "--json"]
        flags += ["--checkpoint", directory / "checkpoint.json"]
        expected = {
            "master_heights": {"verifier-0-0": master_height},
            "accounts": {name: read_account(address) for name, address in addresses.items()},
            "proofs": {
                path.stem: json.loads(copy.run_command("verify", path, *flags))
                for path in proofs.iterdir()
            },
        }
    shutil.rmtree(copy.directory)
    (directory / "expected.json").write_text(json.dumps(expected, indent=1))


def main() -> None:
    first_executable, executable, fixtures = (Path(text).resolve() for text in sys.argv[1:])
    with tempfile.TemporaryDirectory() as directory:
        subprocess.check_call(["tar", "-xf", fixtures / "chain-0.3.0.tar.gz"], cwd=directory)
        create_fixture(first_executable, executable, Path(directory))
        command = ["tar", "--sparse", "--owner=0", "--group=0", "-caf"]
        subprocess.check_call([*command, str(fixtures / "chain-long.tar.xz"), "."], cwd=directory)


if __name__ == "__main__":
    main()
