"""Checks the servers' logs for what a client cannot see, because `rubicon host` restarts them."""

import re
from pathlib import Path

from .record import Report

EXPECTED_HOST_LINE = re.compile(r"started \d+ processes|ready")


def check_logs(directory: Path) -> Report:
    """Reads every log that `host.py` wrote, at any depth under `directory`."""
    report = Report()
    hosts = sorted(directory.rglob("host-*.log"))
    report.require(hosts, "server_log", f"{directory} has no host-*.log")
    for path in sorted({path for host in hosts for path in host.parent.glob("*.log")}):
        report.statistics["logs"] += 1
        for line in path.read_text(errors="replace").splitlines():
            is_valid = (
                EXPECTED_HOST_LINE.fullmatch(line) if path in hosts else "panicked" not in line
            )
            report.require(is_valid, "server_log", path.name, line)
            if " ERROR " in line:
                report.notes.append(f"{path.name}: {line[:300]}")
    return report
