"""Checks the servers' logs for what a client cannot see, because `rubicon host` restarts them."""

import re
from pathlib import Path

from .processes import STEP_FAILURE_PREFIX
from .record import Report

EXPECTED_HOST_LINE = re.compile(
    r"started \d+ processes|ready|\S+ (has left the chain|waits for a change that adds it)"
    r"|retrying join_api_urls: .*"
)


def check_logs(directory: Path, report: Report) -> None:
    """Reads every log that `host.py` wrote, at any depth under `directory`."""
    hosts = sorted(directory.rglob("host-*.log"))
    report.require(hosts, "server_log", f"{directory} has no host-*.log")
    for path in sorted({path for host in hosts for path in host.parent.glob("*.log")}):
        report.statistics["logs"] += 1
        for line in path.read_text(errors="replace").splitlines():
            is_valid = "panicked" not in line and not line.startswith(STEP_FAILURE_PREFIX)
            is_valid &= path not in hosts or bool(EXPECTED_HOST_LINE.fullmatch(line))
            report.require(is_valid, "server_log", path.name, line)
            if " ERROR " in line:
                report.notes.append(f"{path.name}: {line[:300]}")
