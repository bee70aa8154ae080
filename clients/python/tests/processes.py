"""Finds, pauses and waits for the processes of a test's own devnet."""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from rubicon_pay import Client

Devnet = tuple[Client, Path]
PrivateDevnet = tuple[Devnet, Callable[[str], str]]
WAIT_TIMEOUT_S = 120


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"{condition} is false after {WAIT_TIMEOUT_S} s"
        time.sleep(0.005)


def find_processes(devnet: Devnet, *name_prefixes: str) -> list[int]:
    """Return the processes of this devnet whose names start with one of `name_prefixes`."""
    config_prefixes = [bytes(devnet[1].parent / "nodes" / prefix) for prefix in name_prefixes]
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if any(prefix in path.read_bytes() for prefix in config_prefixes):
                process_ids.append(int(path.parent.name))
    assert process_ids
    return process_ids


@contextlib.contextmanager
def pause_processes(devnet: Devnet, *name_prefixes: str) -> Iterator[None]:
    """Pause the processes that `find_processes` returns."""
    process_ids = find_processes(devnet, *name_prefixes)
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
