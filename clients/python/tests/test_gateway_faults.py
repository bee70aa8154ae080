"""Every payment that was sent has a result, and calls end in time, whatever the gateway does."""

import contextlib
import functools
import io
import json
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import rubicon_pay.client
from rubicon_pay import ApiError, Client, JsonObject, get_address

KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
ADDRESS = get_address(KEY)
STATE = {"chain_id": "00" * 32, "fee": "1", "next_sequence": 0, "time_ms": 1000}
Response = tuple[int, object]


class MockGateway(ThreadingHTTPServer):
    """Settles every payment, until a test replaces `answer_read` or `answer_payment`."""

    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.read_paths: list[str] = []
        self.paid_amounts: dict[str, int] = {}
        self.answer_read: Callable[[], Response] = lambda: (200, STATE)
        self.answer_payment: Callable[[JsonObject], Response] = self.settle_payment

    def settle_payment(self, body: JsonObject) -> Response:
        self.paid_amounts[body["id"]] = int(body["transfers"][0]["amount"])
        return 200, {"id": body["id"], "status": "settled", "is_debited": True}

    def create_client(self) -> Client:
        return Client(f"http://127.0.0.1:{self.server_port}")

    def stop_listening(self) -> None:
        self.shutdown()
        self.socket.close()


class RequestHandler(BaseHTTPRequestHandler):
    server: MockGateway

    def do_GET(self) -> None:
        self.server.read_paths.append(self.path)
        self.write_response(self.server.answer_read())

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.write_response(self.server.answer_payment(body))

    def write_response(self, response: Response) -> None:
        # The client may have timed out.
        with contextlib.suppress(ConnectionError):
            self.send_response_only(response[0])
            self.end_headers()
            self.wfile.write(json.dumps(response[1]).encode())


@pytest.fixture
def gateway() -> Iterator[MockGateway]:
    server = MockGateway()
    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    yield server
    server.stop_listening()


def test_pairs_may_be_an_iterator(gateway: MockGateway) -> None:
    results = gateway.create_client().send_payments(KEY, ((ADDRESS, 1) for _ in range(3)))
    assert [result["status"] for result in results] == ["settled"] * 3


def test_each_pair_has_a_result_after_the_gateway_stops(
    gateway: MockGateway, monkeypatch: pytest.MonkeyPatch
) -> None:
    def settle_and_stop(body: JsonObject) -> Response:
        response = gateway.settle_payment(body)
        if body["sequence"] == 0:
            return response
        gateway.stop_listening()
        return 502, {"error": "unavailable", "message": "stopping"}

    monkeypatch.setattr(rubicon_pay.client, "SUBMIT_TIMEOUT_S", 4)
    monkeypatch.setattr(rubicon_pay.client, "MAX_OPEN_CONNECTIONS", 1)
    gateway.answer_payment = settle_and_stop
    results = gateway.create_client().send_payments(KEY, [(ADDRESS, 1)] * 3)
    assert [(result["status"], result["is_debited"]) for result in results] == [
        ("settled", True),
        ("unknown", None),
        ("unsent", False),
    ]
    assert [results[0]["id"], results[1]["signed_payment"]["id"]] == list(gateway.paid_amounts)


@pytest.mark.parametrize("is_batch", [False, True])
def test_interruption_carries_the_sent_payments(
    gateway: MockGateway, monkeypatch: pytest.MonkeyPatch, *, is_batch: bool
) -> None:
    is_interrupted = threading.Event()

    def settle_and_interrupt(body: JsonObject) -> Response:
        response = gateway.settle_payment(body)
        if body["sequence"] == int(is_batch):
            signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGUSR1)
            is_interrupted.wait(60)
        return response

    monkeypatch.setattr(rubicon_pay.client, "MAX_OPEN_CONNECTIONS", 1)
    gateway.answer_payment = settle_and_interrupt
    client = gateway.create_client()
    send = (
        functools.partial(client.send_payments, KEY, [(ADDRESS, 1)] * 3)
        if is_batch
        else functools.partial(client.send_payment, KEY, ADDRESS, 1)
    )
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt) as raised:
        send()
    signal.signal(signal.SIGUSR1, previous_handler)
    is_interrupted.set()

    results = vars(raised.value)["payment_results"]
    expected = ["settled", "unknown", "unsent"] if is_batch else ["unknown"]
    assert [result["status"] for result in results] == expected
    assert [result["id"] for result in results if "id" in result] == list(gateway.paid_amounts)
    assert results[int(is_batch)]["signed_payment"]["id"] == results[int(is_batch)]["id"]
    assert all(payment_id in raised.value.__notes__[0] for payment_id in gateway.paid_amounts)


