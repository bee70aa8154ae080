"""Restores a quorum of validators from backups, and follows docs/operations/recovery.md."""

import random
import subprocess
import time
from pathlib import Path

from .admin import call_admin
from .cluster import Node
from .record import wait_until

# How long the restored validators get to fork the chain.
OBSERVATION_S = 3


def is_awaiting_confirmation(node: Node) -> bool:
    metrics = call_admin(node.admin_address, "/metrics") or b""
    return b"rubicon_master_awaiting_confirmation 1" in metrics.splitlines()


def restore_and_recover(
    chain_directory: Path, replicas: list[Node], generator: random.Random
) -> list[Node]:
    """Requires the restored validators to wait, and the recovery to drop no final block.

    The collators keep their disks, so every final block survives. Returns the wiped validators.
    """
    verifiers = [node for node in replicas if node.role == "verifier"]
    restored = generator.sample(verifiers, 2 * len(verifiers) // 3 + 1)
    wiped = []
    for node in restored:
        node.kill_process()
        if generator.choice([False, False, True]):
            node.erase_data()
            wiped.append(node)
        else:
            node.restore_data()
    time.sleep(1)
    for node in verifiers:
        node.kill_process()
    for node in restored:
        node.start_process()
    wait_until(
        lambda: all(map(is_awaiting_confirmation, restored)),
        40,
        "waiting for rubicon_master_awaiting_confirmation",
    )
    time.sleep(OBSERVATION_S)
    if ready := [node.name for node in restored if node.call_admin("/ready")]:
        raise AssertionError(f"the restored validators {ready} are ready without a recovery")
    for node in replicas:
        node.kill_process()
    with (chain_directory.parent / "recovery.log").open("ab") as log:
        command = [str(replicas[0].binary), "recover", "resume"]
        subprocess.run(command, cwd=chain_directory, stdout=log, stderr=log, check=True)
    for node in replicas:
        node.start_process()
    return wiped
