"""A chain on the loopback interface, whose processes are children of this one."""

import json
import shutil
import signal
import subprocess
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from .payments import OPENING_BALANCE, Json, derive_funded_wallets

# Small enough that a few payments open ranges, fill the range table and congest an account.
LIMITS = "account_quota_work = 60\nmax_account_work = 400\nmax_open_ranges = 2\n"
BACKGROUND_ACCOUNT_COUNT = 2000


def write_inputs(directory: Path, seed: int, duration_s: int, rate: int) -> None:
    """Writes the inputs of `rubicon genesis`, and a background workload for `rubicon bench`."""
    directory.mkdir(parents=True, exist_ok=True)
    rows = (f"{wallet.address},{OPENING_BALANCE}\n" for wallet in derive_funded_wallets(seed))
    (directory / "balances.csv").write_text("".join(rows))
    (directory / "limits.toml").write_text(LIMITS)
    (directory / "background.toml").write_text(f"""\
name = "background"
seed = {seed}
shards = 8
accounts = {BACKGROUND_ACCOUNT_COUNT}
validators = 7

[[class]]
name = "retail"
sender = {{ dist = "zipf", exponent = 0.6, set = "payers" }}
receiver = {{ dist = "zipf", exponent = 0.8, set = "payees" }}
duplicates = 0.02
bad_signatures = 0.01
insufficient_funds = 0.01

[[phase]]
name = "steady"
duration_s = {duration_s}
rate = {rate}
weights = {{ retail = 1 }}
""")


class Node:
    def __init__(self, binary: Path, chain_directory: Path, entry: Json) -> None:
        self.name: str = entry["name"]
        self.role: str = entry["role"]["kind"]
        self.admin_address: str = entry["admin_address"]
        self.api_url: str = entry.get("api_url", "")
        self.directory = chain_directory / "nodes" / self.name
        self.data_directory = self.directory / "data"
        self.command = [str(binary), self.role, "--config", str(self.directory / "config.toml")]
        self.start_process()

    def start_process(self) -> None:
        with (self.directory / "log").open("ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def set_paused(self, is_paused: bool) -> None:
        self.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def call_admin(self, path: str, body: Json | None = None) -> bool:
        connection = HTTPConnection(self.admin_address, timeout=3)
        try:
            method, content = ("POST", json.dumps(body)) if body else ("GET", None)
            connection.request(method, path, content, {"content-type": "application/json"})
            return connection.getresponse().status < 300
        except (OSError, HTTPException):
            return False
        finally:
            connection.close()

    def copy_data(self, destination: Path) -> None:
        """Copies the data directory while the process is paused."""
        self.set_paused(True)
        subprocess.run(["cp", "-a", str(self.data_directory), str(destination)], check=False)
        self.set_paused(False)

    def erase_data(self) -> None:
        shutil.rmtree(self.data_directory)


def start_cluster(binary: Path, directory: Path, seed: int, first_port: int) -> list[Node]:
    """Starts 8 shards and 7 validators from the files of `write_inputs` in `directory`."""
    (directory / "hosts.toml").write_text(
        f'[[host]]\nname = "local"\naddress = "127.0.0.1"\ncores = 6\nfirst_port = {first_port}\n'
        "disk_budget_mib = 8\n"
    )
    arguments = (
        f"genesis --hosts hosts.toml --output chain --shards 8 --validators 7 --seed {seed} "
        f"--test-chain --accounts {BACKGROUND_ACCOUNT_COUNT} --balances balances.csv --fee 3 "
        "--limits limits.toml --enable-fault-hooks"
    )
    subprocess.run([binary, *arguments.split()], cwd=directory, check=True, capture_output=True)
    topology = json.loads((directory / "chain" / "topology.json").read_text())
    return [Node(binary, directory / "chain", entry) for entry in topology["nodes"]]
