"""Records what clients send and get back, and checks it. See docs/checking.md."""

import argparse
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import fields
from pathlib import Path

from .admin import watch_process
from .alterations import check_alterations
from .checker import check_record
from .cluster import start_cluster
from .faults import FaultInjector
from .inputs import RunParameters, read_topology
from .logs import check_logs
from .record import EventWriter, get_time_ms, load_record
from .recorder import Recorder
from .schedule import SERVER_HOSTS, load_schedule, prepare_run

# The time for `rubicon bench` to connect and set its forwarding rules.
SETUP_DELAY_MS = 10_000


def record_run(
    binary: Path,
    directory: Path,
    parameters: RunParameters,
    writer: EventWriter,
    injector: FaultInjector | None,
) -> None:
    """Records traffic to the chain's gateway, beside the background load of `rubicon bench`."""
    start_ms = get_time_ms() + SETUP_DELAY_MS
    topology = read_topology(directory)
    url = next(entry["api_url"] for entry in topology if entry["role"]["kind"] == "gateway")
    recorder = Recorder(url, binary, writer, parameters.seed, directory / "chain")
    for start_s, end_s in parameters.list_bursts():
        writer.write_event(
            "burst", start_ms=start_ms + start_s * 1000, end_ms=start_ms + end_s * 1000
        )
    with ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor(len(topology) + 1))
        stop = threading.Event()
        stack.callback(stop.set)
        for entry in topology:
            executor.submit(watch_process, entry, writer, stop)
        log = stack.enter_context((directory / "background.log").open("w"))
        command = [str(binary), "bench", "background.toml", "--api", url]
        command += ["--start-at-ms", str(start_ms), "--report", "background.json"]
        bench = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
        stack.callback(bench.kill)
        time.sleep(max(start_ms - get_time_ms(), 0) / 1000)
        faults = executor.submit(injector.run_rounds, parameters.duration_s) if injector else None
        recorder.run_traffic(parameters.duration_s, parameters.extended_traffic)
        if faults and (error := faults.exception()):
            writer.write_event("error", message=f"fault injector: {error!r}")
        try:
            if code := bench.wait(90):
                writer.write_event("error", message=f"rubicon bench exited with code {code}")
        except subprocess.TimeoutExpired as error:
            writer.write_event("error", message=str(error))
        recorder.finish_record()


def record_local_run(arguments: argparse.Namespace, writer: EventWriter) -> None:
    parameters = RunParameters(*(getattr(arguments, field.name) for field in fields(RunParameters)))
    nodes = start_cluster(arguments.binary, arguments.directory, parameters, arguments.port)
    try:
        injector = FaultInjector(nodes, writer, arguments.seed)
        injector.wait_until_ready()
        record_run(arguments.binary, arguments.directory, parameters, writer, injector)
    finally:
        for node in nodes:
            node.kill_process()


def parse_arguments() -> argparse.Namespace:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="rubicon_checks", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a chain, record it under faults, and check")
    prepare = commands.add_parser("prepare", help="create a schedule's chain for several machines")
    record = commands.add_parser("record", help="record a prepared chain")
    check = commands.add_parser("check", help="check a record")
    alter = commands.add_parser("alter", help="require the check to fail on altered records")
    logs = commands.add_parser("logs", help="check the servers' logs of a run on several machines")
    for command in (local, prepare, record, check, alter):
        command.add_argument("directory", type=resolve_path, help="the run's directory")
    logs.add_argument("directory", type=resolve_path, help="has every host's log directory")
    for command in (local, prepare, record):
        command.add_argument("--binary", type=resolve_path, required=True, help="of rubicon")
    local.add_argument("--seed", type=int, required=True)
    local.add_argument("--duration-s", type=int, default=120)
    local.add_argument("--rate", type=int, default=500, help="background payments per second")
    local.add_argument("--burst-rate", type=int, default=0, help="the same in overload bursts")
    local.add_argument("--execution-rounds", type=int, default=0, help="of the chain")
    local.add_argument("--cpu-limited", action="store_true", help="do not limit a burst by work")
    local.add_argument("--port", type=int, default=13700, help="the first of 60 loopback ports")
    local.set_defaults(extended_traffic=True)
    prepare.add_argument("--schedule", type=Path, required=True, help="a file of checks/schedules")
    prepare.add_argument(
        "--addresses", nargs=len(SERVER_HOSTS), required=True, help=f"of {', '.join(SERVER_HOSTS)}"
    )
    for command in (local, check):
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
            record_run(arguments.binary, directory, parameters, EventWriter(record_directory), None)
            return True
        case "alter":
            return check_alterations(record_directory)
        case "logs":
            report = check_logs(directory)
        case _:
            if arguments.command == "local":
                record_local_run(arguments, EventWriter(record_directory))
            report = check_record(load_record(record_directory), arguments.clock_skew_ms)
    report.print_summary()
    return not report.has_violations()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(0 if run_command(parse_arguments()) else 1)
