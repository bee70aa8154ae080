"""A run on several machines, as data: its parameters and its rounds of faults."""

import json
import tomllib
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from .inputs import RunParameters, create_chain

VALIDATOR_HOSTS = [f"validator-{index}" for index in range(7)]
COLLATOR_HOSTS = ["collators-0", "collators-1"]
SERVER_HOSTS = [*VALIDATOR_HOSTS, *COLLATOR_HOSTS, "gateway"]
HOST_GROUPS = {
    "validators": VALIDATOR_HOSTS,
    "collators": COLLATOR_HOSTS,
    "servers": SERVER_HOSTS,
    **{host: [host] for host in SERVER_HOSTS},
}
# By action: the kind of fault that it starts or ends on its hosts, and whether it starts it.
ACTIONS = {
    "power_loss": ("down", True),
    "start": ("down", False),
    "pause": ("paused", True),
    "resume": ("paused", False),
    "partition": ("partitioned", True),
    "heal": ("partitioned", False),
    "degrade": ("degraded", True),
    "restore": ("degraded", False),
}
MAX_LOST_VALIDATOR_DISKS = (len(VALIDATOR_HOSTS) - 1) // 3


@dataclass
class Step:
    at_s: float
    """From the start of the traffic."""
    action: str
    hosts: list[str] = field(default_factory=lambda: ["servers"])
    disk: str | None = None
    """For `start`: the `--disk` of `host.py`."""
    one_way: bool = False
    """For `partition`, which cuts `hosts` off from the other servers: they can still send."""
    delay_ms: int = 0
    loss_percent: int = 0
    disk_iops: int = 0
    """For `degrade`: the delay and loss of what `hosts` send, and a limit on their disks."""


@dataclass
class Schedule:
    parameters: RunParameters
    rounds: list[list[Step]]


def load_schedule(path: Path) -> Schedule:
    """Reads the TOML file at `path`, with each group of hosts replaced by its members."""
    content = tomllib.loads(path.read_text())
    rounds = []
    for table in content.pop("round"):
        steps = [Step(**step) for step in table["steps"]]
        steps = [replace(s, hosts=[h for g in s.hosts for h in HOST_GROUPS[g]]) for s in steps]
        validate_round(steps)
        rounds.append(steps)
    return Schedule(RunParameters(**content), rounds)


def validate_round(steps: list[Step]) -> None:
    """Requires that `steps` are in order, end each of their faults, and fit the fault model."""
    context = f"the round at {steps[0].at_s} s"
    if steps != sorted(steps, key=lambda step: step.at_s):
        raise ValueError(f"{context} has steps out of order")
    active: set[tuple[str, str]] = set()
    for step in steps:
        kind, is_start = ACTIONS[step.action]
        faults = {(kind, host) for host in step.hosts}
        if step.action == "start" and not faults <= active:
            raise ValueError(f"{context} starts a running host at {step.at_s} s")
        active = active | faults if is_start else active - faults
    if active:
        raise ValueError(f"{context} does not end the faults {sorted(active)}")
    lost = {host for step in steps if step.disk not in (None, "backup") for host in step.hosts}
    if any(step.disk and "gateway" in step.hosts for step in steps):
        raise ValueError(f"{context} changes the gateway's disk; the indexer must keep it")
    if len(lost.intersection(VALIDATOR_HOSTS)) > MAX_LOST_VALIDATOR_DISKS:
        raise ValueError(f"{context} loses the disks of {sorted(lost)}, beyond the fault model")


def format_host_list(addresses: list[str]) -> str:
    placements = [f'nodes = ["verifier-{i}-0"]\ndisk_budget_mib = 16' for i in range(7)]
    placements += ['roles = ["collator"]\ndisk_budget_mib = 32'] * len(COLLATOR_HOSTS)
    placements += ['nodes = ["gateway-0", "indexer-0"]']
    return "".join(
        f'[[host]]\nname = "{name}"\naddress = "{address}"\ncores = 2\n'
        f'admin_listen_ip = "0.0.0.0"\n{placement}\n\n'
        for name, address, placement in zip(SERVER_HOSTS, addresses, placements, strict=True)
    )


def prepare_run(binary: Path, directory: Path, schedule_file: Path, addresses: list[str]) -> None:
    """Writes the chain, a copy of the schedule, and its expanded rounds as `rounds.json`."""
    schedule = load_schedule(schedule_file)
    create_chain(binary, directory, schedule.parameters, format_host_list(addresses))
    (directory / "schedule.toml").write_text(schedule_file.read_text())
    (directory / "rounds.json").write_text(json.dumps(asdict(schedule)["rounds"], indent=1))
