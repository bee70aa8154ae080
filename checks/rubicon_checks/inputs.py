"""A run's parameters, and the chain and the background workload that they determine."""

import json
import subprocess
from dataclasses import dataclass, field
from itertools import chain, pairwise
from pathlib import Path

from .payments import (
    FEE_ACCOUNT_INDEX,
    ISSUER_INDEX,
    OPENING_BALANCE,
    Json,
    derive_controller,
    derive_funded_wallets,
)

# A burst takes the seconds from BURST_START_S to BURST_END_S of each whole BURST_PERIOD_S.
BURST_START_S, BURST_END_S, BURST_PERIOD_S = 40, 60, 120
# In extended traffic, the hot account moves to the next of these after each period.
HOT_ACCOUNT_COUNT, HOT_ACCOUNT_PERIOD_S = 5, 10


@dataclass
class RunParameters:
    seed: int
    duration_s: int
    rate: int
    burst_rate: int
    execution_rounds: int
    cpu_limited: bool = False
    """Keeps the default `max_external_work`, so that a burst meets the CPU limit instead."""
    extended_traffic: bool = False
    """Adds the shapes of `extended_traffic.py`, and `format_extended_classes`."""
    committee_size: int = 7
    gateway_count: int = 1
    revisions_at_s: list[float] = field(default_factory=list)
    """When the recorder changes the fee and `max_open_ranges`. Needs `extended_traffic`."""
    member_changes: bool = False
    """For `local`: each round of faults overlaps a change of members."""
    floods: bool = False
    """Runs `floods.py` throughout the traffic. That excuses no delay."""
    sites: bool = False
    """For `local`: the chain has five sites, and each round of faults fails whole ones."""
    large_state: bool = False
    """For `local`: shards so large that they have several chunks, and use change files."""
    has_controller: bool = True
    """False for a release before 0.7.0."""
    max_clock_lag_s: int = 0
    """How far the wall clock of a gateway's host is ever set back."""
    max_outage_s: int = 0
    """The longest round of a schedule, up to 60 s. It extends the deadline of a result."""
    is_short: bool = False
    """A small chain, one client per shape, and no check of any delay."""

    @property
    def shard_count(self) -> int:
        return 2 if self.is_short or self.large_state else 8

    @property
    def account_count(self) -> int:
        """The accounts of the background load."""
        return 200_000 if self.large_state else 2000

    @property
    def validator_count(self) -> int:
        return 4 if self.is_short else 7

    def list_bursts(self) -> list[tuple[int, int]]:
        """Returns the start and end of each overload burst, in seconds of traffic."""
        count = self.duration_s // BURST_PERIOD_S if self.burst_rate else 0
        offsets = (index * BURST_PERIOD_S for index in range(count))
        return [(offset + BURST_START_S, offset + BURST_END_S) for offset in offsets]


def format_limits(parameters: RunParameters) -> str:
    """Returns limits at which a few payments open ranges, fill their table and cause congestion."""
    credit_work = 4 + parameters.execution_rounds
    limits = f"account_quota_work = {15 * credit_work}\nmax_account_work = {100 * credit_work}\n"
    if parameters.burst_rate and not parameters.cpu_limited:
        # 400 payments per shard and tick: about 5,300 per second in all.
        limits += f"max_external_work = {400 * (20 + parameters.execution_rounds)}\n"
    return limits + "max_open_ranges = 2\n"


def format_phases(parameters: RunParameters) -> str:
    bursts = parameters.list_bursts()
    boundaries_s = {0, *chain.from_iterable(bursts), parameters.duration_s}
    if parameters.extended_traffic:
        boundaries_s.update(range(0, parameters.duration_s, HOT_ACCOUNT_PERIOD_S))
    phases = ""
    for index, (start_s, end_s) in enumerate(pairwise(sorted(boundaries_s))):
        rate, weights = parameters.rate, "retail = 4, forwarded = 1"
        if any(first_s <= start_s < last_s for first_s, last_s in bursts):
            rate, weights = parameters.burst_rate, "retail = 1, forwarded = 1, bulk = 18"
        if parameters.extended_traffic:
            weights += f", payout = 0.02, moving_{index % HOT_ACCOUNT_COUNT} = 2"
        phases += f'\n[[phase]]\nname = "from_{start_s}"\nduration_s = {end_s - start_s}\n'
        phases += f"rate = {rate}\nweights = {{ {weights} }}\n"
    return phases


def format_extended_classes(shard_count: int) -> str:
    """Returns payouts to many recipients, and one class per position of a moving hot account."""
    receivers = {
        "payout": '{ dist = "zipf", exponent = 0.5, set = "staff" }\nrecipients = [2, 255]'
    }
    for index in range(HOT_ACCOUNT_COUNT):
        name, shard = f"moving_{index}", (3 + index) % shard_count
        receivers[name] = f'{{ dist = "hot", n = 1, set = "{name}", shard = {shard} }}'
    return "".join(
        f'\n[[class]]\nname = "{name}"\nsender = {{ dist = "uniform" }}\nreceiver = {receiver}\n'
        for name, receiver in receivers.items()
    )


def write_inputs(directory: Path, parameters: RunParameters) -> None:
    """Writes the inputs of `rubicon genesis`, and a background workload for `rubicon bench`."""
    directory.mkdir(parents=True, exist_ok=True)
    wallets = derive_funded_wallets(parameters.seed)
    rows = (f"{wallet.address},{OPENING_BALANCE}\n" for wallet in wallets)
    (directory / "balances.csv").write_text("".join(rows))
    (directory / "limits.toml").write_text(format_limits(parameters))
    shard_count = parameters.shard_count
    extended_classes = format_extended_classes(shard_count) if parameters.extended_traffic else ""
    (directory / "background.toml").write_text(f"""\
name = "background"
seed = {parameters.seed}
shards = {shard_count}
accounts = {parameters.account_count}
validators = {parameters.validator_count}
execution_rounds = {parameters.execution_rounds}

[[forwarding]]
accounts = {{ dist = "hot", n = 2, set = "merchants", shard = 1 }}
target = {{ dist = "hot", n = 1, set = "treasury", shard = {2 % shard_count} }}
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
{extended_classes}{format_phases(parameters)}""")


def create_chain(
    binary: Path, directory: Path, parameters: RunParameters, host_list: str, *options: str
) -> None:
    """Writes the inputs to `directory`, and the chain for `host_list` to `directory/chain`."""
    write_inputs(directory, parameters)
    (directory / "hosts.toml").write_text(host_list)
    arguments = (
        f"genesis --hosts hosts.toml --output chain --shards {parameters.shard_count} "
        f"--validators {parameters.validator_count} --committee-size {parameters.committee_size} "
        f"--gateways {parameters.gateway_count} "
        f"--seed {parameters.seed} --execution-rounds {parameters.execution_rounds} "
        f"--test-chain --accounts {parameters.account_count} --balances balances.csv "
        "--fee 3 --limits limits.toml"
    )
    command = [str(binary), *arguments.split(), *options]
    wallets = derive_funded_wallets(parameters.seed)
    command += ["--issuer", wallets[ISSUER_INDEX].address]
    if parameters.has_controller:
        command += ["--controller", derive_controller(parameters.seed).address]
    command += ["--fee-account", wallets[FEE_ACCOUNT_INDEX].address]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)


def read_topology(directory: Path) -> list[Json]:
    """Returns the processes of the chain in `directory/chain`."""
    entries: list[Json] = json.loads((directory / "chain" / "topology.json").read_text())["nodes"]
    return entries
