"""Records and checks the feed and the relay's webhooks. See docs/integration/feed.md."""

import base64
import json
import random
import subprocess
import threading
from contextlib import suppress
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import zip_longest
from typing import Any

from .client import RecordingClient
from .ledger import ENTRY_FIELDS, Ledger
from .payments import Json
from .record import Record, Report

FEED_FIELDS = (*ENTRY_FIELDS, "fee", "change", "chain_time_ms", "reference", "reference_hex")
MASTER_HEIGHT_INDEX = FEED_FIELDS.index("master_height")
WEBHOOK_FAILURE_SHARE = 0.02
RELAY_LIFETIME_RANGE_S = (2, 20)


def compact_entries(entries: list[Json]) -> list[list[object]]:
    """Returns the values of `FEED_FIELDS` and the id of each entry."""
    return [[*map(entry.get, FEED_FIELDS), entry["id"]] for entry in entries]


class FeedSubscriber(threading.Thread):
    """Follows the feed, and resumes on another gateway after every failure."""

    def __init__(self, client: RecordingClient) -> None:
        super().__init__(daemon=True)
        self.client = client
        self.complete_before_ms = 0
        self.last_entry_id = ""
        self.is_stopped = False

    def run(self) -> None:
        request: Json = {"all_accounts": True}
        while not self.is_stopped:
            connection = self.client.open_connection(10)
            with suppress(OSError, HTTPException, ValueError):
                connection.request("POST", "/v1/feed", json.dumps(request))
                for line in connection.getresponse():
                    if self.is_stopped or "entries" not in (page := json.loads(line)):
                        break
                    self.client.writer.write_event(
                        "feed",
                        entries=compact_entries(page["entries"]),
                        retracted_height=page.get("retract_above_master_height"),
                        complete_before_ms=page["complete_before_ms"],
                    )
                    request["cursor"] = page["next_cursor"]
                    if page["entries"]:
                        self.last_entry_id = page["entries"][-1]["id"]
                    self.complete_before_ms = page["complete_before_ms"]
            connection.close()
            self.client.switch_gateway()


class RelayRunner(threading.Thread):
    """Runs `rubicon relay` with a webhook that sometimes fails, and kills it at random times."""

    def __init__(self, client: RecordingClient, chain_id: str, seed: int) -> None:
        super().__init__(daemon=True)
        self.client = client
        self.chain_id = chain_id
        self.random = random.Random(seed)
        self.directory = client.writer.directory.parent / "relay"
        self.last_entry_id = ""
        # Ends the kills, so that the relay can catch up.
        self.is_draining = False
        self.stop = threading.Event()

    def start_receiver(self) -> int:
        """Returns its port. A failing request is recorded first, as if its response was lost."""
        runner = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                with suppress(OSError, ValueError):
                    body = self.rfile.read(int(self.headers["content-length"]))
                    runner.record_message(json.loads(body)["data"])
                    is_failing = runner.random.random() < WEBHOOK_FAILURE_SHARE
                    self.send_response(500 if is_failing else 204)
                    self.end_headers()

            def log_message(self, *_: Any) -> None:
                """Writes nothing to standard error."""

        server = HTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return server.server_port

    def record_message(self, data: Json) -> None:
        entries, height = compact_entries(data.get("entries", [])), data.get("above_master_height")
        self.client.writer.write_event("relay", entries=entries, retracted_height=height)
        self.last_entry_id = str(entries[-1][-1]) if entries else ""

    def run(self) -> None:
        self.directory.mkdir()
        (self.directory / "secret").write_text(f"whsec_{base64.b64encode(bytes(32)).decode()}")
        (self.directory / "relay.toml").write_text(
            '[[receivers]]\nname = "all"\nall_accounts = true\nsince = "1970-01-01"\n'
            f'webhook = {{ url = "http://127.0.0.1:{self.start_receiver()}", '
            'secret_file = "secret", max_body_bytes = 500000 }\n'
        )
        while not self.stop.is_set():
            command = [str(self.client.binary), "relay", "--config", "relay.toml"]
            command += ["--api", self.client.get_url(), "--chain-id", self.chain_id]
            with (self.directory / "log").open("ab") as log:
                process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
            self.stop.wait(self.random.uniform(*RELAY_LIFETIME_RANGE_S))
            while self.is_draining and process.poll() is None and not self.stop.wait(0.2):
                pass
            process.kill()
            process.wait()
            self.client.switch_gateway()

    def stop_relay(self) -> None:
        self.stop.set()
        self.join()


def list_expected_entries(ledger: Ledger) -> list[list[object]]:
    """Returns the values of `FEED_FIELDS` of every replayed entry, in the feed's order."""
    return [
        [
            *entry.get_fields(),
            str(entry.fee),
            str(entry.change),
            entry.block["header"]["chain_time_ms"],
            *ledger.references[entry.payment_id],
        ]
        for entry in ledger.entries
    ]


def check_feeds(record: Record, ledger: Ledger, report: Report) -> None:
    """Requires every entry once and in order. Only the relay may repeat one, with the same id."""
    expected = list_expected_entries(ledger)
    # By index: the lowest chain time from that entry on.
    min_times_ms = [2**64]
    for entry in reversed(ledger.entries):
        min_times_ms.append(min(min_times_ms[-1], entry.block["header"]["chain_time_ms"]))
    min_times_ms.reverse()
    ids_by_kind = {}
    for kind in ("feed", "relay"):
        received: dict[str, list[Any]] = {}
        for event in record.events[kind]:
            if (height := event["retracted_height"]) is not None:
                received = {i: e for i, e in received.items() if e[MASTER_HEIGHT_INDEX] <= height}
                report.statistics[f"{kind}_retractions"] += 1
            for *fields, entry_id in event["entries"]:
                if entry_id in received:
                    is_permitted = kind == "relay" and received[entry_id] == fields
                    report.require(is_permitted, kind, "repeated:", entry_id, fields)
                    report.statistics[f"{kind}_repeats"] += 1
                received[entry_id] = fields
            unsent_ms = min_times_ms[min(len(received), len(expected))]
            complete_ms = event.get("complete_before_ms", 0)
            report.require(complete_ms <= unsent_ms, kind, complete_ms, "passed", unsent_ms)
        pairs = zip_longest(received.values(), expected)
        difference = next((pair for pair in pairs if pair[0] != pair[1]), None)
        report.require(not difference, kind, "received and expected:", difference)
        report.statistics[f"{kind}_entries"] = len(received)
        ids_by_kind[kind] = list(received)
    report.require(ids_by_kind["feed"] == ids_by_kind["relay"], "relay", "its entry ids differ")
    feed_ids = set(ids_by_kind["feed"])
    for event in record.events["statement"]:
        missing = [e["id"] for e in event["answer"]["entries"] if e["id"] not in feed_ids]
        report.require(not missing, "feed", "lacks the ids of a statement:", missing)
