"""Applies steps of a schedule to one machine's part of a prepared chain.

It imports no dependency, so that a restart keeps to its scheduled time.
"""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any

from .damage import damage_archive, damage_files, set_archive_available
from .exchange import download_path, send_request, upload_path

Step = dict[str, Any]
VALIDATOR_HOSTS = [f"validator-{index}" for index in range(7)]
STEP_FAILURE_PREFIX = "step failed:"


def install_chain(source: Path, destination: Path, names: list[str], log_directory: Path) -> None:
    """Copies the chain with only the processes `names`, and links their logs to `log_directory`."""
    hosts = [path.stem for path in source.glob("hosts/*.toml")]
    others = [path.name for path in source.glob("nodes/*") if path.name not in names]
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns(*hosts, *others))
    set_archive_available(destination, True)
    log_directory.mkdir(parents=True, exist_ok=True)
    for name in names:
        (destination / "nodes" / name / "log").symlink_to(log_directory.resolve() / f"{name}.log")
    os.sync()


def change_disk(node_directory: Path, change: str) -> None:
    """Applies `change` to the data of a stopped process. `rollback` restores the `backup`."""
    data_directory, backup_directory = node_directory / "data", node_directory / "backup"
    if change == "backup":
        shutil.copytree(data_directory, backup_directory)
    elif change == "damage":
        damage_files(data_directory, random.Random(node_directory.name))
    else:
        shutil.rmtree(data_directory)
        if change == "rollback":
            backup_directory.rename(data_directory)
    # Otherwise the next power loss would undo a part of the change.
    os.sync()


