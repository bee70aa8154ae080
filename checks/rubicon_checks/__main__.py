"""Records what clients send and get back, and checks it. See docs/checking.md."""

import argparse
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import fields
from pathlib import Path

from .alterations import check_alterations
from .checker import check_record
from .cluster import RunParameters, start_cluster, write_inputs
from .faults import FaultInjector
from .record import EventWriter, get_time_ms, load_record, read_lines
from .recorder import Recorder

# The time for `rubicon bench` to connect and set its forwarding rules.
SETUP_DELAY_MS = 10_000


def get_parameters(arguments: argparse.Namespace) -> RunParameters:
    return RunParameters(*(getattr(arguments, field.name) for field in fields(RunParameters)))


def record_run(
    arguments: argparse.Namespace, url: str, writer: EventWriter, injector: FaultInjector | None
) -> None:
    """Records traffic to the gateway at `url`, beside the background load of `rubicon bench`."""
    directory: Path = arguments.directory
    recorder = Recorder(url, arguments.binary, writer, arguments.seed, directory / "chain")
    start_ms = get_time_ms() + SETUP_DELAY_MS
    for start_s, end_s in get_parameters(arguments).list_bursts():
        writer.write_event(
            "burst", start_ms=start_ms + start_s * 1000, end_ms=start_ms + end_s * 1000
        )
    with ExitStack() as stack, (directory / "background.log").open("w") as log:
        command = [arguments.binary, "bench", directory / "background.toml", "--api", url]
        command += ["--start-at-ms", str(start_ms), "--report", directory / "background.json"]
        bench = subprocess.Popen(command, stdout=log, stderr=log)
        stack.callback(bench.kill)
        time.sleep(SETUP_DELAY_MS / 1000)
        with ThreadPoolExecutor(1) as executor:
            faults = (
                executor.submit(injector.run_rounds, arguments.duration_s) if injector else None
            )
            recorder.run_traffic(arguments.duration_s)
        if faults and (error := faults.exception()):
            writer.write_event("error", message=f"fault injector: {error!r}")
        try:
            if code := bench.wait(90):
                writer.write_event("error", message=f"rubicon bench exited with code {code}")
        except subprocess.TimeoutExpired as error:
            writer.write_event("error", message=str(error))
    recorder.finish_record()


def record_local_run(arguments: argparse.Namespace, writer: EventWriter) -> None:
    parameters = get_parameters(arguments)
    nodes = start_cluster(arguments.binary, arguments.directory, parameters, arguments.port)
    try:
        injector = FaultInjector(nodes, writer, arguments.seed)
        injector.wait_until_ready()
        url = next(node.api_url for node in nodes if node.role == "gateway")
        record_run(arguments, url, writer, injector)
    finally:
        for node in nodes:
            node.kill_process()


def parse_arguments() -> argparse.Namespace:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(prog="rubicon_checks", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a chain, record it under faults, and check")
    prepare = commands.add_parser("prepare", help="write inputs for `rubicon genesis`")
    record = commands.add_parser("record", help="record a chain made from the prepared inputs")
    check = commands.add_parser("check", help="check a record")
    alter = commands.add_parser("alter", help="require the check to fail on altered records")
    for command in (local, prepare, record, check, alter):
        command.add_argument("directory", type=resolve_path, help="the run's directory")
    for command in (local, prepare, record):
        command.add_argument("--seed", type=int, required=True)
        command.add_argument("--duration-s", type=int, default=120)
        command.add_argument("--rate", type=int, default=500, help="background payments per second")
        command.add_argument(
            "--burst-rate", type=int, default=0, help="the same in overload bursts"
        )
        command.add_argument("--execution-rounds", type=int, default=0, help="of the chain")
    for command in (local, record):
        command.add_argument("--binary", type=resolve_path, required=True, help="of rubicon")
    local.add_argument("--port", type=int, default=13700, help="the first of 60 loopback ports")
    record.add_argument("--api", required=True, help="the gateway's http URL")
    check.add_argument("--faults", type=Path, help='JSON Lines of {"start_ms", "at_ms" (the end)}')
    for command in (local, check):
        command.add_argument("--clock-skew-ms", type=int, default=0)
    return parser.parse_args()


def run_command(arguments: argparse.Namespace) -> bool:
    record_directory = arguments.directory / "record"
    if arguments.command == "alter":
        return check_alterations(record_directory)
    if arguments.command != "check":
        write_inputs(arguments.directory, get_parameters(arguments))
    if arguments.command == "record":
        record_run(arguments, arguments.api, EventWriter(record_directory), None)
    if arguments.command == "local":
        record_local_run(arguments, EventWriter(record_directory))
    if arguments.command in ("prepare", "record"):
        return True
    record = load_record(record_directory)
    if faults_file := getattr(arguments, "faults", None):
        record.events["fault"] += read_lines(faults_file)
    report = check_record(record, arguments.clock_skew_ms)
    report.print_summary()
    return not any(report.violations.values())


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(0 if run_command(parse_arguments()) else 1)
