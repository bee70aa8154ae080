"""A chain on the loopback interface, whose processes are children of this one."""

import shutil
import signal
import subprocess
import threading
from contextlib import suppress
from pathlib import Path

from .admin import call_admin
from .damage import set_archive_available
from .inputs import RunParameters, create_chain, read_topology
from .payments import Json
from .record import wait_until

# Between the sites of `workloads/continent.toml`.
SITE_ROUND_TRIPS_MS = {
    "virginia": [2, 12, 25, 60, 65],
    "ohio": [12, 2, 20, 50, 50],
    "iowa": [25, 20, 2, 40, 45],
    "california": [60, 50, 40, 2, 22],
    "oregon": [65, 50, 45, 22, 2],
}
PORTS_PER_SITE = 100


class Node:
    def __init__(self, binary: Path, chain_directory: Path, entry: Json) -> None:
        self.name: str = entry["name"]
        self.role: str = entry["role"]["kind"]
        self.is_replica = self.role in ("collator", "verifier")
        self.site: str = entry.get("site", "")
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
        if self.site and self.is_replica:
            threading.Thread(target=self.delay_links, daemon=True).start()

    def delay_links(self) -> None:
        """Gives up if the process is killed again before its admin port opens."""
        with suppress(TimeoutError):
            self.set_hooks({})

    def set_hooks(self, faults: Json) -> None:
        """Replaces the fault hooks' settings, apart from the delays between sites."""
        round_trips_ms = zip(
            SITE_ROUND_TRIPS_MS, SITE_ROUND_TRIPS_MS.get(self.site, []), strict=False
        )
        body = {"site_delays_us": {site: 500 * ms for site, ms in round_trips_ms}, **faults}
        wait_until(lambda: self.call_admin("/faults", body), 10, f"{faults} of {self.name}")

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
    settings = f"cores = {2 if parameters.is_short or parameters.sites else 6}\n"
    settings += f"disk_budget_mib = {2 if parameters.large_state else 8}\n"
    host_list = "".join(
        f'[[host]]\nname = "{name}"\naddress = "127.0.0.1"\n{settings}'
        f"first_port = {first_port + PORTS_PER_SITE * index}\n"
        + f'site = "{name}"\n'
        * parameters.sites
        for index, name in enumerate(SITE_ROUND_TRIPS_MS if parameters.sites else ["local"])
    )
    create_chain(binary, directory, parameters, host_list, "--enable-fault-hooks")
    set_archive_available(directory / "chain", True)
    return [Node(binary, directory / "chain", entry) for entry in read_topology(directory)]
