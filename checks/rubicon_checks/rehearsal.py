"""Runs a schedule's hosts and faults on one machine.

A kill replaces a power loss, and fault hooks replace partitions and clock steps. Full disks and
degraded links are left out.
"""

import argparse
import json
import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .admin import call_admin
from .host import Host, Step
from .joining import LOOPBACK_ADDRESS
from .processes import signal_host
from .record import EventWriter, get_time_ms, wait_until
from .schedule import INSTANT_ACTIONS, SERVER_HOSTS


class LocalHost(Host):
    def __init__(self, run_directory: Path, name: str, binary: Path) -> None:
        arguments = argparse.Namespace(
            directory=run_directory,
            name=name,
            binary=binary,
            recorder=LOOPBACK_ADDRESS,
            data_directory=run_directory / "hosts" / name,
            log_directory=run_directory / "logs" / name,
        )
        super().__init__(arguments)
        self.clock_offset_s = 0

    def signal_processes(self, number: signal.Signals) -> list[int]:
        """An exited process keeps its id until `power_loss` has waited for it."""
        return signal_host(self.arguments.log_directory, number) if self.processes else []

    def power_loss(self, _: Step) -> None:
        children = self.signal_processes(signal.SIGKILL)
        while self.processes:
            self.processes[-1].kill()
            self.processes.pop().wait()
        wait_until(lambda: not any(map(has_open_files, children)), 10, f"killing {self.name}")

    def pause(self, _: Step) -> None:
        self.signal_processes(signal.SIGSTOP)

    def resume(self, _: Step) -> None:
        self.signal_processes(signal.SIGCONT)

    def partition(self, step: Step) -> None:
        entries = [entry for entry in self.topology if entry["name"] in self.names]
        for path in self.directory.glob("successors/*/hosts/*.json"):
            entries += json.loads(path.read_text())["processes"]
        for entry in entries:
            is_partitioned = step["action"] == "partition"
            call_admin(entry["admin_address"], "/faults", {"partitioned": is_partitioned})

    heal = partition

    def step_clock(self, step: Step) -> None:
        self.clock_offset_s += step["offset_s"]
        for _, directory in self.list_generations():
            for node_directory in directory.glob("nodes/*"):
                (node_directory / "clock_offset_ms").write_text(str(self.clock_offset_s * 1000))

    def fill_disk(self, _: Step) -> None:
        """The hosts share this machine's disk."""


def has_open_files(process_id: int) -> bool:
    """The main thread of a killed process can end before the others, which share its files."""
    try:
        return any(map(os.listdir, Path(f"/proc/{process_id}/task").glob("*/fd")))
    except OSError:
        return Path(f"/proc/{process_id}").exists()


@contextmanager
def start_hosts(directory: Path, binary: Path) -> Iterator[list[LocalHost]]:
    with ExitStack() as stack:
        hosts = [LocalHost(directory, name, binary) for name in SERVER_HOSTS]
        for host in hosts:
            host.start({})
            stack.callback(host.power_loss, {})
        yield hosts


def run_rounds(directory: Path, hosts: list[LocalHost], writer: EventWriter) -> None:
    start_s = time.monotonic()
    with ThreadPoolExecutor(len(hosts)) as executor:
        for steps in json.loads((directory / "rounds.json").read_text()):
            times_ms = []
            for step in steps:
                time.sleep(max(start_s + step["at_s"] - time.monotonic(), 0))
                times_ms.append(get_time_ms())
                if step["action"] == "step_clock":
                    writer.write_event("clock_step", nodes=[], offset_ms=step["offset_s"] * 1000)
                list(executor.map(LocalHost.apply_step, hosts, [step] * len(hosts)))
            if any(step["action"] not in INSTANT_ACTIONS for step in steps):
                writer.write_event("fault", start_ms=times_ms[0])
