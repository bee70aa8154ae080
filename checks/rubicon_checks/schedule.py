"""A run on several machines, as data: its parameters and its rounds of faults."""

import json
import tomllib
from dataclasses import asdict, dataclass, field, replace
from itertools import accumulate, chain
from pathlib import Path

from .host import VALIDATOR_HOSTS
from .inputs import RunParameters, create_chain

COLLATOR_HOSTS = ["collators-0", "collators-1"]
SERVER_HOSTS = [*VALIDATOR_HOSTS, *COLLATOR_HOSTS, "gateway"]
GATEWAY_HOSTS = ["gateway", COLLATOR_HOSTS[-1]]
PORTS_PER_HOST = 20
HOST_GROUPS = {
    "validators": VALIDATOR_HOSTS,
    "quorum": VALIDATOR_HOSTS[:5],
    "minority": VALIDATOR_HOSTS[5:],
    "collators": COLLATOR_HOSTS,
    "servers": SERVER_HOSTS,
    **{host: [host] for host in SERVER_HOSTS},
}
# By action: the kind of fault that it starts or ends on its hosts, and whether it starts it.
ACTIONS = {
    "power_loss": ("down", True),
    "start": ("down", False),
    "pause": ("paused", True),
    "pause_at_epoch": ("paused", True),
    "resume": ("paused", False),
    "partition": ("partitioned", True),
    "heal": ("partitioned", False),
    "degrade": ("degraded", True),
    "restore": ("degraded", False),
    "fill_disk": ("full", True),
    "free_disk": ("full", False),
    "disable_archive": ("archive_outage", True),
    "enable_archive": ("archive_outage", False),
}
# The actions that no later step has to undo.
INSTANT_ACTIONS = {
    "step_clock",
    "send_disks",
    "propose_plan",
    "approve_plan",
    "apply_plan",
    "confirm_start",
    "damage_archive",
    "verify_archive",
    "change_members",
}


@dataclass
class Step:
    at_s: float
    """From the start of the traffic."""
    action: str
    hosts: list[str] = field(default_factory=lambda: ["servers"])
    disk: str | None = None
    """For `start`: `backup`, `rollback`, `wipe` or `damage`."""
    offset_s: int = 0
    """For `step_clock`: what is added to the wall clock."""
    sources: list[str] = field(default_factory=list)
    """For `propose_plan`, the hosts whose disks are used; for `apply_*`, those that approved; for
    `change_members`, those whose members are replaced."""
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
        rounds.append(
            [
                replace(step, hosts=list_hosts(step.hosts), sources=list_hosts(step.sources))
                for step in steps
            ]
        )
    parameters = RunParameters(
        **content,
        max_clock_lag_s=compute_max_clock_lag_s(rounds),
        max_outage_s=min(60, max(int(steps[-1].at_s - steps[0].at_s) for steps in rounds)),
    )
    for steps in rounds:
        validate_round(steps, parameters.committee_size)
    return Schedule(parameters, rounds)


def compute_max_clock_lag_s(rounds: list[list[Step]]) -> int:
    return -min(
        min(accumulate(step.offset_s * (host in step.hosts) for step in chain(*rounds)))
        for host in GATEWAY_HOSTS
    )


def list_hosts(groups: list[str]) -> list[str]:
    return [host for group in groups for host in HOST_GROUPS[group]]


def validate_round(steps: list[Step], committee_size: int) -> None:
    """Requires that `steps` are in order, end their faults, and fit the fault model or recover."""
    context = f"the round at {steps[0].at_s} s"
    if steps != sorted(steps, key=lambda step: step.at_s):
        raise ValueError(f"{context} has steps out of order")
    active: set[tuple[str, str]] = set()
    for step in (step for step in steps if step.action not in INSTANT_ACTIONS):
        kind, is_start = ACTIONS[step.action]
        faults = {(kind, host) for host in step.hosts}
        if step.action == "start" and not faults <= active:
            raise ValueError(f"{context} starts a running host at {step.at_s} s")
        active = active | faults if is_start else active - faults
        if step.action == "power_loss":
            active -= {("paused", host) for host in step.hosts}
    if active:
        raise ValueError(f"{context} does not end the faults {sorted(active)}")
    lost = {host for step in steps if step.disk not in (None, "backup") for host in step.hosts}
    has_recovery = any(step.action == "apply_plan" for step in steps)
    if 3 * len(lost.intersection(VALIDATOR_HOSTS)) >= committee_size and not has_recovery:
        raise ValueError(f"{context} loses the disks of {sorted(lost)}, beyond the fault model")


def format_host_list(addresses: list[str], gateway_count: int, first_port: int | None) -> str:
    placements = [f'nodes = ["verifier-{i}-0"]\ndisk_budget_mib = 16' for i in range(7)]
    placements += ['roles = ["collator"]\ndisk_budget_mib = 32'] * len(COLLATOR_HOSTS)
    placements[-1] += f"\nnodes = {[f'gateway-{index}' for index in range(1, gateway_count)]}"
    placements += ['nodes = ["gateway-0", "indexer-0"]']
    for index in range(len(placements)):
        if first_port:
            placements[index] += f"\nfirst_port = {first_port + index * PORTS_PER_HOST}"
        else:
            placements[index] += '\nadmin_listen_ip = "0.0.0.0"'
    return "".join(
        f'[[host]]\nname = "{name}"\naddress = "{address}"\ncores = 2\n{placement}\n\n'
        for name, address, placement in zip(SERVER_HOSTS, addresses, placements, strict=True)
    )


def prepare_run(
    binary: Path,
    directory: Path,
    schedule_file: Path,
    addresses: list[str],
    first_port: int | None = None,
) -> None:
    """Writes the chain, a copy of the schedule, and its expanded rounds as `rounds.json`.

    With `first_port`, the hosts share one machine, and their processes have fault hooks.
    """
    schedule = load_schedule(schedule_file)
    host_list = format_host_list(addresses, schedule.parameters.gateway_count, first_port)
    options = ["--enable-fault-hooks"] if first_port else []
    create_chain(binary, directory, schedule.parameters, host_list, *options)
    (directory / "schedule.toml").write_text(schedule_file.read_text())
    (directory / "rounds.json").write_text(json.dumps(asdict(schedule)["rounds"], indent=1))
