"""Runs the simulated clients against the gateways, drains, and reads everything once more."""

import json
import random
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from http.client import HTTPException
from itertools import cycle, islice
from pathlib import Path
from types import MethodType

import grpc

from .client import RecordingClient, join_pages
from .delegated_traffic import DELEGATED_CLIENT_COUNTS, DelegatedShapes
from .extended_traffic import EXTENDED_CLIENT_COUNTS
from .feed import FeedSubscriber, RelayRunner
from .grpc_client import GrpcClient
from .hashes import read_opening_accounts
from .inputs import RunParameters
from .payments import OPENING_BALANCE, Json, derive_funded_wallets, get_shard
from .record import EventWriter, wait_until
from .revisions import Reviser
from .traffic import CLIENT_COUNTS, Shapes, SharedState

DRAIN_TIMEOUT_S = 90


class BlockFollower(threading.Thread):
    """Writes a shard's blocks to the record as they become final."""

    def __init__(self, shared: SharedState, shard: int) -> None:
        super().__init__(daemon=True)
        self.shared = shared
        self.client = client = shared.client
        self.shard = shard
        self.height = 0
        self.idle_block_count = 0
        self.accounts: set[str] = set()
        self.is_stopped = False
        self.file = (client.writer.directory / f"shard-{shard}.jsonl").open("wb", buffering=0)

    def run(self) -> None:
        while not self.is_stopped:
            connection = self.client.open_connection(5)
            try:
                path = f"/v1/shards/{self.shard}/blocks?from={self.height + 1}&follow=true"
                connection.request("GET", path)
                for line in connection.getresponse():
                    if self.is_stopped or not self.store_block(line):
                        break
            except (OSError, HTTPException, ValueError):
                pass
            connection.close()
            self.client.switch_gateway()

    def store_block(self, line: bytes) -> bool:
        block = json.loads(line)
        if "groups" not in block:
            self.client.writer.write_event("export_error", shard=self.shard, answer=block)
            return False
        self.file.write(line.rstrip() + b"\n")
        accounts = [slot["account"] for group in block["groups"] for slot in group["slots"]]
        self.accounts.update(accounts)
        self.idle_block_count = 0 if accounts else self.idle_block_count + 1
        self.shared.master_refs[self.shard] = block["header"]["master_ref"]
        self.shared.block_times_ms[self.shard].append(block["header"]["chain_time_ms"])
        self.height = block["height"]
        return True


class AccountSubscriber(threading.Thread):
    """Follows an account's events, and resumes from the last cursor after every failure."""

    def __init__(self, client: RecordingClient, address: str) -> None:
        super().__init__(daemon=True)
        self.client = client
        self.address = address
        self.pages: list[Json] = []
        self.is_stopped = False

    def run(self) -> None:
        while not self.is_stopped:
            connection = self.client.open_connection(25)
            cursor = self.pages[-1]["next_cursor"] if self.pages else ""
            try:
                connection.request("GET", f"/v1/accounts/{self.address}/events?cursor={cursor}")
                for line in connection.getresponse():
                    if line.startswith(b"data:") and "entries" in (page := json.loads(line[5:])):
                        self.pages.append(page)
            except (OSError, HTTPException, ValueError):
                pass
            connection.close()
            self.client.switch_gateway()

    def record_entries(self, height: int) -> None:
        """Records all pages as one statement, which must be complete up to `height`."""
        self.is_stopped = True
        answer = {**join_pages(list(self.pages)), "height": height}
        self.client.writer.write_event("subscription", address=self.address, answer=answer)


