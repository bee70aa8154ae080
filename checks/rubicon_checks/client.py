"""An HTTP client that records every request and answer."""

import json
import socket
import subprocess
import threading
import time
from http.client import HTTPConnection, HTTPException
from itertools import count, cycle
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .payments import Json, has_valid_signature
from .record import EventWriter, get_time_ms


class KeepAliveConnection(HTTPConnection):
    """Probes an idle socket each second. A host that loses power does not close its connections,
    so without probes a pending request would block its thread until the timeout."""

    def connect(self) -> None:
        super().connect()
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)


def join_pages(pages: list[Json]) -> Json:
    """Returns consecutive `pages` of a statement as one."""
    first, last = (pages[0], pages[-1]) if pages else ({}, {})
    lists = {name: [item for page in pages for item in page[name]] for name in ("entries", "gaps")}
    return {**last, **lists, "opening_balance": first.get("opening_balance")}


class RecordingClient:
    """Each thread uses one gateway, and moves to the next when a connection fails."""

    def __init__(self, urls: list[str], binary: Path, writer: EventWriter) -> None:
        self.urls = urls
        self.first_urls = cycle(urls)
        # A session is one TCP connection, so one process of a gateway answers all of it.
        self.session_numbers = count()
        self.binary = binary
        self.writer = writer
        self.local = threading.local()
        self.genesis_file = writer.directory / "genesis.json"

    def get_url(self) -> str:
        if not hasattr(self.local, "url"):
            self.local.url = next(self.first_urls)
        return str(self.local.url)

    def open_connection(self, timeout_s: float) -> HTTPConnection:
        return KeepAliveConnection(urlsplit(self.get_url()).netloc, timeout=timeout_s)

    def switch_gateway(self) -> None:
        self.local.url = self.urls[self.urls.index(self.get_url()) - 1]
        time.sleep(0.2)

    def send_request(self, path: str, body: Json | None = None) -> tuple[int, Json]:
        """Returns the HTTP status and the body; the status is 0 if the connection failed."""
        if not hasattr(self.local, "connection"):
            self.local.connection = self.open_connection(25)
            self.local.session = next(self.session_numbers)
        connection: HTTPConnection = self.local.connection
        try:
            method, content = ("POST", json.dumps(body).encode()) if body else ("GET", None)
            connection.request(method, path, content, {"content-type": "application/json"})
            response = connection.getresponse()
            answer = json.loads(response.read())
            if response.will_close:
                del self.local.connection
            return response.status, answer
        except (OSError, HTTPException, ValueError) as error:
            connection.close()
            del self.local.connection
            self.switch_gateway()
            return 0, {"error": repr(error)}

    def record_request(self, kind: str, path: str, body: Json | None = None, **fields: Any) -> Json:
        sent_ms, fields["gateway"] = get_time_ms(), self.get_url()
        code, answer = self.send_request(path, body)
        fields["session"] = self.local.session
        self.writer.write_event(kind, sent_ms=sent_ms, code=code, answer=answer, **fields)
        return answer

    def submit_payment(self, payment: Json, wait: str = "settled") -> Json:
        path = f"/v1/payments?wait={wait}"
        fields = {
            "id": payment["id"],
            "request": wait,
            "is_forged": not has_valid_signature(payment),
        }
        return self.record_request("result", path, payment, **fields)

    def read_status(self, payment: Json, has_hint: bool) -> Json:
        path = f"/v1/payments/{payment['id']}" + (f"?from={payment['from']}" if has_hint else "")
        return self.record_request("result", path, id=payment["id"], request="status")

    def read_trace(self, payment: Json) -> Json:
        return self.record_request("trace", f"/v1/payments/{payment['id']}/trace", id=payment["id"])

    def read_account(self, address: str, kind: str = "account") -> Json:
        return self.record_request(kind, f"/v1/accounts/{address}", address=address)

    def read_statement(self, address: str, is_after_faults: bool = False) -> bool:
        """Records all pages as one event. Returns false if a request failed."""
        pages: list[Json] = []
        deadline = time.monotonic() + 30
        while not pages or pages[-1]["has_more"]:
            cursor = pages[-1]["next_cursor"] if pages else ""
            path = f"/v1/accounts/{address}/statement?limit=317&cursor={cursor}"
            code, page = self.send_request(path)
            if code != 200:
                return False
            if pages and page["height"] < pages[-1]["height"]:
                # A restarted indexer must catch up, and then continue from the same cursor.
                time.sleep(0.2)
                if time.monotonic() > deadline:
                    return False
                continue
            pages.append(page)
        fields = {"address": address, "is_after_faults": is_after_faults}
        self.writer.write_event("statement", answer=join_pages(pages), **fields)
        return True

    def read_proof(self, path: str) -> Json:
        """Records a proof, and what `rubicon verify` says of it and of an altered claim."""
        code, proof = self.send_request(path)
        if code != 200:
            self.writer.write_event("proof_error", path=path, code=code, answer=proof)
            return proof
        claim = proof["claim"]
        if claim["kind"] == "balance":
            altered = {**claim, "balance": str(int(claim["balance"]) + 1)}
        else:
            status = "failed" if claim["status"] == "settled" else "settled"
            altered = {"kind": "receipt", "status": status, "payment": claim["payment"]}
        self.writer.write_event(
            "proof",
            path=path,
            claim=claim,
            block=proof["block"],
            is_valid=self.verify_proof(proof),
            is_altered_valid=self.verify_proof({**proof, "claim": altered}),
        )
        return proof

    def verify_proof(self, proof: Json) -> bool:
        command = [str(self.binary), "verify", "--genesis", str(self.genesis_file), "/dev/stdin"]
        content = json.dumps(proof).encode()
        return subprocess.run(command, input=content, capture_output=True).returncode == 0
