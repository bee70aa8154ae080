"""Runs a local chain in several sites, and fails one whole site at a time."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from .cluster import Node
from .record import EventWriter, get_time_ms

SITE_FAULTS = ["partition", "pause", "kill", "wipe"]
SITE_FAULT_DURATIONS_S = [4, 12, 25, 45]


class SiteFaultInjector:
    """A quorum and a collator of each shard remain, so a site's fault excuses no delay."""

    def __init__(self, nodes: list[Node], writer: EventWriter, generator: random.Random) -> None:
        self.nodes = nodes
        self.writer = writer
        self.random = generator

    def run_round(self) -> None:
        """Fails one site. Unless it was wiped, another may fail at the moment of its return."""
        sites = sorted({node.site for node in self.nodes})
        for site in self.random.sample(sites, self.random.choice([1, 2])):
            action = self.random.choice(SITE_FAULTS)
            with self.fail_site(site, action):
                time.sleep(self.random.choice(SITE_FAULT_DURATIONS_S))
            if action == "wipe":
                return

    @contextmanager
    def fail_site(self, site: str, action: str) -> Iterator[None]:
        # The gRPC clients stay with one gateway, and the others would only wait for a timeout.
        nodes = [node for node in self.nodes if node.site == site and node.role != "gateway"]

        def set_failed(node: Node, is_failed: bool) -> None:
            if action == "partition" and node.is_replica:
                node.set_hooks({"partitioned": is_failed})
            elif action in ("partition", "pause"):
                node.set_paused(is_failed)
            elif not is_failed:
                node.start_process()
            else:
                node.kill_process()
                if action == "wipe" and node.role != "archiver":
                    node.erase_data()

        def apply_change(is_failed: bool) -> None:
            fields = {"site": site, "action": action, "is_failed": is_failed}
            start_ms = get_time_ms()
            with ThreadPoolExecutor(len(nodes)) as executor:
                list(executor.map(set_failed, nodes, [is_failed] * len(nodes)))
            self.writer.write_event("fault", start_ms=start_ms, **fields)

        apply_change(True)
        yield
        apply_change(False)