def test_refused_connections_give_results(
    gateway: MockGateway, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, read_indexes = gateway.create_client(), iter(range(3))

    def stop_at_last_read() -> Response:
        if next(read_indexes) == 2:
            gateway.stop_listening()
        return 200, STATE

    monkeypatch.setattr(rubicon_pay.client, "SUBMIT_TIMEOUT_S", 4)
    gateway.answer_read = stop_at_last_read
    results = client.send_payments(KEY, [(ADDRESS, 1)] * 100)
    assert (results[0]["status"], results[-1]["status"]) == ("unknown", "unsent")


def test_resends_are_concurrent_and_only_superseded_pairs_are_signed_again(
    gateway: MockGateway,
) -> None:
    seen_ids: set[str] = set()
    resends = threading.Barrier(4, timeout=20)

    def fail_first_copy(body: JsonObject) -> Response:
        if body["sequence"] < 4 and body["id"] not in seen_ids:
            seen_ids.add(body["id"])
            return 503, {"error": "unavailable", "message": "restarting"}
        if body["sequence"] < 4 and not resends.broken:
            resends.wait()
        if body["sequence"] == 1:
            return 422, {"id": body["id"], "status": "superseded", "is_debited": False}
        return gateway.settle_payment(body)

    gateway.answer_payment = fail_first_copy
    amounts = [10, 20, 30, 40]
    results = gateway.create_client().send_payments(KEY, [(ADDRESS, amount) for amount in amounts])
    assert not resends.broken
    assert [gateway.paid_amounts[result["id"]] for result in results] == amounts
    assert len(gateway.paid_amounts) == 4


@pytest.mark.parametrize(
    "error", [{"message": "Bad Gateway"}, {"error": {"code": 502}}, {"status": 502}, [], None]
)
def test_proxy_error_is_no_answer(gateway: MockGateway, error: object) -> None:
    def lose_first_response(body: JsonObject) -> Response:
        gateway.answer_payment = gateway.settle_payment
        gateway.settle_payment(body)
        return 502, error

    client = gateway.create_client()
    gateway.answer_payment = lose_first_response
    assert client.send_payment(KEY, ADDRESS, 5)["status"] == "settled"
    assert list(gateway.paid_amounts.values()) == [5]
    gateway.answer_read = lambda: (502, error)
    with pytest.raises(ApiError):
        client.get_account(ADDRESS)


def test_debit_stays_known_after_a_failed_resend(gateway: MockGateway) -> None:
    def debit_and_stop(body: JsonObject) -> Response:
        gateway.stop_listening()
        return 504, {"id": body["id"], "status": "debited", "is_debited": True, "retry_after_ms": 0}

    gateway.answer_payment = debit_and_stop
    assert gateway.create_client().submit_payment({"id": "ab"}, timeout_s=1)["is_debited"] is True


def test_queued_calls_end_without_signing_while_the_gateway_is_paused(
    gateway: MockGateway, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, is_resumed = gateway.create_client(), threading.Event()

    def wait_for_resumption() -> Response:
        is_resumed.wait()
        return 200, STATE

    monkeypatch.setattr(rubicon_pay.client, "SUBMIT_TIMEOUT_S", 1)
    gateway.answer_read = wait_for_resumption
    with ThreadPoolExecutor(30) as executor:
        calls = [executor.submit(client.send_payment, KEY, ADDRESS, 1) for _ in range(30)]
        timer = threading.Timer(20, is_resumed.set)
        timer.start()
    timer.cancel()
    is_resumed.set()
    assert all(isinstance(call.exception(), ApiError) for call in calls)
    assert not gateway.paid_amounts


@pytest.mark.parametrize("reference", ["", "top-up"])
def test_equal_prepared_actions_have_different_ids(gateway: MockGateway, reference: str) -> None:
    client, action = gateway.create_client(), [(ADDRESS, 5)]
    bodies = [client.prepare_action(ADDRESS, [ADDRESS], action, reference) for _ in range(2)]
    assert bodies[0]["id"] != bodies[1]["id"]


def test_two_clients_prepare_different_payments(gateway: MockGateway) -> None:
    first, second = (
        gateway.create_client().prepare_action(ADDRESS, [ADDRESS], [(ADDRESS, 5)], "rent")
        for _ in range(2)
    )
    assert first["id"] != second["id"]
    assert rubicon_pay.Payment.from_body(first).nonce == int(first["nonce"])


def test_account_without_sequence_numbers_pays_with_its_key_sequence(gateway: MockGateway) -> None:
    counters = {"next_sequence": 2**64 - 1, "next_key_sequence": 3}
    gateway.answer_read = lambda: (200, STATE | counters)
    body = gateway.create_client().prepare_action(ADDRESS, [ADDRESS], [(ADDRESS, 5)])
    payment = rubicon_pay.Payment.from_body(body)
    assert (payment.sequence, payment.uses_key_sequence, payment.allow_gaps) == (3, True, False)


def test_fee_is_read_after_a_restarted_gateway_has_a_state(gateway: MockGateway) -> None:
    def answer_read() -> Response:
        if gateway.read_paths[-1] != "/v1/chain":
            return 200, {"next_sequence": 0, "time_ms": 1000}
        has_state = set(gateway.read_paths) != {"/v1/chain"}
        return 200, STATE | {"fee": "10" if has_state else "1"}

    gateway.answer_read = answer_read
    client = gateway.create_client()
    assert client.prepare_action(ADDRESS, [ADDRESS], [(ADDRESS, 5)])["max_fee"] == "20"


def test_body_without_an_id_has_a_result_after_an_error(gateway: MockGateway) -> None:
    client = gateway.create_client()
    body = rubicon_pay.Payment([(ADDRESS, 5)], 0, 9000).sign(client.chain_id, KEY)
    payment_id = body.pop("id")
    gateway.answer_payment = lambda _: (502, {"error": "unavailable", "message": "stopping"})
    result = client.submit_payment(body, timeout_s=0)
    assert (result["id"], result["status"]) == (payment_id, "unknown")


def test_reference_that_is_no_text_can_be_cosigned() -> None:
    payment = rubicon_pay.Payment([(ADDRESS, 5)], 0, 9000, "a\tb")
    body = payment.prepare("00" * 32, ADDRESS, [ADDRESS])
    body["reference_hex"] = body.pop("reference").encode().hex()
    assert rubicon_pay.Payment.from_body(body) == payment


def test_stream_that_ends_inside_an_event_raises_api_error(
    gateway: MockGateway, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, events = gateway.create_client(), b'data: {"entries": []}\n\ndata: {"entr'
    monkeypatch.setattr("urllib.request.urlopen", lambda *_, **__: io.BytesIO(events))
    pages = client.watch_account(ADDRESS)
    assert dict(next(pages)) == {"entries": []}
    with pytest.raises(ApiError):
        next(pages)


def test_address_that_is_no_public_key_is_refused(gateway: MockGateway) -> None:
    client, address = gateway.create_client(), rubicon_pay.encode_address(bytes([2]) + bytes(31))
    with pytest.raises(ValueError, match="no public key"):
        client.send_payment(KEY, address, 1)
    with pytest.raises(ValueError, match="no public key"):
        client.send_payments(KEY, [(ADDRESS, 1), (address, 1)])
    assert not gateway.paid_amounts
