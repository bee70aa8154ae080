"""Signals a host's processes, and detects the moment at which one of them enters an epoch.

As a program, it pauses the host at that moment. It imports no dependency.
"""

import os
import signal
import sys
import time
from collections.abc import Iterable
from contextlib import ExitStack, suppress
from pathlib import Path

# In a host's log directory: the ids of its `rubicon host` processes.
PROCESS_IDS_FILE = "process_ids"
STEP_FAILURE_PREFIX = "step failed:"
EPOCH_TIMEOUT_S = 40


def signal_host(log_directory: Path, number: signal.Signals) -> list[int]:
    """Signals each `rubicon host` and its children. Returns the ids of all of them."""
    process_ids = []
    for parent_id in map(int, (log_directory / PROCESS_IDS_FILE).read_text().split()):
        # It exits once all of its processes have left the chain.
        with suppress(ProcessLookupError, FileNotFoundError):
            os.kill(parent_id, signal.SIGSTOP)
            files = Path(f"/proc/{parent_id}/task").glob("*/children")
            process_ids += [int(word) for file in files for word in file.read_text().split()]
            process_ids.append(parent_id)
    for process_id in process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_id, number)
    return process_ids


def wait_for_epoch(log_files: Iterable[Path]) -> bool:
    """Returns whether one of `log_files` reports a new epoch within `EPOCH_TIMEOUT_S`."""
    deadline = time.monotonic() + EPOCH_TIMEOUT_S
    with ExitStack() as stack:
        files = [stack.enter_context(path.open("rb")) for path in log_files]
        for file in files:
            file.seek(0, os.SEEK_END)
        while time.monotonic() < deadline:
            if any(b"epoch entered" in file.read() for file in files):
                return True
            time.sleep(0.001)
    return False


if __name__ == "__main__":
    directory = Path(sys.argv[1])
    if not wait_for_epoch(directory.glob("*.log")):
        sys.exit(f"{STEP_FAILURE_PREFIX} no epoch started within {EPOCH_TIMEOUT_S} s")
    print(f"paused at a new epoch: {signal_host(directory, signal.SIGSTOP)}")
