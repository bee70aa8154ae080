"""A chain on the loopback interface, whose processes are children of this one."""

import shutil
import signal
import subprocess
from pathlib import Path

from .admin import call_admin
from .damage import set_archive_available
from .inputs import RunParameters, create_chain, read_topology
from .payments import Json


class Node:
    def __init__(self, binary: Path, chain_directory: Path, entry: Json) -> None:
        self.name: str = entry["name"]
        self.role: str = entry["role"]["kind"]
        self.admin_address: str = entry["admin_address"]
        self.directory = chain_directory / "nodes" / self.name
        self.data_directory = self.directory / "data"
        self.backup_directory = self.directory / "backup"
        self.binary = binary
        self.start_process()

    def start_process(self) -> None:
        command = [str(self.binary), self.role, "--config", str(self.directory / "config.toml")]
        with (self.directory / "log").open("ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def set_paused(self, is_paused: bool) -> None:
        self.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def call_admin(self, path: str, body: Json | None = None) -> bool:
        return call_admin(self.admin_address, path, body) is not None

    def back_up_data(self) -> None:
        """Copies the data directory while the process is paused, unless an older copy exists."""
        if self.data_directory.exists() and not self.backup_directory.exists():
            self.set_paused(True)
            subprocess.run(["cp", "-a", self.data_directory, self.backup_directory], check=False)
            self.set_paused(False)

    def erase_data(self) -> None:
        if self.data_directory.exists():
            shutil.rmtree(self.data_directory)

    def restore_data(self) -> None:
        self.erase_data()
        self.backup_directory.rename(self.data_directory)


def start_cluster(
    binary: Path, directory: Path, parameters: RunParameters, first_port: int
) -> list[Node]:
    """Creates a chain in `directory`, and starts its processes."""
    host_list = (
        f'[[host]]\nname = "local"\naddress = "127.0.0.1"\nfirst_port = {first_port}\n'
        f"cores = {2 if parameters.is_short else 6}\ndisk_budget_mib = 8\n"
    )
    create_chain(binary, directory, parameters, host_list, "--enable-fault-hooks")
    set_archive_available(directory / "chain", True)
    return [Node(binary, directory / "chain", entry) for entry in read_topology(directory)]