class Recorder:
    """Needs a new chain whose genesis funds `derive_funded_wallets(seed)`."""

    def __init__(
        self, urls: list[str], binary: Path, writer: EventWriter, seed: int, chain_directory: Path
    ) -> None:
        self.client = client = RecordingClient(urls, binary, writer)
        self.writer = writer
        self.chain_directory = chain_directory
        wait_until(lambda: client.send_request("/v1/status")[0] == 200, 60, f"connecting to {urls}")
        chain, genesis = (client.send_request(f"/v1/{name}")[1] for name in ("chain", "genesis"))
        client.genesis_file.write_text(json.dumps(genesis))
        self.wallets = derive_funded_wallets(seed)
        balances = {wallet.address: OPENING_BALANCE for wallet in self.wallets}
        opening_accounts = [
            read_opening_accounts(
                chain_directory / "genesis_state" / f"shard-{index}.snapshot",
                shard["account_count"],
            )
            for index, shard in enumerate(genesis["shards"])
        ]
        writer.write_event(
            "start",
            seed=seed,
            gateway_count=len(urls),
            chain=chain,
            genesis=genesis,
            balances=balances,
            opening_accounts=opening_accounts,
        )
        self.shared = SharedState(client, chain, genesis, seed, self.wallets)
        self.followers = [BlockFollower(self.shared, n) for n in range(chain["shard_count"])]
        self.subscribers = [AccountSubscriber(client, a) for a in self.shared.hot_accounts[:2]]
        self.feed, self.relay = FeedSubscriber(client), RelayRunner(client, chain["chain_id"], seed)
        for thread in [*self.followers, *self.subscribers, self.feed, self.relay]:
            thread.start()

    def connect_grpc(self, url: str) -> GrpcClient:
        """Retries, because the first round of faults may already have stopped the gateway."""
        clients = []

        def is_connected() -> bool:
            with suppress(grpc.RpcError):
                clients.append(GrpcClient(url, self.writer))
            return bool(clients)

        wait_until(is_connected, 60, f"loading the gRPC types from {url}")
        return clients[0]

    def run_traffic(self, parameters: RunParameters) -> None:
        start_s = time.monotonic()
        deadline = start_s + parameters.duration_s
        self.shared.result_timeout_ms += parameters.max_outage_s * 1000
        probes = {get_shard(w.address, len(self.followers)): w for w in self.wallets}
        others = (wallet for wallet in self.wallets if wallet not in probes.values())

        def run_client(shape: Callable[[], None]) -> None:
            try:
                while time.monotonic() < deadline:
                    shape()
            except Exception as error:
                self.writer.write_event("error", message=f"{shape.__name__}: {error!r}")

        self.writer.write_event(
            "traffic",
            duration_ms=parameters.duration_s * 1000,
            is_short=parameters.is_short,
            max_clock_lag_ms=parameters.max_clock_lag_s * 1000,
        )
        extended_counts = [*EXTENDED_CLIENT_COUNTS.items(), *DELEGATED_CLIENT_COUNTS.items()]
        client_count = sum([len(probes), *CLIENT_COUNTS.values(), *(n for _, n in extended_counts)])
        with ThreadPoolExecutor(client_count) as executor:
            for wallet in probes.values():
                executor.submit(run_client, Shapes(self.shared, wallet).run_probe)
            for shape, count in CLIENT_COUNTS.items():
                for wallet in islice(others, 1 if parameters.is_short else count):
                    executor.submit(run_client, MethodType(shape, Shapes(self.shared, wallet)))
            if not parameters.extended_traffic:
                return
            grpc_clients = [self.connect_grpc(url) for url in self.client.urls]
            client_cycle = cycle(grpc_clients)
            for extended_shape, count in extended_counts:
                for wallet in islice(others, 1 if parameters.is_short else count):
                    shapes = DelegatedShapes(self.shared, wallet, next(client_cycle))
                    executor.submit(run_client, MethodType(extended_shape, shapes))
            try:
                reviser = Reviser(self.shared, grpc_clients, self.chain_directory)
                reviser.run_revisions(start_s, parameters.revisions_at_s)
            except TimeoutError as error:
                self.writer.write_event("error", message=str(error))

    def finish_record(self) -> None:
        """Waits until the chain is idle, and reads every account and payment again."""
        self.relay.is_draining = True
        try:
            self.wait_until_idle()
            self.read_final_state()
            self.wait_until_idle()
            for subscriber in self.subscribers:
                shard = get_shard(subscriber.address, len(self.followers))
                subscriber.record_entries(self.followers[shard].height)
            self.wait_for_feeds()
            self.writer.write_event("end", status=self.client.send_request("/v1/status")[1])
        except TimeoutError as error:
            self.writer.write_event("error", message=str(error))
        self.feed.is_stopped = True
        for follower in self.followers:
            follower.is_stopped = True
        with ThreadPoolExecutor(4) as executor:
            for url in self.client.urls:
                list(executor.map(partial(self.export_again, url), self.followers))

    def wait_until_idle(self) -> None:
        """Waits until the followers have the current heights, and 4 empty blocks at their ends."""
        status: Json = {}

        def is_idle() -> bool:
            if "shards" not in status:
                status.update(self.client.send_request("/v1/status")[1])
                return False
            return all(
                follower.height > shard["height"] + 2 and follower.idle_block_count >= 4
                for follower, shard in zip(self.followers, status["shards"], strict=True)
            )

        wait_until(is_idle, DRAIN_TIMEOUT_S, "draining")

    def wait_for_feeds(self) -> None:
        """Waits until the feed has passed the recorded blocks, and the relay has its last entry."""
        end_ms = max(times[-1] for times in self.shared.block_times_ms)
        wait_until(lambda: self.feed.complete_before_ms > end_ms, DRAIN_TIMEOUT_S, "the feed")
        last_id = self.feed.last_entry_id
        wait_until(lambda: self.relay.last_entry_id == last_id, DRAIN_TIMEOUT_S, "the relay")

    def read_final_state(self) -> None:
        client = self.client
        accounts = sorted(set().union(*(follower.accounts for follower in self.followers)))
        payments = self.shared.payments
        sample = random.Random(self.shared.seed).sample(payments, min(len(payments), 100))

        def read_account(address: str) -> None:
            wait_until(lambda: "balance" in client.read_account(address, "balance"), 10, address)

        def read_history(payment: Json) -> None:
            client.read_trace(payment)
            client.read_proof(f"/v1/payments/{payment['id']}/receipt")

        def read_statement(address: str) -> None:
            wait_until(lambda: client.read_statement(address, True), 10, f"statement of {address}")

        with ThreadPoolExecutor(64) as executor:
            list(executor.map(read_account, accounts))
            self.writer.write_event("final_reads")
            list(executor.map(client.submit_payment, payments))
            list(executor.map(read_history, sample))
            senders = {payment["from"] for payment in sample[:30]}
            list(executor.map(read_statement, senders | set(self.shared.hot_accounts)))

    def export_again(self, url: str, follower: BlockFollower) -> None:
        """Records the hashes of the shard's blocks, as the gateway at `url` now exports them."""
        command = [str(self.client.binary), "export", "--api", url, "--headers-only"]
        command += ["--chain-id", self.shared.chain_id]
        command += ["--shard", str(follower.shard), "--from", "1", "--to", str(follower.height)]
        try:
            process = subprocess.run(command, capture_output=True, text=True, timeout=60)
        except subprocess.TimeoutExpired as error:
            self.writer.write_event("error", message=str(error))
            return
        blocks = [json.loads(line) for line in process.stdout.splitlines()]
        self.writer.write_event(
            "export",
            shard=follower.shard,
            height=int(command[-1]),
            blocks=[[block["hash"], block["master_height"]] for block in blocks],
            error=process.stderr,
        )
