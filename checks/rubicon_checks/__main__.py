"""Records what clients send and get back, and checks it. See checks/README.md."""

import argparse
import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path

from .admin import watch_processes
from .alterations import check_alterations
from .checker import check_record
from .cluster import start_cluster
from .exchange import serve_files
from .faults import FaultInjector
from .inputs import RunParameters, read_topology
from .joining import LOOPBACK_ADDRESS
from .logs import check_logs
from .record import EventWriter, Report, get_time_ms, load_record
from .recorder import DRAIN_TIMEOUT_S, Recorder
from .rehearsal import run_rounds, start_hosts
from .schedule import SERVER_HOSTS, load_schedule, prepare_run
from .upgrade import UpgradeCheck

# The time for `rubicon bench` to connect and set its forwarding rules.
SETUP_DELAY_MS = 10_000
SHORT_RUN = RunParameters(
    seed=1,
    duration_s=30,
    rate=20,
    burst_rate=0,
    execution_rounds=0,
    extended_traffic=True,
    committee_size=4,
    gateway_count=2,
    is_short=True,
)


def run_background_load(
    recorder: Recorder, directory: Path, parameters: RunParameters, stack: ExitStack
) -> None:
    """Runs `rubicon bench`, whose load starts after `SETUP_DELAY_MS`."""
    writer = recorder.writer
    start_ms = get_time_ms() + SETUP_DELAY_MS
    for start_s, end_s in parameters.list_bursts():
        writer.write_event(
            "burst", start_ms=start_ms + start_s * 1000, end_ms=start_ms + end_s * 1000
        )
    client = recorder.client
    command = [str(client.binary), "bench", "background.toml", "--api", client.urls[0]]
    command += ["--start-at-ms", str(start_ms), "--report", "background.json"]
    with (directory / "background.log").open("w") as log:
        bench = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
    stack.callback(bench.kill)
    if code := bench.wait(SETUP_DELAY_MS / 1000 + parameters.duration_s + DRAIN_TIMEOUT_S):
        raise subprocess.CalledProcessError(code, "rubicon bench")


def run_floods(
    directory: Path, parameters: RunParameters, writer: EventWriter, stack: ExitStack
) -> None:
    command = [sys.executable, "-m", "rubicon_checks.floods", str(directory)]
    process = subprocess.Popen([*command, str(parameters.duration_s)], stdout=subprocess.PIPE)
    stack.callback(process.kill)
    writer.write_event("floods", counts=json.loads(process.communicate()[0]))


def record_run(
    binary: Path,
    directory: Path,
    parameters: RunParameters,
    writer: EventWriter,
    inject_faults: Callable[[], None] | None,
) -> None:
    """Records traffic to the chain's gateways, beside the background load of `rubicon bench`."""
    topology = read_topology(directory)
    urls = [entry["api_url"] for entry in topology if entry["role"]["kind"] == "gateway"]
    recorder = Recorder(urls, binary, writer, parameters.seed, directory / "chain")
    with ExitStack() as stack:
        stack.callback(recorder.relay.stop_relay)
        executor = stack.enter_context(ThreadPoolExecutor(4))
        stop = threading.Event()
        stack.callback(stop.set)
        executor.submit(watch_processes, directory, writer, stop)
        tasks = [executor.submit(run_background_load, recorder, directory, parameters, stack)]
        time.sleep(SETUP_DELAY_MS / 1000)
        if inject_faults:
            tasks.append(executor.submit(inject_faults))
        if parameters.floods:
            tasks.append(executor.submit(run_floods, directory, parameters, writer, stack))
        recorder.run_traffic(parameters)
        for task in tasks:
            if error := task.exception():
                writer.write_event("error", message=repr(error))
        recorder.finish_record()


def record_local_run(arguments: argparse.Namespace) -> None:
    parameters = SHORT_RUN
    if arguments.command == "local":
        names = vars(SHORT_RUN).keys() & vars(arguments)
        parameters = RunParameters(**{name: getattr(arguments, name) for name in names})
    writer = EventWriter(arguments.directory / "record")
    nodes = start_cluster(arguments.binary, arguments.directory, parameters, arguments.port)
    try:
        injector = FaultInjector(nodes, writer, parameters)
        injector.wait_until_ready()
        record_run(arguments.binary, arguments.directory, parameters, writer, injector.run_rounds)
    finally:
        for node in nodes:
            node.kill_process()


