#!/usr/bin/env python3
"""Replaces every validator and collator of a chain under load, and checks that clients notice nothing.

`local` does everything on this machine. For separate machines, run `prepare`, copy the directory to each,
start `rubicon host` there with the printed names, and then `run` on one more. See docs/operations/reconfiguration.md.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MAX_BLOCK_INTERVAL_MS = 1200
PORTS_PER_HOST = 200
# The generators' time to derive their accounts and connect.
SETUP_DURATION_S = 15


def run_rubicon(options: argparse.Namespace, *arguments: object) -> str:
    command = [str(argument) for argument in (options.executable, *arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def start_rubicon(stack: ExitStack, options: argparse.Namespace, *arguments: object) -> subprocess.Popen[bytes]:
    command = [str(argument) for argument in (options.executable, *arguments)]
    process = stack.enter_context(subprocess.Popen(command, stdout=sys.stderr))
    stack.callback(process.terminate)
    return process


def list_member_indexes(directory: Path, host: str) -> list[str]:
    names = tomllib.loads((directory / "hosts" / f"{host}.toml").read_text())["nodes"]
    return [name.split("-")[1] for name in names]


def prepare_directory(options: argparse.Namespace) -> list[str]:
    """Writes the genesis and the new hosts' files, and returns the names of all hosts.

    Each validator has a host, and as many hosts share the collators. Each of those has a successor.
    """
    steps = range(tomllib.loads(options.workload.read_text())["validators"])
    old_roles = {f"old-{role}s-{step}": [role] for role in ("verifier", "collator") for step in steps}
    roles = {"services": ["gateway", "archiver"], **old_roles}
    names = [*roles, *(name.replace("old", "new") for name in old_roles)]
    addresses = options.addresses or ["127.0.0.1"] * len(names)
    if len(addresses) != len(names):
        sys.exit(f"--addresses has {len(addresses)} entries; expected {len(names)}, for {' '.join(names)}")
    hosts = {
        name: {"name": name, "address": address, "first_port": options.first_port + index * PORTS_PER_HOST, "cores": options.cores}
        for index, (name, address) in enumerate(zip(names, addresses, strict=True))
    }
    with tempfile.NamedTemporaryFile("w") as host_list:
        for name, host_roles in roles.items():
            fields = {**hosts[name], "roles": host_roles}
            print("[[host]]", *(f"{key} = {json.dumps(value)}" for key, value in fields.items()), sep="\n", file=host_list, flush=True)
        run_rubicon(options, "genesis", f"--hosts={host_list.name}", f"--output={options.directory}", f"--workload={options.workload}", "--indexers=0", "--archivers=1")
    for name, [role] in old_roles.items():
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in hosts[name.replace("old", "new")].items()]
        run_rubicon(options, "join", options.directory, *flags, f"--{role}s={len(list_member_indexes(options.directory, name))}")
    for name, address in zip(names, addresses, strict=True):
        print(f"{address}: rubicon host {options.directory} --name {name}", file=sys.stderr)
    return names


def wait_for_chain(options: argparse.Namespace, api_flag: str) -> None:
    deadline = time.monotonic() + 60
    while subprocess.run([options.executable, "status", api_flag], capture_output=True, check=False).returncode != 0:
        if time.monotonic() > deadline:
            sys.exit(f"the chain is not healthy after 60 s ({api_flag})")
        time.sleep(0.5)


def replace_hosts(options: argparse.Namespace, api_flag: str, step: int) -> float:
    """Replaces one validator and one host of collators in one change. Returns its duration in seconds."""
    started_at, hosts = time.monotonic(), options.directory / "hosts"
    collators = ",".join(list_member_indexes(options.directory, f"old-collators-{step}"))
    flags = [f"--add={hosts}/new-{role}s-{step}.json" for role in ("verifier", "collator")]
    flags += [f"--remove-validator={step}", f"--remove-collator={collators}", "--sync-timeout-s=60"]
    print(run_rubicon(options, "reconfigure", f"--deployment={options.directory}", api_flag, *flags), file=sys.stderr)
    return round(time.monotonic() - started_at, 1)


def run_replacement(options: argparse.Namespace) -> bool:
    """Replaces the members during the workload's last phase. Prints the figures, and returns whether they pass."""
    workload = tomllib.loads(options.workload.read_text())
    nodes = json.loads((options.directory / "topology.json").read_text())["nodes"]
    api_flag = next(f"--api={node['api_url']}" for node in nodes if node["role"]["kind"] == "gateway")
    wait_for_chain(options, api_flag)
    start_s = time.time() + SETUP_DURATION_S
    end_s = start_s + sum(phase["duration_s"] for phase in workload["phase"])
    flags = [api_flag, f"--report={options.report}", f"--start-at-ms={int(start_s * 1000)}"]
    flags += [f"--rate={options.rate}"] if options.rate else []
    with ExitStack() as stack:
        bench = start_rubicon(stack, options, "bench", options.workload, *flags)
        time.sleep(end_s - workload["phase"][-1]["duration_s"] - time.time())
        step_durations_s = [replace_hosts(options, api_flag, step) for step in range(workload["validators"])]
        remaining_load_s = round(end_s - time.time(), 1)
        exit_code = bench.wait()
    report = json.loads(options.report.read_text())
    totals = [phase["total"] for phase in report["phases"]]
    figures = {
        "step_durations_s": step_durations_s,
        "remaining_load_s": remaining_load_s,
        **{key: sum(total[key] for total in totals) for key in ("good", "settled", "refused")},
        "latency_ms": {phase["name"]: phase["total"]["latency_ms"] for phase in report["phases"]},
        "max_block_interval_ms": max(phase["block_interval_ms"]["max"] for phase in report["phases"]),
        "violations": report["audit"]["violations"],
    }
    print(json.dumps(figures, indent=2))
    is_undisturbed = figures["settled"] == figures["good"] and figures["max_block_interval_ms"] <= MAX_BLOCK_INTERVAL_MS
    return exit_code == 0 and remaining_load_s > 0 and is_undisturbed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["local", "prepare", "run"])
    parser.add_argument("directory", type=Path, help="the deployment directory; `local` and `prepare` create it")
    parser.add_argument("--addresses", nargs="+", help="one per host (default: loopback)")
    parser.add_argument("--first-port", type=int, default=4000)
    parser.add_argument("--cores", type=int, default=4, help="per host")
    parser.add_argument("--rate", type=int, help="payments per second (default: the workload's)")
    parser.add_argument("--workload", type=Path, default=ROOT / "workloads" / "replacement.toml")
    parser.add_argument("--report", type=Path, default=Path("report.json"))
    parser.add_argument("--executable", type=Path, default=ROOT / "target" / "release" / "rubicon")
    options = parser.parse_args()
    host_names = [] if options.command == "run" else prepare_directory(options)
    if options.command != "prepare":
        with ExitStack() as stack:
            for name in host_names:
                start_rubicon(stack, options, "host", options.directory, f"--name={name}")
            sys.exit(0 if run_replacement(options) else 1)


if __name__ == "__main__":
    main()
