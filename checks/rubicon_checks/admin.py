"""Watches the admin ports: every process catches up after a fault, and none raises an alarm."""

import json
import re
import threading
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from .exchange import UPLOAD_DIRECTORY
from .inputs import read_topology
from .payments import Json
from .record import EventWriter, Record, Report

MAX_UNREADY_MS = 49_000
MAX_RESIDENT_BYTES = 2 * 2**30
MEMORY_PATTERN = re.compile(rb"^rubicon_memory_resident_bytes (\S+)", re.MULTILINE)
# By metric: the violation that a value above 0 is.
ALARMS = {
    "rubicon_master_conflicting_votes_total": "conflicting_votes",
    "rubicon_master_fork_detected": "fork",
    "rubicon_archiver_lost_blocks_total": "history_gap",
    "rubicon_archiver_incomplete_heights": "history_gap",
    "rubicon_indexer_incomplete_blocks_total": "history_gap",
}
ALARM_PATTERN = re.compile(f"^({'|'.join(ALARMS)}) [1-9]".encode(), re.MULTILINE)


def call_admin(address: str, path: str, body: Json | None = None) -> bytes | None:
    """Returns the response's body, or `None` if the request failed."""
    connection = HTTPConnection(address, timeout=3)
    try:
        method, content = ("POST", json.dumps(body)) if body else ("GET", None)
        connection.request(method, path, content, {"content-type": "application/json"})
        response = connection.getresponse()
        return response.read() if response.status < 300 else None
    except (OSError, HTTPException):
        return None
    finally:
        connection.close()


def watch_process(entry: Json, writer: EventWriter, stop: threading.Event) -> None:
    """Polls the process of the topology's `entry` each second, and records every change."""
    was_ready, peak_bytes = None, 0
    while not stop.wait(1):
        is_ready = call_admin(entry["admin_address"], "/ready") is not None
        if is_ready != was_ready:
            writer.write_event("readiness", node=entry["name"], is_ready=is_ready)
        was_ready = is_ready
        metrics = call_admin(entry["admin_address"], "/metrics") or b""
        for name in ALARM_PATTERN.findall(metrics):
            writer.write_event("alarm", node=entry["name"], metric=name.decode())
        if (match := MEMORY_PATTERN.search(metrics)) and float(match[1]) > peak_bytes:
            peak_bytes = int(float(match[1]))
            writer.write_event("memory", node=entry["name"], resident_bytes=peak_bytes)


def watch_processes(directory: Path, writer: EventWriter, stop: threading.Event) -> None:
    """Watches the topology's processes, and those that join later."""
    entries, known_paths = read_topology(directory), set[Path]()
    while not stop.wait(0.2):
        for path in set((directory / UPLOAD_DIRECTORY).glob("members-*")) - known_paths:
            known_paths.add(path)
            notice = json.loads(path.read_text())
            writer.write_event("members", leaving=notice["leaving"])
            entries += notice["joining"]
        while entries:
            threading.Thread(target=watch_process, args=(entries.pop(), writer, stop)).start()


def check_alarms(record: Record, report: Report) -> None:
    for event in record.events["alarm"]:
        report.require(False, ALARMS[event["metric"]], event)
    for event in record.events["memory"]:
        report.require(event["resident_bytes"] <= MAX_RESIDENT_BYTES, "memory", event)
        report.track_maximum("max_resident_mib", event["resident_bytes"] >> 20)


def check_readiness(record: Record, report: Report) -> None:
    unready_since_ms: dict[str, int] = {}
    for event in record.events["readiness"]:
        node, at_ms = event["node"], event["at_ms"]
        if not event["is_ready"]:
            unready_since_ms[node] = at_ms
        elif node in unready_since_ms:
            fault_ends_ms = (f["at_ms"] for f in record.events["fault"] if f["start_ms"] <= at_ms)
            delay_ms = at_ms - max([unready_since_ms.pop(node), *fault_ends_ms])
            report.track_maximum("max_unready_ms", delay_ms)
            report.require(delay_ms <= MAX_UNREADY_MS, "unready", node, delay_ms, "ms to", at_ms)
            report.statistics["recoveries"] += 1
    for node in (node for event in record.events["members"] for node in event["leaving"]):
        report.require(unready_since_ms.pop(node, None), "members", node, "has not left")
        report.statistics["members_replaced"] += 1
    report.require(not unready_since_ms, "unready", "at the end, since:", unready_since_ms)
