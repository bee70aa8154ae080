"""Upgrades a chain of an earlier release under traffic, and kills the upgrade again and again.

The replay knows only today's blocks. So this check compares answers before and after the upgrade
with each other, with the balances and with the feed. See docs/operations/upgrade.md.
"""

import random
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from .client import RecordingClient
from .cluster import Node, start_cluster
from .feed import FEED_FIELDS, FeedSubscriber
from .inputs import RunParameters, read_topology
from .payments import OPENING_BALANCE, Json, Wallet, derive_funded_wallets
from .record import FINAL_STATUSES, EventWriter, Report, get_time_ms, read_lines, wait_until
from .traffic import LONG_LIFETIME_MS, transfer_to

SENDER_COUNT, RECIPIENT_COUNT = 24, 6
KILLED_SYSTEM_CALLS = ["fsync", "fdatasync", "/^rename", "/^unlink", "/^mkdir", "/write"]
MAX_KILL_COUNT = 25
RESULT_FIELDS = ("status", "height", "master_height", "fee", "bounced_transfers")
TIMEOUT_S = 90


class UpgradeCheck:
    def __init__(
        self, binaries: tuple[Path, Path], directory: Path, parameters: RunParameters, port: int
    ) -> None:
        self.old_binary, self.binary = binaries
        self.directory = directory
        self.random = random.Random(parameters.seed)
        self.report = Report()
        old_parameters = replace(parameters, has_controller=False)
        self.nodes = start_cluster(self.old_binary, directory, old_parameters, port)
        urls = [e["api_url"] for e in read_topology(directory) if e["role"]["kind"] == "gateway"]
        self.client = RecordingClient(urls, self.binary, EventWriter(directory / "record"))
        wallets = derive_funded_wallets(parameters.seed)[: SENDER_COUNT + RECIPIENT_COUNT]
        self.senders, self.recipients = wallets[:SENDER_COUNT], wallets[SENDER_COUNT:]
        self.results: list[tuple[Json, Json]] = []
        self.stop = threading.Event()

    def run_check(self) -> Report:
        try:
            self.wait_until_ready()
            self.chain_id = self.client.send_request("/v1/chain")[1]["chain_id"]
            self.send_payment(self.recipients[0], {"close": True})
            with ThreadPoolExecutor(SENDER_COUNT) as executor:
                tasks = [executor.submit(self.run_sender, wallet) for wallet in self.senders]
                try:
                    self.upgrade_chain()
                finally:
                    self.stop.set()
                for task in tasks:
                    task.result()
            self.check_results()
        finally:
            self.kill_nodes()
        return self.report

    def wait_until_ready(self) -> None:
        wait_until(lambda: all(n.call_admin("/ready") for n in self.nodes), TIMEOUT_S, "readiness")

    def kill_nodes(self) -> None:
        for node in self.random.sample(self.nodes, len(self.nodes)):
            node.kill_process()
            time.sleep(self.random.choice([0, 0, 0, 0.3]))

    def start_nodes(self, binary: Path, nodes: list[Node]) -> None:
        for node in nodes:
            node.binary = binary
            node.start_process()

    def run_traffic_and_kill(self) -> None:
        self.wait_until_ready()
        time.sleep(self.random.uniform(3, 15))
        self.kill_nodes()

    def run_upgrade(self, *arguments: str, prefix: tuple[str, ...] = ()) -> int:
        command = [*prefix, str(self.binary), "upgrade", *arguments]
        with (self.directory / "upgrade.log").open("a") as log:
            print(*command, file=log, flush=True)
            return subprocess.call(command, cwd=self.directory / "chain", stdout=log, stderr=log)

    def upgrade_chain(self) -> None:
        self.run_traffic_and_kill()
        if self.random.random() < 0.5:
            self.abandon_upgrade()
        for kill_count in range(MAX_KILL_COUNT):
            call = self.random.choice(KILLED_SYSTEM_CALLS)
            injection = f"--inject={call}:signal=KILL:when={self.random.randint(1, 2 + kill_count)}"
            prefix = "strace", "-f", "-o", "/dev/null", f"--trace={call}", injection
            if (code := self.run_upgrade(prefix=prefix)) >= 0:
                break
            self.report.statistics["kills"] += 1
            if self.random.random() < 0.2:
                # A service manager may start either release before the upgrade is complete.
                self.start_nodes(self.random.choice([self.old_binary, self.binary]), self.nodes)
                time.sleep(self.random.uniform(0, 4))
                self.kill_nodes()
                self.report.statistics["early_starts"] += 1
        else:
            code = self.run_upgrade()
        # A kill can follow the last step.
        is_complete = "nothing to upgrade" in (self.directory / "upgrade.log").read_text()
        self.report.require(code == 0 or is_complete, "run_error", "see upgrade.log")
        self.start_nodes(self.binary, self.nodes)
        self.wait_until_ready()
        time.sleep(5)

    def abandon_upgrade(self) -> None:
        """Requires the earlier release to run again, and the abandoned plan to stay void."""
        for step in ("propose", "approve", "abandon"):
            self.report.require(self.run_upgrade(step, "--plan=plan") == 0, "run_error", step)
        self.start_nodes(self.old_binary, self.nodes)
        self.run_traffic_and_kill()
        for step in ("approve", "commit", "apply"):
            self.report.require(self.run_upgrade(step, "--plan=plan") > 0, "abandoned_plan", step)
        self.report.statistics["abandoned_plans"] += 1

    def run_sender(self, wallet: Wallet) -> None:
        """Its transfers exceed the recipients' quotas, so ranges are open at the upgrade."""
        generator = random.Random(wallet.address)
        while not self.stop.is_set():
            recipients = generator.choices(self.recipients, k=generator.choice([1, 1, 5, 60]))
            max_amount = generator.choice([1000] * 9 + [2**56])
            transfers = ((r.address, generator.randint(1, max_amount)) for r in recipients)
            self.send_payment(wallet, transfer_to(*transfers))

    def send_payment(self, wallet: Wallet, action: Json) -> None:
        fields = {"chain_id": self.chain_id, "from": wallet.address, "allow_gaps": False, **action}
        fields |= {"sequence": wallet.next_sequence, "reference": f"{wallet.next_sequence}"}
        payment = wallet.sign_payment({**fields, "expires_at_ms": get_time_ms() + LONG_LIFETIME_MS})
        wallet.next_sequence += 1
        self.results.append((payment, self.fetch_result(payment)))

    def fetch_result(self, payment: Json) -> Json:
        """Resends `payment`. Gives up `TIMEOUT_S` after the traffic has stopped."""
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            answer = self.client.submit_payment(payment)
            if answer.get("status") in set(FINAL_STATUSES) - {"debited"}:
                return answer
            if not self.stop.is_set():
                deadline = time.monotonic() + TIMEOUT_S
            elif time.monotonic() > deadline:
                raise TimeoutError(f"payment {payment['id']} has no result: {answer}")
            time.sleep(0.3)

    def check_results(self) -> None:
        with ThreadPoolExecutor(16) as executor:
            answers = list(executor.map(self.fetch_result, (p for p, _ in self.results)))
        balances = {wallet.address: OPENING_BALANCE for wallet in self.senders + self.recipients}
        # By account, payment id, kind and reference: the number of entries.
        expected_entries: Counter[tuple[str, ...]] = Counter()
        for (payment, first), last in zip(self.results, answers, strict=True):
            is_stable = all(first.get(name) == last.get(name) for name in RESULT_FIELDS)
            self.report.require(is_stable, "answer_changed", first, "then", last)
            self.report.statistics[f"answer_{first['status']}"] += 1
            sender, payment_id, reference = payment["from"], payment["id"], payment["reference"]
            balances[sender] -= int(first["fee"])
            expected_entries[sender, payment_id, "debit", reference] += 1
            for index, transfer in enumerate(payment.get("transfers", []) * first["is_debited"]):
                expected_entries[transfer["to"], payment_id, "credit", reference] += 1
                if index in first.get("bounced_transfers", []):
                    expected_entries[sender, payment_id, "bounce", reference] += 1
                else:
                    balances[sender] -= int(transfer["amount"])
                    balances[transfer["to"]] += int(transfer["amount"])
        entries = self.read_feed()
        difference = (entries - expected_entries) + (expected_entries - entries)
        self.report.require(not difference, "feed", len(difference), "differ:", difference)
        self.report.statistics["feed_entries"] = entries.total()
        for address, balance in balances.items():
            answer = wait_until(partial(self.read_balance, address), TIMEOUT_S, address)
            self.report.require(answer == str(balance), "balance", address, answer, balance)
            self.report.require(self.client.read_statement(address), "statement", address)
        for event in read_lines(self.client.writer.directory / "events.jsonl"):
            if event["kind"] == "statement":
                answer, address = event["answer"], event["address"]
                count = sum(n for key, n in expected_entries.items() if key[0] == address)
                actual = len(answer["entries"]), answer["gaps"], answer["closing_balance"]
                expected: object = count, [], str(balances[address])
                self.report.require(actual == expected, "statement", address, actual, expected)

    def read_balance(self, address: str) -> str | None:
        return self.client.read_account(address).get("balance")

    def read_feed(self) -> Counter[tuple[str, ...]]:
        """Counts the entries from the genesis on, until the last bounce must have arrived."""
        feed, end_ms = FeedSubscriber(self.client), get_time_ms() + 10_000
        feed.start()
        wait_until(lambda: feed.complete_before_ms > end_ms, TIMEOUT_S, "the feed")
        feed.is_stopped = True
        feed.join()
        indexes = [FEED_FIELDS.index(n) for n in ("account", "payment_id", "kind", "reference")]
        events = read_lines(self.client.writer.directory / "events.jsonl")
        entries = (entry for e in events if e["kind"] == "feed" for entry in e["entries"])
        return Counter(tuple(entry[index] for index in indexes) for entry in entries)
