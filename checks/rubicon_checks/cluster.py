"""A chain on the loopback interface, whose processes are children of this one."""

import json
import shutil
import signal
import subprocess
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException
from itertools import chain, cycle, pairwise
from pathlib import Path

from .payments import OPENING_BALANCE, Json, derive_funded_wallets

BACKGROUND_ACCOUNT_COUNT = 2000
# A burst takes the seconds from BURST_START_S to BURST_END_S of each whole BURST_PERIOD_S.
BURST_START_S, BURST_END_S, BURST_PERIOD_S = 40, 60, 120


@dataclass
class RunParameters:
    seed: int
    duration_s: int
    rate: int
    burst_rate: int
    execution_rounds: int

    def list_bursts(self) -> list[tuple[int, int]]:
        """Returns the start and end of each overload burst, in seconds of traffic."""
        count = self.duration_s // BURST_PERIOD_S if self.burst_rate else 0
        offsets = (index * BURST_PERIOD_S for index in range(count))
        return [(offset + BURST_START_S, offset + BURST_END_S) for offset in offsets]


def format_limits(parameters: RunParameters) -> str:
    """Returns limits at which a few payments open ranges, fill their table and cause congestion."""
    credit_work = 4 + parameters.execution_rounds
    limits = f"account_quota_work = {15 * credit_work}\nmax_account_work = {100 * credit_work}\n"
    if parameters.burst_rate:
        # 400 payments per shard and tick: about 5,300 per second in all.
        limits += f"max_external_work = {400 * (20 + parameters.execution_rounds)}\n"
    return limits + "max_open_ranges = 2\n"


def format_phases(parameters: RunParameters) -> str:
    boundaries_s = [0, *chain.from_iterable(parameters.list_bursts()), parameters.duration_s]
    loads = [
        f"rate = {parameters.rate}\nweights = {{ retail = 4, forwarded = 1 }}",
        f"rate = {parameters.burst_rate}\nweights = {{ retail = 1, forwarded = 1, bulk = 18 }}",
    ]
    return "".join(
        f'\n[[phase]]\nname = "from_{start_s}"\nduration_s = {end_s - start_s}\n{load}\n'
        for (start_s, end_s), load in zip(pairwise(boundaries_s), cycle(loads))
    )


def write_inputs(directory: Path, parameters: RunParameters) -> None:
    """Writes the inputs of `rubicon genesis`, and a background workload for `rubicon bench`."""
    directory.mkdir(parents=True, exist_ok=True)
    wallets = derive_funded_wallets(parameters.seed)
    rows = (f"{wallet.address},{OPENING_BALANCE}\n" for wallet in wallets)
    (directory / "balances.csv").write_text("".join(rows))
    (directory / "limits.toml").write_text(format_limits(parameters))
    (directory / "background.toml").write_text(f"""\
name = "background"
seed = {parameters.seed}
shards = 8
accounts = {BACKGROUND_ACCOUNT_COUNT}
validators = 7
execution_rounds = {parameters.execution_rounds}

[[forwarding]]
accounts = {{ dist = "hot", n = 2, set = "merchants", shard = 1 }}
target = {{ dist = "hot", n = 1, set = "treasury", shard = 2 }}
share_basis_points = 9000

[[class]]
name = "retail"
sender = {{ dist = "zipf", exponent = 0.6, set = "payers" }}
receiver = {{ dist = "zipf", exponent = 0.8, set = "payees" }}
duplicates = 0.02
bad_signatures = 0.01
insufficient_funds = 0.01

[[class]]
name = "forwarded"
sender = {{ dist = "uniform" }}
receiver = {{ dist = "hot", n = 2, set = "merchants", shard = 1 }}

[[class]]
name = "bulk"
sender = {{ dist = "uniform" }}
receiver = {{ dist = "uniform" }}
ttl_s = 6
{format_phases(parameters)}""")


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


def start_cluster(
    binary: Path, directory: Path, parameters: RunParameters, first_port: int
) -> list[Node]:
    """Starts 8 shards and 7 validators from the files of `write_inputs` in `directory`."""
    (directory / "hosts.toml").write_text(
        f'[[host]]\nname = "local"\naddress = "127.0.0.1"\ncores = 6\nfirst_port = {first_port}\n'
        "disk_budget_mib = 8\n"
    )
    arguments = (
        f"genesis --hosts hosts.toml --output chain --shards 8 --validators 7 "
        f"--seed {parameters.seed} --execution-rounds {parameters.execution_rounds} "
        f"--test-chain --accounts {BACKGROUND_ACCOUNT_COUNT} --balances balances.csv --fee 3 "
        "--limits limits.toml --enable-fault-hooks"
    )
    subprocess.run([binary, *arguments.split()], cwd=directory, check=True, capture_output=True)
    topology = json.loads((directory / "chain" / "topology.json").read_text())
    return [Node(binary, directory / "chain", entry) for entry in topology["nodes"]]
