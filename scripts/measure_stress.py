#!/usr/bin/env python3
"""Runs `rubicon bench` on a local cluster beside busy loops, and prints the stress figures as JSON.

Linux only. The servers use the first of this process's CPUs.
Results: journal/measurements/figures-of-0.5.0-and-0.6.0.md.
"""

import argparse
import json
import multiprocessing
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

WORKLOAD_DIRECTORY = Path(__file__).parent.parent / "workloads"
# A verifier counts as voting on a shard if its last vote is at most this far below the final height.
MAX_VOTE_LAG_BLOCKS = 2


@dataclass
class Case:
    workload: str
    bench_arguments: str
    spinner_count: int = 0
    # The spinners run on the first CPUs, between two times that count from the load's start.
    spinner_core_count: int = 0
    spinner_interval_s: tuple[float, float] = (0, 0)
    # Gives the spinners' CPUs to the verifiers, and as many others to the collators.
    separates_roles: bool = False
    # When to watch the verifiers' votes.
    vote_interval_s: tuple[float, float] = (0, 0)


CASES = {
    "catch-up": Case("catch_up", "--disk-budget-mib 512", vote_interval_s=(60, 89)),
    "starved-verifiers": Case("contended", "--server-cores 8 --rate 70000", 32, 4, (10, 15), True),
    "shared-cores": Case("contended", "--server-cores 8", 8, 8, (8, 30)),
    "shard-flood": Case("shard_flood", "--server-cores 8"),
    "restart": Case("restart_all", "--server-cores 4", 4, 4, (8, 26)),
}


def sleep_until(unix_s):
    time.sleep(max(0, unix_s - time.time()))


def run_spinner(cpus, start_unix_s, end_unix_s):
    os.sched_setaffinity(0, cpus)
    sleep_until(start_unix_s)
    while time.time() < end_unix_s:
        pass


def pin_servers(bench_pid, cpus_by_role):
    for children in Path(f"/proc/{bench_pid}/task").glob("*/children"):
        for pid in children.read_text().split():
            role = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
            for task in Path(f"/proc/{pid}/task").iterdir():
                os.sched_setaffinity(int(task.name), cpus_by_role[role])


def count_lagging_votes(admin_addresses):
    """Counts the (verifier, shard) pairs whose last vote is too far below the shard's final height."""
    lagging_count = 0
    for address in admin_addresses:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=5) as response:
            text = response.read().decode()
        heights, lags, votes = (
            dict(re.findall(rf'^rubicon_shard_{name}\{{shard="(\d+)"\}} (\d+)', text, re.MULTILINE))
            for name in ("height", "lag_blocks", "voted_height")
        )
        lagging_count += sum(
            int(heights[shard]) + int(lags[shard]) - int(votes[shard]) > MAX_VOTE_LAG_BLOCKS for shard in heights
        )
    return lagging_count


def watch_votes(data_directory, start_unix_s, end_unix_s):
    """Returns the result of count_lagging_votes for each second."""
    nodes = json.loads((data_directory / "topology.json").read_text())["nodes"]
    addresses = [node["admin_address"] for node in nodes if node["name"].startswith("verifier")]
    lagging_counts = []
    for second in range(round(end_unix_s - start_unix_s)):
        sleep_until(start_unix_s + second)
        lagging_counts.append(count_lagging_votes(addresses))
    return lagging_counts


def summarize_report(report, data_directory):
    logs = [path.read_text() for path in data_directory.glob("nodes/collator*/log")]
    return {
        "worst_second_p99_ms": max(second["latency_ms"]["p99"] or 0 for second in report["seconds"]),
        "longest_gap_ms": max((gap["duration_ms"] for gap in report["finality_gaps"]), default=None),
        "owner_changes": sum(log.count("term ended") for log in logs),
        "resume_after_end_ms": [fault["resume_after_end_ms"] for fault in report["faults"]],
        "classes": {
            f"{phase['name']}/{name}": {
                "p99_ms": figures["settled_latency_ms"]["p99"],
                "unsettled": figures["good"] - figures["settled"],
            }
            for phase in report["phases"]
            for name, figures in phase["classes"].items()
        },
        "errors": report["errors"] + report["audit"]["violations"],
    }


def read_start_time(progress):
    """Returns the Unix time of the load's start, from the bench's first line of progress."""
    for line in progress:
        sys.stderr.write(line)
        if match := re.match(r" *(\d+) / \d+ s ", line):
            return time.time() - int(match[1])
    raise SystemExit("rubicon bench ended before its load")


def run_case(case, executable, output_directory):
    data_directory, report_path = output_directory / "data", output_directory / "report.json"
    command = [executable, "bench", WORKLOAD_DIRECTORY / f"{case.workload}.toml", *case.bench_arguments.split()]
    command += ["--data-dir", data_directory, "--report", report_path, "--audit-signature-interval", "16"]
    cpus, core_count = sorted(os.sched_getaffinity(0)), case.spinner_core_count
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as bench:
        start_unix_s = read_start_time(bench.stderr)
        spinner_arguments = (cpus[:core_count], *(start_unix_s + offset_s for offset_s in case.spinner_interval_s))
        for _ in range(case.spinner_count):
            multiprocessing.Process(target=run_spinner, args=spinner_arguments, daemon=True).start()
        if case.separates_roles:
            pin_servers(bench.pid, {"verifier": cpus[:core_count], "collator": cpus[core_count : 2 * core_count]})
        lagging_counts = watch_votes(data_directory, *(start_unix_s + offset_s for offset_s in case.vote_interval_s))
        sys.stderr.writelines(bench.stderr)
    summary = summarize_report(json.loads(report_path.read_text()), data_directory)
    return summary | ({"lagging_votes_by_second": lagging_counts} if lagging_counts else {})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--executable", default="target/release/rubicon")
    parser.add_argument("--output-directory", type=Path, help="keep the report, data and logs here")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = arguments.output_directory or Path(temporary_directory)
        output_directory.mkdir(exist_ok=True)
        print(json.dumps(run_case(CASES[arguments.case], arguments.executable, output_directory)))


if __name__ == "__main__":
    main()
