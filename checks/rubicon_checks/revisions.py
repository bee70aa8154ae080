"""Changes the fee and a limit of the running chain. See docs/operations/reconfiguration.md."""

import re
import struct
import subprocess
import time
from itertools import cycle
from pathlib import Path

from .grpc_client import GrpcClient
from .record import wait_until
from .traffic import SharedState

# The time in which the shapes that depend on the fee normally finish their iterations.
DRAIN_DURATION_S = 14
# Each second revision lowers the limit while ranges are open.
OPEN_RANGE_LIMITS = (4, 2)
REVISION_TIMEOUT_S = 60
HEIGHT_MASK = 2**63 - 1


class Reviser:
    def __init__(
        self, shared: SharedState, grpc_clients: list[GrpcClient], chain_directory: Path
    ) -> None:
        self.shared = shared
        self.grpc_clients = cycle(grpc_clients)
        self.chain_directory = chain_directory

    def run_revisions(self, start_s: float, offsets_s: list[float]) -> None:
        """Raises the fee by 1 at each of `offsets_s` after the monotonic time `start_s`."""
        for offset_s, max_open_ranges in zip(offsets_s, cycle(OPEN_RANGE_LIMITS)):
            time.sleep(max(start_s + offset_s - DRAIN_DURATION_S - time.monotonic(), 0))
            with self.shared.fee_lock.lock_exclusive():
                time.sleep(max(start_s + offset_s - time.monotonic(), 0))
                self.apply_revision(self.shared.fee + 1, max_open_ranges)

    def apply_revision(self, fee: int, max_open_ranges: int) -> None:
        def submit_change() -> int | None:
            """A command that lost its gateway may have succeeded, so the state decides."""
            grpc_client = next(self.grpc_clients)
            proof = grpc_client.read_master_proof()
            if proof and not self.find_height(proof, fee):
                command = [str(self.shared.client.binary), "reconfigure", "--fee", str(fee)]
                command += ["--limit", f"max_open_ranges={max_open_ranges}"]
                command += ["--api", grpc_client.url, "--chain-id", self.shared.chain_id]
                with (self.chain_directory.parent / "revisions.log").open("ab") as log:
                    subprocess.run(command, cwd=self.chain_directory, stdout=log, stderr=log)
            return self.find_height(proof, fee)

        height = wait_until(submit_change, REVISION_TIMEOUT_S, f"changing the fee to {fee}")
        self.shared.client.writer.write_event(
            "revision", master_height=height, fee=fee, max_open_ranges=max_open_ranges
        )
        description = f"waiting for the fee {fee} in every shard"
        wait_until(lambda: min(self.shared.master_refs) >= height, REVISION_TIMEOUT_S, description)
        self.shared.fee = fee

    def find_height(self, proof: bytes, fee: int) -> int | None:
        """Returns the `master_height` of the first `Revision` with `fee` in the proof's state."""
        fields = struct.pack("<QQ", fee, self.shared.genesis["limits"]["max_block_work"])
        match = re.search(b"(.{8})" + re.escape(fields), proof, re.DOTALL)
        return int.from_bytes(match[1], "little") & HEIGHT_MASK if match else None
