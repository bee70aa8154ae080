"""Runs one machine's part of a prepared chain, after an optional change to its disk.

It imports no dependency, so that a restart keeps to its scheduled time.
"""

import argparse
import os
import random
import shutil
import tomllib
from pathlib import Path

from .damage import damage_files

DISK_CHANGES = ["backup", "rollback", "wipe", "damage"]


def install_chain(source: Path, destination: Path, names: list[str], log_directory: Path) -> None:
    """Copies the chain, and links the logs of the processes `names` into `log_directory`."""
    shutil.copytree(source, destination)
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


def run_host() -> None:
    parser = argparse.ArgumentParser(prog="rubicon_checks.host", description=__doc__)
    parser.add_argument("directory", type=Path, help="the run's directory")
    parser.add_argument("--name", required=True, help="the host's name in the schedule")
    parser.add_argument("--binary", required=True, help="of rubicon")
    parser.add_argument("--data-directory", type=Path, required=True, help="made at first start")
    parser.add_argument("--log-directory", type=Path, required=True)
    parser.add_argument("--disk", choices=DISK_CHANGES)
    arguments = parser.parse_args()
    source, destination = arguments.directory / "chain", arguments.data_directory
    names = tomllib.loads((source / "hosts" / f"{arguments.name}.toml").read_text())["nodes"]
    if not destination.exists():
        install_chain(source, destination, names, arguments.log_directory)
    if arguments.disk:
        for name in names:
            change_disk(destination / "nodes" / name, arguments.disk)
    with (arguments.log_directory / f"host-{arguments.name}.log").open("a") as log:
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)
    os.execv(arguments.binary, [arguments.binary, "host", destination, "--name", arguments.name])


if __name__ == "__main__":
    run_host()
