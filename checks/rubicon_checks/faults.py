"""Injects rounds of overlapping random faults into a local cluster."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from .cluster import Node
from .damage import damage_archive, damage_files, damage_saved_states, set_archive_available
from .inputs import RunParameters
from .member_changes import MemberChanger
from .processes import wait_for_epoch
from .record import EventWriter, get_time_ms, wait_until
from .recovery import restore_and_recover
from .sites import SiteFaultInjector

PROCESS_FAULTS = ["kill", "kill_twice", "pause"]
DISK_FAULTS = ["wipe", "rollback", "damage"]
# With a large state. A long outage lets the peers prune the missed blocks.
STATE_FAULTS = ["kill_at_save", "long_outage"]
LONG_OUTAGE_S = 45
SAVE_TIMEOUT_S = 15
SLICE_FAULTS = ["delay", "drop"]
CLOCK_STEPS_MS = [-86_400_000, -30_000, 3000, 8000, 1_800_000, 86_400_000]
QUIET_PERIOD_S = 9
READY_TIMEOUT_S = 40
ARCHIVE_FLUSH_INTERVAL_S = 5


class FaultInjector:
    def __init__(self, nodes: list[Node], writer: EventWriter, parameters: RunParameters) -> None:
        self.nodes = nodes
        self.writer = writer
        self.parameters = parameters
        self.random = random.Random(parameters.seed)
        self.chain_directory = nodes[0].directory.parent.parent
        self.changer = MemberChanger(nodes, parameters.committee_size, self.random)

    @property
    def replicas(self) -> list[Node]:
        return [node for node in self.nodes if node.is_replica]

    def run_rounds(self) -> None:
        """Runs random rounds, and one quorum restore after a third of the traffic."""
        start_s, duration_s = time.monotonic(), self.parameters.duration_s
        quiet_period_s = 2 if self.parameters.is_short else QUIET_PERIOD_S
        has_recovered = False
        stepped: list[Node] = []
        offset_ms = 0
        while not has_recovered or time.monotonic() + 2 * QUIET_PERIOD_S < start_s + duration_s:
            for node in self.nodes:
                node.back_up_data()
            if not has_recovered and time.monotonic() > start_s + duration_s / 3:
                start_ms = get_time_ms()
                self.run_recovery(stepped, offset_ms)
                self.writer.write_event("fault", action="quorum_restore", start_ms=start_ms)
                has_recovered = True
            else:
                count = self.random.choice([0, 3, len(self.replicas)])
                stepped = self.random.sample(self.replicas, count)
                offset_ms = self.random.choice(CLOCK_STEPS_MS)
                self.step_clocks(stepped, offset_ms)
                if self.parameters.member_changes:
                    self.run_round_with_change()
                elif self.parameters.sites:
                    SiteFaultInjector(self.nodes, self.writer, self.random).run_round()
                else:
                    self.run_round(self.draw_round())
            time.sleep(quiet_period_s)
            self.wait_until_ready()

    def run_round_with_change(self) -> None:
        """Overlaps a round with a change of members, and kills replicas as they enter its epoch."""
        changer, old_replicas = self.changer, self.replicas
        changer.prepare_change()
        self.nodes += changer.joining
        plan = self.draw_round()
        # These may have no admin port at the time of the fault, and a joining one has no backup.
        for node in changer.joining + changer.leaving:
            if plan.get(node) in DISK_FAULTS:
                plan[node] = "wipe" if node in changer.joining else plan[node]
            elif node in plan:
                plan[node] = self.random.choice(PROCESS_FAULTS)
        count = self.random.choice([0, 2, len(old_replicas) // 2, len(old_replicas)])
        for node in self.random.sample(old_replicas, count):
            plan.setdefault(node, "kill_at_epoch")
        with ThreadPoolExecutor(1) as executor:
            submission = executor.submit(changer.submit_change, self.random.uniform(0, 2))
            self.run_round(plan)
            submission.result()
        for node in changer.wait_for_exits():
            self.writer.write_event("error", message=f"{node.name} is replaced, but still runs")
            node.kill_process()
        for node in changer.leaving:
            self.nodes.remove(node)

    def run_round(self, plan: dict[Node, str]) -> None:
        seeds = [self.random.random() for _ in plan]
        with ThreadPoolExecutor(len(plan)) as executor:
            list(executor.map(self.inject_fault, plan, plan.values(), seeds))

    def step_clocks(self, stepped: list[Node], offset_ms: int) -> None:
        """Offsets the wall clocks of `stepped`, and corrects the others. That excuses no delay."""
        for node in self.replicas:
            (node.directory / "clock_offset_ms").write_text(str(offset_ms * (node in stepped)))
        self.writer.write_event("clock_step", nodes=[n.name for n in stepped], offset_ms=offset_ms)

    def run_recovery(self, stepped: list[Node], offset_ms: int) -> None:
        """Restores a quorum and recovers, with as many wrong wall clocks as a recovery allows."""
        validators = [node for node in self.replicas if node.role == "verifier"]
        max_faulty_count = (len(validators) - 1) // 3

        def correct_excess_clocks(nodes: list[Node]) -> None:
            if corrected := [node for node in nodes if node in stepped][max_faulty_count:]:
                stepped[:] = [node for node in stepped if node not in corrected]
                self.step_clocks(stepped, offset_ms)

        ahead = [node for node in validators if node in stepped and offset_ms > 0]
        if len(ahead) >= len(validators) - max_faulty_count:
            # Chain time would resume at this quorum's wall clocks, as documented, and stay ahead.
            correct_excess_clocks(ahead)
        wiped = restore_and_recover(self.chain_directory, self.replicas, self.random)
        # clocks-4: a validator uses its wall clock if that is ahead, or if it has lost its data.
        correct_excess_clocks(ahead if offset_ms > 0 else wiped)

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
        """Returns one action per chosen node. Under a third of any committee lose their disks."""
        count = min(self.random.choice([3, 5, 5, 8, 11, len(self.nodes)]), len(self.nodes))
        remaining_disk_losses = (self.parameters.committee_size - 1) // 3
        plan = {}
        # The few gateways, indexers and archivers would otherwise fail too rarely.
        services = [node for node in self.nodes if node not in self.replicas]
        for node in dict.fromkeys(
            [*self.random.sample(self.nodes, count), self.random.choice(services)]
        ):
            # Only replicas have the hook for a partition.
            actions = PROCESS_FAULTS + ["partition"] * (node in self.replicas)
            if node.role == "collator":
                actions += DISK_FAULTS * 2 + SLICE_FAULTS
            elif node.role == "archiver":
                # With a large state, the replicas prune at once what the only archive has.
                can_refill = not self.parameters.large_state
                actions += ["archive_outage", *["archive_damage"] * can_refill] * 3
            elif node.role == "indexer" or (node.role == "verifier" and remaining_disk_losses):
                actions += DISK_FAULTS * 2
            if self.parameters.large_state and node.is_replica:
                actions += STATE_FAULTS + ["damage"] * 3 * ("damage" in actions)
            plan[node] = self.random.choice(actions)
            remaining_disk_losses -= node.role == "verifier" and plan[node] in DISK_FAULTS
        return plan

    def inject_fault(self, node: Node, action: str, seed: float) -> None:
        generator = random.Random(seed)
        if action == "kill_at_save":
            deadline = time.monotonic() + SAVE_TIMEOUT_S
            while not any(node.data_directory.glob("*.partial")) and time.monotonic() < deadline:
                time.sleep(0.001)
        elif action != "kill_at_epoch":
            time.sleep(generator.uniform(0, 4))
        elif not wait_for_epoch([node.directory / "log"]):
            self.writer.write_event("error", message=f"{node.name} entered no epoch")
        start_ms, duration_s = get_time_ms(), generator.choice([0.1, 0.7, 1.5, 3, 6])
        if action == "long_outage":
            duration_s = LONG_OUTAGE_S
        if action == "pause":
            node.set_paused(True)
            time.sleep(duration_s)
            node.set_paused(False)
        elif action == "archive_outage":
            set_archive_available(self.chain_directory, False)
            time.sleep(ARCHIVE_FLUSH_INTERVAL_S + duration_s)
            set_archive_available(self.chain_directory, True)
        elif action == "partition" or action in SLICE_FAULTS:
            self.apply_hook(node, action, duration_s)
        else:
            node.kill_process()
            if action == "wipe":
                node.erase_data()
            if action == "rollback":
                node.restore_data()
            if action == "damage" and self.parameters.large_state and node.is_replica:
                damage_saved_states(node.data_directory, generator)
            elif action == "damage":
                damage_files(node.data_directory, generator)
            if action == "archive_damage":
                damage_archive(self.chain_directory, generator)
            time.sleep(duration_s)
            node.start_process()
            if action == "kill_twice" or (action in DISK_FAULTS and generator.random() < 0.4):
                time.sleep(generator.uniform(0.02, 1.5))
                node.kill_process()
                node.start_process()
        self.writer.write_event("fault", node=node.name, action=action, start_ms=start_ms)

    def apply_hook(self, node: Node, action: str, duration_s: float) -> None:
        shards = list(range(sum(node.role == "collator" for node in self.nodes)))
        slices = {"action": action, "shards": shards, "from_shards": shards[::2]}
        node.set_hooks({"partitioned": True} if action == "partition" else {"slices": [slices]})
        time.sleep(duration_s)
        node.set_hooks({})
