"""Watches the admin ports: every process catches up after a fault, and none raises an alarm."""

import json
import re
import threading
from http.client import HTTPConnection, HTTPException

from .payments import Json
from .record import EventWriter, Record, Report

MAX_UNREADY_MS = 49_000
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
    was_ready = None
    while not stop.wait(1):
        is_ready = call_admin(entry["admin_address"], "/ready") is not None
        if is_ready != was_ready:
            writer.write_event("readiness", node=entry["name"], is_ready=is_ready)
        was_ready = is_ready
        for name in ALARM_PATTERN.findall(call_admin(entry["admin_address"], "/metrics") or b""):
            writer.write_event("alarm", node=entry["name"], metric=name.decode())


def check_alarms(record: Record, report: Report) -> None:
    for event in record.events["alarm"]:
        report.require(False, ALARMS[event["metric"]], event)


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
    report.require(not unready_since_ms, "unready", "at the end, since:", unready_since_ms)
