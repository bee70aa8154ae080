#!/usr/bin/env python3
"""Create a killed chain of release 0.3.0 whose replicas have pruned their first blocks.

Usage: scripts/create_pruned_fixture.py RUBICON crates/rubicon/tests/fixtures/chain-pruned.tar.xz

Only `verifier-3-0` and the indexer still have those blocks. `expected.json` has the number of rows
in a complete Parquet export. It needs `pip install ./clients/python`.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from create_chain_fixture import (
    API_URL,
    FINAL_BLOCK_KIND,
    LIFETIME_MS,
    Chain,
    create_deployment,
    list_record_heights,
    send_request,
    submit_pipelined,
)

from rubicon_pay import Client, Payment, read_key_file

UNPRUNED_NODE = "verifier-3-0"
TRANSFER_COUNT = 250
PAYMENTS_PER_BLOCK = 8


def has_first_master_block(chain: Chain, node: str) -> bool:
    paths = (chain.directory / "nodes" / node / "data").glob("log.v1.*")
    return any(1 in list_record_heights(path, FINAL_BLOCK_KIND) for path in paths)


def has_first_segment(chain: Chain, node: str) -> bool:
    return any((chain.directory / "nodes" / node / "data").glob("log.v1.000000000000.*"))


def create_fixture(executable: Path, directory: Path) -> None:
    chain = Chain(executable, directory / "chain")
    addresses = create_deployment(chain, directory, limits="")
    nodes = [path.name for path in chain.directory.glob("nodes/[cv]*")]
    nodes.remove(UNPRUNED_NODE)
    for node in nodes:
        path = chain.directory / "nodes" / node / "config.toml"
        lines = [line for line in path.read_text().splitlines() if "disk_budget_mib" not in line]
        path.write_text("\n".join(["disk_budget_mib = 1", *lines]))
    key, sequence = read_key_file(chain.get_key_path("payer")), 0
    try:
        chain.start_processes()
        chain_id = Client(API_URL).chain_id
        while any(has_first_segment(chain, node) for node in nodes):
            bodies = []
            for _ in range(PAYMENTS_PER_BLOCK):
                transfers = [(addresses["payee"], 1)] * TRANSFER_COUNT
                expires_at_ms = int(time.time() * 1000) + LIFETIME_MS
                payment = Payment(transfers, sequence, expires_at_ms=expires_at_ms)
                bodies.append(json.dumps(payment.sign(chain_id, key)))
                sequence += 1
            submit_pipelined(bodies)
        while any(has_first_master_block(chain, node) for node in nodes):
            time.sleep(1)
        account = send_request(f"/v1/accounts/{addresses['payer']}")
        assert int(account["next_sequence"]) == sequence, account
    finally:
        chain.kill_processes(list(chain.processes))
    expected = {"row_count": 2 * TRANSFER_COUNT * sequence}
    (directory / "expected.json").write_text(json.dumps(expected))


def main() -> None:
    executable, output_path = (Path(argument).resolve() for argument in sys.argv[1:])
    with tempfile.TemporaryDirectory() as directory:
        create_fixture(executable, Path(directory))
        command = [
            "tar",
            "--sparse",
            "--owner=0",
            "--group=0",
            "-cJf",
            str(output_path),
        ]
        subprocess.check_call([*command, "chain", "expected.json"], cwd=directory)


if __name__ == "__main__":
    main()