class Host:
    """Each method that takes a step performs the action of its name."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.name: str = arguments.name
        self.recorder: str = arguments.recorder
        self.directory: Path = arguments.data_directory
        self.plan_directory = self.directory / "plan"
        self.upgrade_directory = self.directory / "upgrade"
        self.filler_file = self.directory / "filler"
        source = arguments.directory / "chain"
        self.names = tomllib.loads((source / "hosts" / f"{self.name}.toml").read_text())["nodes"]
        if not self.directory.exists():
            install_chain(source, self.directory, self.names, arguments.log_directory)

    def list_data_directories(self) -> list[Path]:
        return sorted(self.directory.glob("nodes/*/data"))

    def write_log(self, text: str) -> None:
        with (self.arguments.log_directory / "operator.log").open("a") as log:
            print(text.rstrip(), file=log)

    def run_rubicon(self, *arguments: str) -> str:
        command = [self.arguments.binary, *arguments]
        process = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        self.write_log(process.stdout + process.stderr)
        process.check_returncode()
        return process.stdout

    def apply_step(self, step: Step) -> None:
        """Does nothing if `step` is for other hosts, or if its action is not a method."""
        if self.name in step["hosts"] and hasattr(self, step["action"]):
            try:
                getattr(self, step["action"])(step)
            except Exception as error:
                self.write_log(f"{STEP_FAILURE_PREFIX} {step['action']} on {self.name}: {error!r}")
                raise

    def start(self, step: Step) -> None:
        if step.get("disk"):
            for data_directory in self.list_data_directories():
                change_disk(data_directory.parent, step["disk"])
        command = [self.arguments.binary, "host", self.directory, "--name", self.name]
        with (self.arguments.log_directory / f"host-{self.name}.log").open("a") as log:
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def step_clock(self, step: Step) -> None:
        time.clock_settime(time.CLOCK_REALTIME, time.time() + step["offset_s"])

    def fill_disk(self, _: Step) -> None:
        with self.filler_file.open("wb") as file:
            for size in (1 << exponent for exponent in range(30, 11, -1)):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

    def free_disk(self, _: Step) -> None:
        self.filler_file.unlink(missing_ok=True)

    def disable_archive(self, _: Step) -> None:
        set_archive_available(self.directory, False)

    def enable_archive(self, _: Step) -> None:
        set_archive_available(self.directory, True)

    def damage_archive(self, step: Step) -> None:
        damage_archive(self.directory, random.Random(step["at_s"]))
        os.sync()

    def verify_archive(self, _: Step) -> None:
        """The export verifies every block, and fails if the archive lacks one."""
        config = "nodes/archiver-0/config.toml"
        self.run_rubicon("export", "--parquet", "archive.parquet", "--config", config)

    def confirm_start(self, _: Step) -> None:
        self.run_rubicon("confirm-start", ".", "--name", self.name)

    def propose_upgrade(self, _: Step) -> None:
        output = self.run_rubicon("upgrade", "propose", "--plan", "proposal")
        height = re.findall(r"after master block (\d+)", output)[0]
        send_request(self.recorder, f"height-{self.name}", height.encode())
        upload_path(self.recorder, f"proposal-{self.name}", self.directory / "proposal")

    def download_upgrade(self) -> None:
        """Takes the proposal that follows the highest block: that of the last validator to stop."""

        def get_height(name: str) -> int:
            return int(send_request(self.recorder, f"height-{name}", None))

        proposer = max(VALIDATOR_HOSTS, key=get_height)
        download_path(self.recorder, f"proposal-{proposer}", self.upgrade_directory)

    def approve_upgrade(self, _: Step) -> None:
        self.download_upgrade()
        self.sign_plan("upgrade", self.upgrade_directory / "proposal")

    def apply_upgrade(self, step: Step) -> None:
        self.download_upgrade()
        self.install_plan("upgrade", self.upgrade_directory / "proposal", step["sources"])

    def sign_plan(self, command: str, plan_directory: Path, *options: str) -> None:
        self.run_rubicon(command, "approve", "--plan", str(plan_directory), *options)
        upload_path(self.recorder, f"{command}-{self.name}", plan_directory / "approvals")

    def install_plan(self, command: str, plan_directory: Path, approvers: list[str]) -> None:
        for name in approvers:
            download_path(self.recorder, f"{command}-{name}", plan_directory)
        self.run_rubicon(command, "apply", "--plan", str(plan_directory))

    def add_archiver(self, _: Step) -> None:
        self.run_rubicon("add-archiver", ".", "--name", self.name)
        upload_path(self.recorder, "topology", self.directory / "topology.json")

    def copy_topology(self, _: Step) -> None:
        download_path(self.recorder, "topology", self.directory)
        os.sync()

    def send_disks(self, _: Step) -> None:
        upload_path(self.recorder, f"disks-{self.name}", self.directory / "nodes")

    def propose_plan(self, step: Step) -> None:
        for name in step["sources"]:
            download_path(self.recorder, f"disks-{name}", self.directory / "copies" / name)
        options = (f"--disk={path}" for path in self.directory.glob("copies/*/nodes/*/data"))
        self.run_rubicon("recover", "propose", "--plan", "plan", *options)
        upload_path(self.recorder, "plan", self.plan_directory)

    def approve_plan(self, _: Step) -> None:
        download_path(self.recorder, "plan", self.directory)
        self.sign_plan("recover", self.plan_directory, "--no-archive")

    def apply_plan(self, step: Step) -> None:
        download_path(self.recorder, "plan", self.directory)
        self.install_plan("recover", self.plan_directory, step["sources"])


def apply_steps() -> None:
    parser = argparse.ArgumentParser(prog="rubicon_checks.host", description=__doc__)
    parser.add_argument("directory", type=Path, help="the run's directory")
    parser.add_argument("--name", required=True, help="the host's name in the schedule")
    parser.add_argument("--binary", type=os.path.abspath, required=True, help="of rubicon")
    parser.add_argument("--data-directory", type=Path, required=True, help="an absolute path")
    parser.add_argument("--log-directory", type=Path, required=True)
    parser.add_argument("--recorder", required=True, help="the recorder's address")
    parser.add_argument("--at-s", type=float, help="selects the steps; omit it for the first start")
    arguments = parser.parse_args()
    host = Host(arguments)
    if arguments.at_s is None:
        host.start({})
    for steps in json.loads((arguments.directory / "rounds.json").read_text()):
        for step in steps:
            if step["at_s"] == arguments.at_s:
                host.apply_step(step)


if __name__ == "__main__":
    apply_steps()
