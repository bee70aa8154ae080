"""Applies steps of a schedule to one machine's part of a prepared chain.

It imports no dependency, so that a restart keeps to its scheduled time.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any

from .damage import damage_archive, damage_files, set_archive_available
from .exchange import download_path, send_request, upload_path
from .joining import create_members
from .processes import PROCESS_IDS_FILE, STEP_FAILURE_PREFIX

Step = dict[str, Any]
VALIDATOR_HOSTS = [f"validator-{index}" for index in range(7)]
PROPOSER_HOST = "gateway"
# The distance between the ports of a machine's members and those of their successors.
PORTS_PER_GENERATION = 200


def install_chain(source: Path, destination: Path, names: list[str], log_directory: Path) -> None:
    """Copies the chain with only the processes `names`, and links their logs to `log_directory`."""
    hosts = [path.stem for path in source.glob("hosts/*.toml")]
    others = [path.name for path in source.glob("nodes/*") if path.name not in names]
    shutil.copytree(source, destination, ignore=shutil.ignore_patterns(*hosts, *others))
    set_archive_available(destination, True)
    log_directory.mkdir(parents=True, exist_ok=True)
    link_logs(destination, log_directory)
    os.sync()


def link_logs(deployment_directory: Path, log_directory: Path) -> None:
    for directory in deployment_directory.glob("nodes/*"):
        (directory / "log").symlink_to(log_directory.resolve() / f"{directory.name}.log")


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
        self.filler_file = self.directory / "filler"
        source = arguments.directory / "chain"
        self.names = tomllib.loads((source / "hosts" / f"{self.name}.toml").read_text())["nodes"]
        self.topology = json.loads((source / "topology.json").read_text())["nodes"]
        self.processes: list[subprocess.Popen[bytes]] = []
        if not self.directory.exists():
            install_chain(source, self.directory, self.names, arguments.log_directory)

    def list_generations(self) -> list[tuple[str, Path]]:
        """Returns the name and directory of the first members, and of each of their successors."""
        successors = sorted(self.directory.glob("successors/*"))
        return [(self.name, self.directory), *((path.name, path) for path in successors)]

    def get_member_directory(self) -> Path:
        return self.list_generations()[-1][1]

    def list_data_directories(self) -> list[Path]:
        return sorted(self.get_member_directory().glob("nodes/*/data"))

    def write_log(self, text: str) -> None:
        with (self.arguments.log_directory / "operator.log").open("a") as log:
            print(text.rstrip(), file=log)

    def run_rubicon(self, *arguments: str) -> str:
        command, directory = [self.arguments.binary, *arguments], self.get_member_directory()
        process = subprocess.run(command, cwd=directory, capture_output=True, text=True)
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
        (self.arguments.log_directory / PROCESS_IDS_FILE).unlink(missing_ok=True)
        # Members that have left are started too, as their service manager would do.
        for name, directory in self.list_generations():
            self.start_generation(name, directory)

    def start_generation(self, name: str, directory: Path) -> None:
        command = [self.arguments.binary, "host", directory, "--name", name]
        self.processes.append(self.start_command(command, f"host-{name}.log"))
        with (self.arguments.log_directory / PROCESS_IDS_FILE).open("a") as file:
            print(self.processes[-1].pid, file=file)

    def start_command(self, command: list[Any], log_name: str) -> subprocess.Popen[bytes]:
        with (self.arguments.log_directory / log_name).open("a") as log:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def pause_at_epoch(self, _: Step) -> None:
        command = [sys.executable, "-m", "rubicon_checks.processes", self.arguments.log_directory]
        self.processes.append(self.start_command(command, "operator.log"))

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
        self.run_rubicon("confirm-start", ".", "--name", self.list_generations()[-1][0])

    def send_disks(self, _: Step) -> None:
        upload_path(self.recorder, f"disks-{self.name}", self.get_member_directory() / "nodes")

    def propose_plan(self, step: Step) -> None:
        for name in step["sources"]:
            download_path(self.recorder, f"disks-{name}", self.directory / "copies" / name)
        options = (f"--disk={path}" for path in self.directory.glob("copies/*/nodes/*/data"))
        self.run_rubicon("recover", "propose", "--plan", "plan", *options)
        upload_path(self.recorder, "plan", self.plan_directory)

    def approve_plan(self, _: Step) -> None:
        download_path(self.recorder, "plan", self.directory)
        self.run_rubicon("recover", "approve", "--plan", str(self.plan_directory), "--no-archive")
        upload_path(self.recorder, f"recover-{self.name}", self.plan_directory / "approvals")

    def apply_plan(self, step: Step) -> None:
        download_path(self.recorder, "plan", self.directory)
        for name in step["sources"]:
            download_path(self.recorder, f"recover-{name}", self.plan_directory)
        self.run_rubicon("recover", "apply", "--plan", str(self.plan_directory))

    def change_members(self, step: Step) -> None:
        """This host's part in replacing the members of `sources`, or else in a redraw.

        Each operator holds one key. The hosts run concurrently, and wait for each other's uploads.
        """
        directory = self.directory / f"change-{step['at_s']}"
        directory.mkdir()
        change_file = directory / "change.json"
        api = next(f"--api={e['api_url']}" for e in self.topology if e["name"] == "gateway-0")
        client_flags = [api, f"--state-dir={directory}/state"]

        def upload_file(kind: str, content: bytes) -> None:
            send_request(self.recorder, f"{kind}-{self.name}-{step['at_s']}", content)

        def download_file(kind: str, host: str) -> Path:
            path = directory / f"{kind}-{host}-{step['at_s']}"
            path.write_bytes(send_request(self.recorder, path.name, None))
            return path

        if self.name in step["sources"]:
            upload_file("host", self.start_successor().read_bytes())
        key = next((f"--key={path}" for path in self.list_signing_keys(step)), "")
        if key and not step["sources"]:
            epoch_id = json.loads(self.run_rubicon("status", "--json", *client_flags))["epoch_id"]
            share = self.run_rubicon("reconfigure", "seed", key, f"--epoch-id={epoch_id}")
            upload_file("seed", share.encode())
        if self.name == PROPOSER_HOST:
            flags = [f"--add={download_file('host', host)}" for host in step["sources"]]
            flags += [self.format_removal(host) for host in step["sources"]]
            if not flags:
                flags = [f"--seed-share={download_file('seed', host)}" for host in VALIDATOR_HOSTS]
                flags.append("--redraw-committees")
            flags += [*client_flags, f"--output={change_file}"]
            self.run_rubicon("reconfigure", "propose", *flags)
            upload_file("change", change_file.read_bytes())
        if key:
            copy = download_file("change", PROPOSER_HOST)
            self.run_rubicon("reconfigure", "sign", str(copy), key)
            upload_file("change", copy.read_bytes())
        if self.name == PROPOSER_HOST:
            signers = (host for host in step["hosts"] if host in VALIDATOR_HOSTS)
            copies = [str(download_file("change", host)) for host in signers]
            approved_file = directory / "approved.json"
            self.run_rubicon("reconfigure", "combine", *copies, f"--output={approved_file}")
            self.submit_change(approved_file, client_flags)

    def list_signing_keys(self, step: Step) -> list[Path]:
        """Returns the key of this machine's validator in the ending epoch, if it has one."""
        _, directory = self.list_generations()[-2 if self.name in step["sources"] else -1]
        return list(directory.glob("nodes/*verifier*/key"))

    def list_first_members(self, host: str) -> list[dict[str, Any]]:
        """Returns the topology's entries of `host`. Successors keep their roles and indexes."""
        host_file = self.arguments.directory / "chain" / "hosts" / f"{host}.toml"
        names = tomllib.loads(host_file.read_text())["nodes"]
        replicas = (e for e in self.topology if e["role"]["kind"] in ("collator", "verifier"))
        return [entry for entry in replicas if entry["name"] in names]

    def format_removal(self, host: str) -> str:
        roles = [entry["role"] for entry in self.list_first_members(host)]
        if host in VALIDATOR_HOSTS:
            return f"--remove-validator={roles[0]['validator']}"
        return "--remove-collator=" + ",".join(str(role["index"]) for role in roles)

    def start_successor(self) -> Path:
        """Starts members with new keys and ports. Returns the file with their public keys."""
        generation, predecessor = len(self.list_generations()), self.get_member_directory()
        name = f"{self.name}-{generation}"
        directory = self.directory / "successors" / name
        directory.mkdir(parents=True)
        for file_name in ("genesis.json", "topology.json"):
            shutil.copy(self.directory / file_name, directory)
        # What `rubicon join` writes must survive a power loss by itself.
        os.sync()
        members = self.list_first_members(self.name)
        host, port = members[0]["peer_address"].rsplit(":", 1)
        address = f"{host}:{int(port) + PORTS_PER_GENERATION * generation}"
        roles = [entry["role"]["kind"] for entry in members]
        processes = create_members(self.arguments.binary, directory, name, address, roles)
        link_logs(directory, self.arguments.log_directory)
        self.start_generation(name, directory)
        leaving = [path.name for path in predecessor.glob(f"nodes/*{roles[0]}*")]
        notice = json.dumps({"joining": processes, "leaving": leaving})
        send_request(self.recorder, f"members-{name}", notice.encode())
        return directory / "hosts" / f"{name}.json"

    def submit_change(self, approved_file: Path, flags: list[str]) -> None:
        """Returns once the change is pending, so that later steps can disturb its activation."""
        command = [self.arguments.binary, "reconfigure", "submit", approved_file, *flags]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process:
            for line in process.stdout or []:
                self.write_log(line)
                if "includes revision" in line:
                    return process.kill()
        raise subprocess.CalledProcessError(process.returncode, command)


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
