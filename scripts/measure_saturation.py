#!/usr/bin/env python3
"""Saturates a local cluster with each shape of traffic, and prints its goodput relative to ordinary payments.

Linux only. Each case gets its own CPUs, so a large machine runs several at once. See docs/reference/performance.md.
"""

import argparse
import json
import os
import queue
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

UNIFORM = '{ dist = "uniform" }'
ONE_ACCOUNT = '{ dist = "hot", n = 1, set = "exchange", shard = 3 }'
FLOODED_SHARD = '{ dist = "one_shard", shard = 3 }'
OTHER_SHARD = '{ dist = "one_shard", shard = 5 }'
BYSTANDER_RATE = 500
PHASE_DURATIONS_S = {"lead_in": 1.2, "onset": 6, "saturated": 9.6}


@dataclass
class Case:
    rate: int = 250_000
    sender: str = UNIFORM
    receiver: str = UNIFORM
    bystander_receiver: str = UNIFORM
    recipient_count: int = 1
    class_fields: str = ""
    server_cores: int = 4
    # The case whose goodput this one is divided by.
    baseline: str = "ordinary"


CASES = {
    "ordinary": Case(),
    "new-recipients": Case(receiver='{ dist = "fresh" }'),
    "one-shard": Case(receiver=FLOODED_SHARD, bystander_receiver=OTHER_SHARD),
    "bad-signatures": Case(class_fields="bad_signatures = 0.02"),
    "one-sender": Case(rate=1_000, sender=ONE_ACCOUNT, recipient_count=255),
    "two-cores": Case(rate=100_000, server_cores=2, baseline="two-cores"),
    "two-cores-flooded": Case(rate=500_000, server_cores=2, baseline="two-cores"),
    "one-sender-flood": Case(sender=ONE_ACCOUNT),
}


def format_workload(name, case):
    """Bystanders send on a connection of their own, and on the connection of the load."""
    text = f'name = "{name}"\nseed = 3\nshards = 8\naccounts = 1_000_000\nvalidators = 4\n'
    for class_name, connection in [("other_connection", 1), ("same_connection", 0)]:
        text += (
            f'[[class]]\nname = "{class_name}"\nconnection = {connection}\nreceiver = {case.bystander_receiver}\n'
            f'sender = {{ dist = "hot", n = 400, set = "{class_name}" }}\n'
        )
    text += (
        f'[[class]]\nname = "load"\nsender = {case.sender}\nreceiver = {case.receiver}\n'
        f"recipients = [{case.recipient_count}, {case.recipient_count}]\n{case.class_fields}\n"
    )
    for phase_name, duration_s in PHASE_DURATIONS_S.items():
        rate = 0 if phase_name == "lead_in" else case.rate
        text += (
            f'[[phase]]\nname = "{phase_name}"\nduration_s = {duration_s}\nrate = {rate + 2 * BYSTANDER_RATE}\n'
            f"weights = {{ other_connection = {BYSTANDER_RATE}, same_connection = {BYSTANDER_RATE}, load = {rate} }}\n"
        )
    return text


def run_case(arguments, name, free_cpu_sets):
    """Returns the bench's report, or None if the run failed."""
    case = CASES[name]
    cpus = free_cpu_sets.get()
    try:
        with tempfile.TemporaryDirectory() as directory:
            workload_path, report_path = Path(directory, "workload.toml"), Path(directory, "report.json")
            workload_path.write_text(format_workload(name, case))
            command = ["taskset", "-c", ",".join(map(str, cpus)), arguments.binary, "bench", workload_path]
            command += ["--server-cores", str(case.server_cores), "--report", report_path]
            command += ["--audit-signature-interval", "64"]
            result = subprocess.run(command, capture_output=True, text=True)
            if result.returncode != 0:
                print(f"{name} failed: {(result.stdout + result.stderr)[-200:]}")
                return None
            return json.loads(report_path.read_text())
    finally:
        free_cpu_sets.put(cpus)


def get_goodput(name, report):
    """Settled transfers per second."""
    case = CASES[name]
    settled_per_s = report["phases"][-1]["settled_per_s"]
    return (settled_per_s - 2 * BYSTANDER_RATE) * case.recipient_count


def format_row(name, reports):
    report = reports[name]
    loaded_phases = report["phases"][1:]
    goodput = get_goodput(name, report)
    baseline = CASES[name].baseline
    ratio = f"{goodput / get_goodput(baseline, reports[baseline]):.2f}" if reports.get(baseline) else "-"
    saturated = loaded_phases[-1]
    cores = [saturated["cpu_s_by_role"][role] / saturated["duration_s"] for role in ("collator", "verifier")]

    def format_p99(class_name):
        classes = [phase["classes"][class_name] for phase in loaded_phases]
        p99s = "/".join(str((result["settled_latency_ms"] or {}).get("p99")) for result in classes)
        refused_count = sum(result["refused"] for result in classes)
        return p99s + (f" ({refused_count} refused)" if refused_count else "")

    return (
        f"{name} | {goodput:.0f} | {ratio} | {cores[0]:.2f}+{cores[1]:.2f} | {saturated['tick_to_final_ms']['p50']} | "
        f"{format_p99('other_connection')} | {format_p99('same_connection')}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(CASES)} (default: all)")
    parser.add_argument("--binary", default="target/release/rubicon")
    parser.add_argument("--cpus-per-case", type=int, default=10, help="for its servers and its generator")
    arguments = parser.parse_args()
    names = arguments.cases or list(CASES)
    if unknown_names := [name for name in names if name not in CASES]:
        parser.error(f"unknown cases: {', '.join(unknown_names)}")
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < arguments.cpus_per_case:
        parser.error(f"--cpus-per-case is {arguments.cpus_per_case}, but only {len(cpus)} CPUs are available")
    free_cpu_sets = queue.Queue()
    for index in range(len(cpus) // arguments.cpus_per_case):
        free_cpu_sets.put(cpus[index * arguments.cpus_per_case :][: arguments.cpus_per_case])
    with ThreadPoolExecutor(free_cpu_sets.qsize()) as executor:
        reports = dict(zip(names, executor.map(lambda name: run_case(arguments, name, free_cpu_sets), names)))
    print("case | goodput/s | ratio | collator+verifier cores | ms to final | bystanders' p99 ms, onset/saturated: other | same connection")
    for name in names:
        if reports[name]:
            print(format_row(name, reports))
    return 0 if all(reports.values()) else 1


if __name__ == "__main__":
    raise SystemExit(main())
