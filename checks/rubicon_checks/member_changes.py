"""Random changes of a local chain's validators, collators and committees."""

import json
import random
import subprocess
import time
from contextlib import suppress
from itertools import cycle
from pathlib import Path

from .admin import call_admin
from .cluster import Node
from .exchange import store_upload
from .inputs import read_topology
from .joining import create_members
from .payments import Json
from .record import wait_until

CHANGE_TIMEOUT_S = 60
# From the first process's admin port: where the joined hosts' ports begin, and each one's share.
PORT_OFFSET, PORTS_PER_HOST = 80, 16


def read_status(url: str) -> Json:
    """Returns no fields if the request failed."""
    return dict(json.loads(call_admin(url.removeprefix("http://"), "/v1/status") or b"{}"))


class MemberChanger:
    """The order of calls is `prepare_change`, `submit_change`, `wait_for_exits`."""

    def __init__(self, nodes: list[Node], committee_size: int, generator: random.Random) -> None:
        self.random = generator
        self.binary, self.first_admin_address = nodes[0].binary, nodes[0].admin_address
        self.directory: Path = nodes[0].directory.parent.parent
        # Both by index in the next configuration.
        self.validators = [node for node in nodes if node.role == "verifier"]
        self.collators = [node for node in nodes if node.role == "collator"]
        self.committee_size = committee_size
        self.has_full_committees = committee_size == len(self.validators)
        topology = read_topology(self.directory.parent)
        self.urls = cycle(e["api_url"] for e in topology if e["role"]["kind"] == "gateway")
        self.change_count = 0
        self.joining: list[Node] = []
        self.leaving: list[Node] = []

    def run_reconfigure(self, *arguments: str, check: bool = True) -> None:
        with (self.directory.parent / "member_changes.log").open("ab") as log:
            command = [str(self.binary), "reconfigure", *arguments]
            subprocess.run(command, cwd=self.directory, stdout=log, stderr=log, check=check)

    def prepare_change(self) -> None:
        """Starts the new members' processes, and has a bare quorum approve the change."""
        self.change_count += 1
        self.change_file = self.directory / f"change-{self.change_count}.json"
        signers = self.random.sample(self.validators, 2 * len(self.validators) // 3 + 1)
        self.joining, self.leaving = [], []
        flags = [*self.draw_change(), "--output", str(self.change_file)]
        self.run_reconfigure("propose", "--api", next(self.urls), *flags)
        for node in signers:
            self.run_reconfigure("sign", str(self.change_file), f"--key={node.directory}/key")

    def draw_change(self) -> list[str]:
        """Returns the flags of `rubicon reconfigure`."""
        validator = self.random.randrange(len(self.validators))
        collators = self.random.sample(range(len(self.collators)), self.random.randint(1, 2))
        if self.random.random() < 0.7:
            removed = [([validator], []), ([], collators), ([validator], collators)]
            validators, collators = self.random.choice(removed)
            return self.exchange_members(validators, sorted(collators), len(validators))
        if not self.has_full_committees:
            return ["--redraw-committees", *map(self.write_seed_share, self.validators)]
        if len(self.validators) > self.committee_size:
            return self.exchange_members([validator], [], 0)
        return self.exchange_members([], [], 1)

    def write_seed_share(self, node: Node) -> str:
        """Returns the flag that passes the share."""
        epoch_id, path = read_status(next(self.urls))["epoch_id"], node.directory / "share.json"
        command = [str(self.binary), "reconfigure", "seed", "--key=key", f"--epoch-id={epoch_id}"]
        path.write_bytes(subprocess.check_output(command, cwd=node.directory))
        return f"--seed-share={path}"

    def exchange_members(
        self, validators: list[int], collators: list[int], new_validator_count: int
    ) -> list[str]:
        """Removes the indexes `validators`, adds validators, and replaces `collators`."""
        name, flags, processes = f"joined-{self.change_count}", [], []
        if roles := ["verifier"] * new_validator_count + ["collator"] * len(collators):
            host, port = self.first_admin_address.split(":")
            address = f"{host}:{int(port) + PORT_OFFSET + PORTS_PER_HOST * self.change_count}"
            processes = create_members(self.binary, self.directory, name, address, roles)
            for entry, role in zip(processes, roles, strict=True):
                node = Node(self.binary, self.directory, {**entry, "role": {"kind": role}})
                self.joining.append(node)
            flags.append(f"--add=hosts/{name}.json")
        for kind, role, members, indexes in [
            ("validator", "verifier", self.validators, validators),
            ("collator", "collator", self.collators, collators),
        ]:
            successors = [node for node in self.joining if node.role == role]
            for index in indexes:
                self.leaving.append(members[index])
                members[index : index + 1], successors = successors[:1], successors[1:]
            members += successors
            flags += [f"--remove-{kind}={','.join(map(str, indexes))}"] * bool(indexes)
        notice = {"joining": processes, "leaving": [node.name for node in self.leaving]}
        store_upload(self.directory.parent, f"members-{name}", json.dumps(notice).encode())
        return flags

    def submit_change(self, delay_s: float) -> None:
        """Returns once the epoch has started. Faults can make a submission fail."""
        epoch = json.loads(self.change_file.read_text())["change"]["next"]["epoch"]

        def has_started() -> bool:
            url = next(self.urls)
            status = read_status(url)
            if status and status["epoch"] < epoch and not status["has_pending_epoch"]:
                flags = ["--api", url, "--sync-timeout-s", "1"]
                self.run_reconfigure("submit", str(self.change_file), *flags, check=False)
            return bool(status.get("epoch") == epoch)

        time.sleep(delay_s)
        wait_until(has_started, CHANGE_TIMEOUT_S, f"starting epoch {epoch}")

    def wait_for_exits(self) -> list[Node]:
        """Returns the replaced processes that still run after `CHANGE_TIMEOUT_S`."""

        def list_running() -> list[Node]:
            return [node for node in self.leaving if node.process.poll() is None]

        with suppress(TimeoutError):
            wait_until(lambda: not list_running(), CHANGE_TIMEOUT_S, "waiting for exits")
        return list_running()