def record_rehearsal(arguments: argparse.Namespace) -> None:
    directory, binary = arguments.directory, arguments.binary
    addresses = [LOOPBACK_ADDRESS] * len(SERVER_HOSTS)
    prepare_run(binary, directory, arguments.schedule, addresses, arguments.port)
    schedule = load_schedule(arguments.schedule)
    serve_files(LOOPBACK_ADDRESS, directory)
    writer = EventWriter(directory / "record")
    with start_hosts(directory, binary) as hosts:
        inject_faults = partial(run_rounds, directory, hosts, writer)
        record_run(binary, directory, schedule.parameters, writer, inject_faults)


def parse_arguments() -> argparse.Namespace:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="rubicon_checks", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a chain, record it under faults, and check")
    short = commands.add_parser("short", help="like local, but small and without checks of delays")
    prepare = commands.add_parser("prepare", help="create a schedule's chain for several machines")
    rehearse = commands.add_parser("rehearse", help="run a schedule on this machine, and check")
    upgrade = commands.add_parser("upgrade", help="upgrade an earlier release's chain, and check")
    record = commands.add_parser("record", help="record a prepared chain")
    check = commands.add_parser("check", help="check a record")
    alter = commands.add_parser("alter", help="require the check to fail on altered records")
    logs = commands.add_parser("logs", help="check the servers' logs of a run on several machines")
    for command in (local, short, rehearse, upgrade, prepare, record, check, alter):
        command.add_argument("directory", type=resolve_path, help="the run's directory")
    logs.add_argument("directory", type=resolve_path, help="has every host's log directory")
    for command in (local, short, rehearse, upgrade, prepare, record):
        command.add_argument("--binary", type=resolve_path, required=True, help="of rubicon")
    upgrade.add_argument("--old-binary", type=resolve_path, required=True, help="of 0.6.0")
    for command in (local, upgrade):
        command.add_argument("--seed", type=int, required=True)
        command.add_argument("--large-state", action="store_true", help="100,000 accounts a shard")
    local.add_argument("--duration-s", type=int, default=120)
    local.add_argument("--rate", type=int, default=500, help="background payments per second")
    local.add_argument("--burst-rate", type=int, default=0, help="the same in overload bursts")
    local.add_argument("--execution-rounds", type=int, default=0, help="of the chain")
    local.add_argument("--cpu-limited", action="store_true", help="do not limit a burst by work")
    local.add_argument("--committee-size", type=int, default=4, help="of the 7 validators")
    local.add_argument("--floods", action="store_true", help="flood the chain's ports throughout")
    local.add_argument("--revisions-at-s", type=float, nargs="+", default=[], help="change the fee")
    local.add_argument("--member-changes", action="store_true", help="one in each round of faults")
    local.add_argument("--sites", action="store_true", help="five, which fail one at a time")
    local.set_defaults(extended_traffic=True, gateway_count=2)
    for command in (local, short, rehearse, upgrade):
        command.add_argument("--port", type=int, default=13700, help="the first of 600 on loopback")
    for command in (prepare, rehearse):
        command.add_argument("--schedule", type=Path, required=True, help="in checks/schedules")
    prepare.add_argument(
        "--addresses", nargs=len(SERVER_HOSTS), required=True, help=f"of {', '.join(SERVER_HOSTS)}"
    )
    for command in (local, short, rehearse, check):
        command.add_argument("--clock-skew-ms", type=int, default=0)
    return parser.parse_args()


def run_command(arguments: argparse.Namespace) -> bool:
    directory: Path = arguments.directory
    record_directory = directory / "record"
    match arguments.command:
        case "prepare":
            prepare_run(arguments.binary, directory, arguments.schedule, arguments.addresses)
            return True
        case "record":
            parameters = load_schedule(directory / "schedule.toml").parameters
            serve_files("0.0.0.0", directory)
            record_run(arguments.binary, directory, parameters, EventWriter(record_directory), None)
            return True
        case "alter":
            return check_alterations(record_directory)
        case "upgrade":
            binaries = arguments.old_binary, arguments.binary
            parameters = replace(SHORT_RUN, seed=arguments.seed, large_state=arguments.large_state)
            report = UpgradeCheck(binaries, directory, parameters, arguments.port).run_check()
        case "logs":
            report = Report()
            check_logs(directory, report)
        case _:
            if arguments.command in ("local", "short"):
                record_local_run(arguments)
            elif arguments.command == "rehearse":
                record_rehearsal(arguments)
            report = check_record(load_record(record_directory), arguments.clock_skew_ms)
            if arguments.command == "rehearse":
                check_logs(directory / "logs", report)
    report.print_summary()
    return not report.has_violations()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(0 if run_command(parse_arguments()) else 1)
