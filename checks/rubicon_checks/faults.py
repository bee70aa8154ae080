"""Injects rounds of overlapping random faults into a local cluster, within the fault model."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from .cluster import Node
from .damage import damage_files
from .record import EventWriter, get_time_ms
from .recorder import wait_until

PROCESS_FAULTS = ["kill", "kill_twice", "pause"]
DISK_FAULTS = ["wipe", "rollback", "damage"]
SLICE_FAULTS = ["delay", "drop"]
QUIET_PERIOD_S = 9
READY_TIMEOUT_S = 40


class FaultInjector:
    def __init__(self, nodes: list[Node], writer: EventWriter, seed: int) -> None:
        self.nodes = nodes
        self.writer = writer
        self.random = random.Random(seed)
        self.verifiers = [node for node in nodes if node.role == "verifier"]

    def run_rounds(self, duration_s: float) -> None:
        deadline = time.monotonic() + duration_s
        while time.monotonic() + 2 * QUIET_PERIOD_S < deadline:
            plan = self.draw_round()
            with ThreadPoolExecutor(len(plan)) as executor:
                futures = [
                    executor.submit(self.inject_fault, node, action, self.random.random())
                    for node, action in plan.items()
                ]
            for future in futures:
                future.result()
            time.sleep(QUIET_PERIOD_S)
            self.wait_until_ready()

    def wait_until_ready(self) -> None:
        for node in self.nodes:
            if (code := node.process.poll()) is not None:
                self.writer.write_event("error", message=f"{node.name} exited with code {code}")
                node.start_process()
        wait_until(
            lambda: all(node.call_admin("/ready") for node in self.nodes),
            READY_TIMEOUT_S,
            "waiting for every process to be ready",
        )

    def draw_round(self) -> dict[Node, str]:
        """Returns one action per chosen node. Under a third of the validators lose their disks."""
        count = self.random.choice([3, 5, 5, 8, 11, len(self.nodes)])
        remaining_disk_losses = (len(self.verifiers) - 1) // 3
        plan = {}
        # There is one gateway and one indexer, which would otherwise fail too rarely.
        services = [node for node in self.nodes if node.role in ("gateway", "indexer")]
        for node in dict.fromkeys(
            [*self.random.sample(self.nodes, count), self.random.choice(services)]
        ):
            # Gateways and indexers have no peer network to partition.
            actions = PROCESS_FAULTS + ["partition"] * (node.role in ("collator", "verifier"))
            if node.role == "collator":
                actions += DISK_FAULTS * 2 + SLICE_FAULTS
            elif node.role == "indexer" or (node.role == "verifier" and remaining_disk_losses):
                actions += DISK_FAULTS * 2
            plan[node] = self.random.choice(actions)
            remaining_disk_losses -= node.role == "verifier" and plan[node] in DISK_FAULTS
        return plan

    def inject_fault(self, node: Node, action: str, seed: float) -> None:
        generator = random.Random(seed)
        backup = node.directory / "backup"
        if node.role != "gateway" and not backup.exists():
            node.copy_data(backup)
        time.sleep(generator.uniform(0, 4))
        start_ms, duration_s = get_time_ms(), generator.choice([0.1, 0.7, 1.5, 3, 6])
        if action == "pause":
            node.set_paused(True)
            time.sleep(duration_s)
            node.set_paused(False)
        elif action == "partition" or action in SLICE_FAULTS:
            self.apply_hook(node, action, duration_s)
        else:
            node.kill_process()
            if action in ("wipe", "rollback"):
                node.erase_data()
            if action == "rollback":
                backup.rename(node.data_directory)
            if action == "damage":
                damage_files(node.data_directory, generator)
            time.sleep(duration_s)
            node.start_process()
            if action == "kill_twice" or (action in DISK_FAULTS and generator.random() < 0.4):
                time.sleep(generator.uniform(0.02, 1.5))
                node.kill_process()
                node.start_process()
            if action == "damage" and node.role == "indexer":
                self.rebuild_if_exited(node)
        self.writer.write_event("fault", node=node.name, action=action, start_ms=start_ms)

    def rebuild_if_exited(self, indexer: Node) -> None:
        """Does what docs/indexer.md asks of the operator of an indexer that refuses its data."""
        time.sleep(3)
        if indexer.process.poll() is not None:
            self.writer.write_event("indexer_rebuilt")
            indexer.erase_data()
            indexer.start_process()

    def apply_hook(self, node: Node, action: str, duration_s: float) -> None:
        shards = list(range(sum(node.role == "collator" for node in self.nodes)))
        healthy = {"partitioned": False, "slices": {"action": "none"}}
        slices = {"action": action, "shards": shards, "from_shards": shards[::2]}
        change = {"partitioned": True} if action == "partition" else {"slices": slices}
        description = f"{action} hook of {node.name}"
        wait_until(lambda: node.call_admin("/faults", {**healthy, **change}), 10, description)
        time.sleep(duration_s)
        wait_until(lambda: node.call_admin("/faults", healthy), 10, description)
