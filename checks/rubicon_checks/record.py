"""The record of a run: a directory with `events.jsonl` and one `shard-N.jsonl` per shard."""

import json
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from .intervals import FAULTS_FILE
from .payments import Json

Value = TypeVar("Value")
DEBITED_STATUSES = ("debited", "settled", "bounced")
FINAL_STATUSES = (*DEBITED_STATUSES, "failed", "expired", "superseded")


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def wait_until(condition: Callable[[], Value | None], timeout_s: float, description: str) -> Value:
    """Returns the first true result of `condition`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: timed out after {timeout_s} s")
        time.sleep(0.2)
    return value


class EventWriter:
    """Appends events to a record. Safe to share between threads."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True)
        self.directory = directory
        self.file = (directory / "events.jsonl").open("w", buffering=1)
        self.lock = threading.Lock()

    def write_event(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, "at_ms": get_time_ms(), **fields})
        with self.lock:
            self.file.write(line + "\n")


@dataclass
class Record:
    events: defaultdict[str, list[Json]]
    """By kind, in the order of their completion."""
    blocks: list[list[Json]]
    """By shard, as exported during the run."""


def read_lines(path: Path) -> list[Json]:
    with path.open() as file:
        return [json.loads(line) for line in file]


def load_record(directory: Path) -> Record:
    events = defaultdict(list)
    for event in read_lines(directory / "events.jsonl"):
        events[event["kind"]].append(event)
    if (faults_file := directory.parent / FAULTS_FILE).exists():
        events["fault"] += read_lines(faults_file)
    shard_count = events["start"][0]["chain"]["shard_count"]
    return Record(events, [read_lines(directory / f"shard-{n}.jsonl") for n in range(shard_count)])


class Report:
    """Violations by kind, and statistics that show what the run covered."""

    def __init__(self) -> None:
        self.violations: defaultdict[str, list[str]] = defaultdict(list)
        self.statistics: defaultdict[str, int] = defaultdict(int)
        self.notes: list[str] = []

    def require(self, condition: object, kind: str, *details: object) -> bool:
        if not condition:
            self.violations[kind].append(" ".join(map(str, details))[:700])
        return bool(condition)

    def track_maximum(self, name: str, value: int) -> None:
        self.statistics[name] = max(self.statistics[name], value)

    def has_violations(self) -> bool:
        return any(self.violations.values())

    def print_summary(self) -> None:
        print(", ".join(f"{name}={value}" for name, value in sorted(self.statistics.items())))
        for note in self.notes:
            print(note)
        for kind, messages in sorted(self.violations.items()):
            print(f"VIOLATION {kind} ({len(messages)}):", *messages[:3], sep="\n  ")
        print(f"{sum(map(len, self.violations.values()))} violations")
