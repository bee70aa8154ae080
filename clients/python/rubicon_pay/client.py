"""The client of the HTTP API: reads, and payments that are not stored."""

import contextlib
import functools
import json
import math
import secrets
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
import weakref
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import IO, Literal, cast

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .actions import DELEGATED_COUNTERS, Action, Counter, JsonObject, SetKeys, normalize_action
from .addresses import get_address, get_fee_pool
from .delegation import Authorize
from .errors import AccessError, ApiError, HistoryDroppedError
from .generated import openapi
from .payment import Payment, compute_default_max_fee

REQUEST_TIMEOUT_S = 30
# What a submission gets however near its deadline is. Settling takes over a second.
MIN_REQUEST_TIMEOUT_S = 5
# Enough to read a response that has already arrived.
POLL_TIMEOUT_S = 0.002
MIN_RESEND_DELAY_MS = 100
ERROR_RETRY_DELAY_MS = 1000
SUBMIT_TIMEOUT_S = 60
PREDECESSOR_TIMEOUT_S = 5
# Half of the usual limit on a process's open files.
MAX_OPEN_CONNECTIONS = 512
# How long `send_payments` uses one read of the sender's state.
MAX_BATCH_STATE_AGE_S = 5
PAYMENT_LIFETIME_MS = 40_000
PREPARED_LIFETIME_S = 3600
NO_RESPONSE_MESSAGE = "no response has arrived"


def _check_answer(url: str, answer: object, *, is_success: bool = True) -> JsonObject:
    """Return `answer`, or raise the error in it. It may be any JSON value that a proxy made."""
    if not isinstance(answer, dict):
        raise ApiError(f"{url}: the response is {answer!r}; expected a JSON object")
    if answer.get("error") == "history_dropped":
        raise HistoryDroppedError(answer)
    if answer.get("error") in ("unauthenticated", "forbidden"):
        raise AccessError(f"{url}: {answer.get('message')}")
    if "error" in answer or not (is_success or _is_payment_result(answer)):
        raise ApiError(f"{url}: {answer.get('message', answer)}")
    return answer


def _is_payment_result(answer: JsonObject) -> bool:
    return {"status", "is_debited"} <= answer.keys()


def _read_answer(url: str, open_response: Callable[[], IO[bytes]]) -> JsonObject:
    """Return the checked body of a response. Raise ApiError if there is none."""
    try:
        try:
            response, is_success = open_response(), True
        except urllib.error.HTTPError as error:
            response, is_success = error, False
        with response:
            answer = json.load(response)
    except (OSError, HTTPException, ValueError) as error:
        raise ApiError(f"{url}: {error}") from error
    return _check_answer(url, answer, is_success=is_success)


def _iterate_lines(request: urllib.request.Request, prefix: bytes) -> Iterator[JsonObject]:
    """Yield the checked object in each line of an endless response that starts with `prefix`."""
    url = request.full_url
    try:
        with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S) as response:
            for line in response:
                if line.startswith(prefix):
                    yield _check_answer(url, json.loads(line[len(prefix) :]))
    except urllib.error.HTTPError as error:
        refusal = error
        # This raises the error in the body, if there is one.
        _read_answer(url, lambda: refusal)
        raise ApiError(f"{url}: {error}") from error
    except (OSError, HTTPException, ValueError) as error:
        raise ApiError(f"{url}: {error}") from error
    raise ApiError(f"{url}: the stream ended")


def _create_unknown_result(body: JsonObject, message: str) -> JsonObject:
    payment_id = body.get("id") or Payment.compute_id(body)
    result = {"id": payment_id, "status": "unknown", "is_debited": None, "signed_payment": body}
    return result | {"message": message, "retry_after_ms": ERROR_RETRY_DELAY_MS}


@contextlib.contextmanager
def _attach_results(results: list[JsonObject]) -> Iterator[None]:
    """Add `results` to an exception, such as KeyboardInterrupt, if one is of a signed payment."""
    try:
        yield
    except BaseException as error:
        lines = [
            f"\n  {index}: {result['status']} {result['id']}"
            for index, result in enumerate(results)
            if "id" in result
        ]
        if lines:
            vars(error)["payment_results"] = results
            error.add_note(f"These payments may be paid; see payment_results:{''.join(lines)}")
        raise


def _read_result(
    body: JsonObject, previous: JsonObject, read_answer: Callable[[], JsonObject]
) -> JsonObject:
    """Return what is known of the signed `body` after one more submission. It never raises."""
    try:
        result = read_answer()
        if not _is_payment_result(result):
            raise ApiError(f"the response is {result}; expected a payment's result")
    except ApiError as error:
        result = _create_unknown_result(body, str(error))
    if result["is_debited"] is not None:
        return result
    return previous if previous.get("is_debited") else result | {"signed_payment": body}


def _get_resend_delay_s(result: JsonObject) -> float:
    """Return how long to wait before a resend, or infinity if none can change `result`."""
    return float(max(result.get("retry_after_ms", math.inf), MIN_RESEND_DELAY_MS)) / 1000


def _get_request_timeout_s(deadline: float, min_timeout_s: float = POLL_TIMEOUT_S) -> float:
    return max(min(deadline - time.monotonic(), REQUEST_TIMEOUT_S), min_timeout_s)


@dataclass(frozen=True)
class _SendOrder:
    """Keeps one payment's request behind that of the previous sequence number."""

    predecessor_sent: threading.Event | None = None
    sent: threading.Event = field(default_factory=threading.Event)

    def iterate_body(self, body: bytes) -> Iterator[bytes]:
        """Yield `body` to an open connection, so that requests can connect in parallel."""
        if self.predecessor_sent:
            self.predecessor_sent.wait(PREDECESSOR_TIMEOUT_S)
        yield body
        self.sent.set()


class _SequenceAllocator:
    """Gives the concurrent payments of one account distinct sequence numbers."""

    def __init__(self, fetch_state: Callable[[float], JsonObject]) -> None:
        self._fetch_state = fetch_state
        self._lock = threading.Lock()
        self._state: JsonObject = {}
        self._fetch_time = -math.inf
        self._next_sequence = 0
        self._last_sent: threading.Event | None = None

    def allocate_payment(
        self,
        action: Action,
        reference: str,
        max_fee: int | None,
        deadline: float,
        max_age_s: float = 0,
    ) -> tuple[Payment, _SendOrder]:
        """Return the next payment, or raise ApiError at the monotonic time `deadline`.

        It shares any read that started after `max_age_s` ago. An empty `reference` becomes random.
        """
        base_action = normalize_action(action)
        request_time = time.monotonic() - max_age_s
        timeout_error = ApiError("the sender's state was not read in time, so nothing was signed")
        if not self._lock.acquire(timeout=max(deadline - time.monotonic(), 0)):
            raise timeout_error
        try:
            if self._fetch_time <= request_time:
                self._fetch_time, self._state = time.monotonic(), self._fetch_state(deadline)
            if time.monotonic() >= deadline:
                raise timeout_error
            state = self._state
            is_exhausted = state["next_sequence"] == 2**64 - 1
            counter = base_action.get_counter()
            if is_named := is_exhausted or counter is not Counter.PAYMENTS:
                if (sequence := base_action.get_named_sequence(state)) is None:
                    raise ValueError(f"the account has no active grant {base_action.grant_id}")
                allow_gaps, order = False, _SendOrder()
            else:
                sequence = max(self._next_sequence, state["next_sequence"])
                # With gaps, a predecessor that is refused cannot block this payment.
                allow_gaps, order = sequence > state["next_sequence"], _SendOrder(self._last_sent)
                self._next_sequence, self._last_sent = sequence + 1, order.sent
        finally:
            self._lock.release()
        reference = reference or secrets.token_hex(8)
        if max_fee is None:
            max_fee = compute_default_max_fee(base_action.count_fees(), int(state["fee"]))
        payment = Payment(
            action,
            sequence,
            state["time_ms"] + PAYMENT_LIFETIME_MS,
            reference,
            allow_gaps,
            max_fee,
            is_named and counter not in DELEGATED_COUNTERS,
            secrets.randbits(64),
        )
        return payment, order


class _Submission:
    """A request on its own connection, whose response is read later."""

    def __init__(self, url: str, body: JsonObject, deadline: float) -> None:
        parts = urllib.parse.urlsplit(url)
        connection_class = HTTPSConnection if parts.scheme == "https" else HTTPConnection
        self._url = url
        self._connection = connection_class(parts.netloc, timeout=_get_request_timeout_s(deadline))
        self._deadline = time.monotonic() + REQUEST_TIMEOUT_S
        self.send_error: OSError | None = None
        try:
            headers = {"Content-Type": "application/json"}
            self._connection.request("POST", parts.path, json.dumps(body), headers)
        except OSError as error:
            self.send_error = error
            self._connection.close()

    def read_answer(self, deadline: float) -> JsonObject:
        """Return the response, or raise ApiError, and close the connection."""
        if self.send_error:
            raise ApiError(f"{self._url}: {self.send_error}")
        try:
            self._connection.sock.settimeout(_get_request_timeout_s(min(deadline, self._deadline)))
            return _read_answer(self._url, self._connection.getresponse)
        finally:
            self._connection.close()


class _BatchPayer:
    """The state of one `send_payments` call. Each payment is known by its index in the input."""

    def __init__(
        self,
        url: str,
        allocator: _SequenceAllocator,
        sign_payment: Callable[[Payment], JsonObject],
        actions: Sequence[Action],
    ) -> None:
        self._url, self._allocator, self._sign_payment = url, allocator, sign_payment
        self._actions = actions
        self._results: list[JsonObject] = [
            {"status": "unsent", "is_debited": False, "message": "timed out before signing"}
            for _ in actions
        ]
        self._bodies: dict[int, JsonObject] = {}
        self._unsigned = deque(range(len(actions)))
        self._pending: deque[tuple[int, _Submission]] = deque()
        # They are resent together, because the wait for one response would delay the others.
        self._resends: list[int] = []
        self._resend_time = math.inf
        self._next_signing_time = -math.inf
        self._deadline = time.monotonic() + SUBMIT_TIMEOUT_S

    def pay_actions(self) -> list[JsonObject]:
        """Return one result per action."""
        with _attach_results(self._results):
            self._submit_actions()
        return self._results

    def _submit_actions(self) -> None:
        while self._unsigned or self._pending or self._resends:
            now = time.monotonic()
            has_capacity = len(self._pending) + len(self._resends) < MAX_OPEN_CONNECTIONS
            signing_time = self._next_signing_time if self._unsigned and has_capacity else math.inf
            if self._resend_time <= now < self._deadline:
                for index in self._resends:
                    self._start_submission(index)
                self._resends, self._resend_time = [], math.inf
            elif signing_time <= now < self._deadline:
                self._sign_next_action()
            elif self._pending:
                self._finish_submission(*self._pending.popleft())
            elif max(now, next_time := min(self._resend_time, signing_time)) < self._deadline:
                time.sleep(next_time - now)
            else:
                break

    def _sign_next_action(self) -> None:
        max_age_s = MAX_BATCH_STATE_AGE_S if self._pending else 0
        try:
            payment, order = self._allocator.allocate_payment(
                self._actions[self._unsigned[0]], "", None, self._deadline, max_age_s
            )
        except ApiError:
            if not self._bodies:
                raise
            self._delay_signing()
            return
        index = self._unsigned.popleft()
        self._bodies[index] = body = self._sign_payment(payment)
        self._results[index] = _create_unknown_result(body, NO_RESPONSE_MESSAGE)
        self._start_submission(index)
        order.sent.set()

    def _delay_signing(self) -> None:
        self._next_signing_time = time.monotonic() + ERROR_RETRY_DELAY_MS / 1000

    def _start_submission(self, index: int) -> None:
        submission = _Submission(self._url, self._bodies[index], self._deadline)
        self._pending.append((index, submission))
        if submission.send_error:
            self._delay_signing()

    def _finish_submission(self, index: int, submission: _Submission) -> None:
        read_answer = functools.partial(submission.read_answer, self._deadline)
        result = _read_result(self._bodies[index], self._results[index], read_answer)
        self._results[index] = result
        if math.isfinite(delay_s := _get_resend_delay_s(result)):
            self._resends.append(index)
            self._resend_time = min(self._resend_time, time.monotonic() + delay_s)
        elif result["status"] == "superseded":
            self._unsigned.append(index)
        elif result["is_debited"]:
            self._deadline = time.monotonic() + SUBMIT_TIMEOUT_S


class Client:
    """Calls one gateway, which verifies every result. This client trusts it to do so."""

    def __init__(
        self,
        url: str = "http://127.0.0.1:7700",
        chain_id: str | None = None,
        token: str | None = None,
    ) -> None:
        """Connect. Raise ApiError if `chain_id` is given and the gateway serves another chain.

        `token` is the read token. Assign to that attribute to renew it.
        """
        self.url, self.token = url.rstrip("/"), token
        # An account has an allocator only while it has payments in progress.
        self._allocators = weakref.WeakValueDictionary[str, _SequenceAllocator]()
        self._allocators_lock = threading.Lock()
        self.chain_id: str = self.get_chain()["chain_id"]
        if chain_id not in (None, self.chain_id):
            raise ApiError(f"the gateway's chain_id is {self.chain_id}; expected {chain_id}")

    def get_chain(self) -> openapi.ChainJson:
        """Return `fee`, `shard_count`, and `money`: the issuer, fee account and currency."""
        return cast(openapi.ChainJson, self._send_request("/v1/chain"))

    def get_time_ms(self) -> int:
        """Return the chain time of the newest final master block."""
        status = self._send_request("/v1/status")
        if "time_ms" not in status:
            raise ApiError(f"{self.url}/v1/status: the response has no time_ms")
        return int(status["time_ms"])

    def get_account(self, address: str, *, allow_stale: bool = False) -> openapi.AccountJson:
        """Return the account's final `balance` (a decimal string) and `next_sequence`.

        Raise ApiError if that state is over 30 s old, unless `allow_stale`.
        """
        return cast(
            openapi.AccountJson,
            self._send_query(f"/v1/accounts/{address}", allow_stale=allow_stale),
        )

    def get_supply(self, *, allow_stale: bool = False) -> openapi.SupplyJson:
        """Return `supply`, `genesis_supply`, `minted` and `burned`, with their `block`."""
        return cast(openapi.SupplyJson, self._send_query("/v1/supply", allow_stale=allow_stale))

    def get_status(self, payment_id: str) -> openapi.StatusJson:
        """Return what is known about a payment now."""
        return cast(openapi.StatusJson, self._send_request(f"/v1/payments/{payment_id}"))

    def get_trace(self, payment_id: str) -> openapi.TraceJson:
        """Return the `entries` of a payment's debit and of every credit, forward and bounce."""
        return cast(openapi.TraceJson, self._send_request(f"/v1/payments/{payment_id}/trace"))

    def get_receipt(self, payment_id: str) -> openapi.Proof:
        """Return the proof of a payment's result, which `verify_receipt` checks offline."""
        return cast(openapi.Proof, self._send_request(f"/v1/payments/{payment_id}/receipt"))

    def get_statement(self, address: str, **parameters: str | int) -> openapi.StatementJson:
        """Return one page. `parameters` are the endpoint's, such as `cursor` or `reference`."""
        return cast(
            openapi.StatementJson,
            self._send_query(f"/v1/accounts/{address}/statement", **parameters),
        )

    def iterate_statement(
        self, address: str, from_time_ms: int, to_time_ms: int, **parameters: str | int
    ) -> Iterator[openapi.StatementJson]:
        """Yield every page of a period that excludes `to_time_ms`. There is at least one.

        Raise ApiError instead of yielding a page from which entries may be missing.
        """
        parameters |= {"from_time_ms": from_time_ms, "to_time_ms": to_time_ms}
        while True:
            page = self.get_statement(address, **parameters)
            if not page["is_period_complete"]:
                raise ApiError(
                    f"the statement before {to_time_ms} is incomplete: the indexer's "
                    f"chain_time_ms is {page['chain_time_ms']}, and its gaps are {page['gaps']}"
                )
            yield page
            if not page["has_more"]:
                return
            parameters["cursor"] = page["next_cursor"]

    def watch_account(self, address: str, cursor: str = "") -> Iterator[openapi.StatementJson]:
        """Yield statement pages as they arise. After an ApiError, resume from `next_cursor`."""
        request = self._create_request(f"/v1/accounts/{address}/events?cursor={cursor}")
        return cast(Iterator[openapi.StatementJson], _iterate_lines(request, b"data:"))

    def watch_feed(
        self, accounts: Iterable[str] | Literal["all"], cursor: str = "", from_time_ms: int = 0
    ) -> Iterator[openapi.FeedPageJson]:
        """Yield the pages of the feed. After an ApiError, resume from `next_cursor`."""
        scope = {"all_accounts": True} if accounts == "all" else {"accounts": list(accounts)}
        request = self._create_request("/v1/feed")
        request.data = json.dumps(
            {"cursor": cursor, "from_time_ms": from_time_ms, **scope}
        ).encode()
        request.add_header("Content-Type", "application/json")
        return cast(Iterator[openapi.FeedPageJson], _iterate_lines(request, b""))

    def create_authorization(self, to: str, amount: int, duration_s: int) -> Authorize:
        """Return the action that reserves `amount` for `to`, with that account's current keys."""
        payee = self.get_account(to)
        if payee["is_closed"]:
            raise ValueError(f"the payee {to} is closed")
        key_set = payee.get("key_set")
        return Authorize(to, amount, duration_s, SetKeys.from_json(key_set) if key_set else None)

    def submit_payment(self, body: JsonObject, timeout_s: float = SUBMIT_TIMEOUT_S) -> JsonObject:
        """Resend a signed payment until it has a result that a resend cannot change.

        After `timeout_s`, return the last result. If its `is_debited` is None, the payment may
        still execute, and its `signed_payment` is the body to submit again.
        """
        return self._submit_in_order(body, timeout_s, _SendOrder())

    def _submit_in_order(self, body: JsonObject, timeout_s: float, order: _SendOrder) -> JsonObject:
        deadline = time.monotonic() + timeout_s

        def submit_body() -> JsonObject:
            request_timeout_s = _get_request_timeout_s(deadline, MIN_REQUEST_TIMEOUT_S)
            return self._send_request("/v1/payments", body, order, request_timeout_s)

        result: JsonObject = {}
        while True:
            result = _read_result(body, result, submit_body)
            delay_s = _get_resend_delay_s(result)
            if time.monotonic() + delay_s > deadline:
                return result
            time.sleep(delay_s)

    def send_payment(
        self,
        key: Ed25519PrivateKey,
        to: str,
        amount: int,
        reference: str = "",
        max_fee: int | None = None,
    ) -> JsonObject:
        """Pay with the account's next sequence number, and return the result.

        Threads may call this concurrently for one account. A superseded payment is signed again.
        `max_fee` is the highest total fee; by default, twice the current one.
        Nothing is signed after 60 s, and a signed payment has the timeout of `submit_payment`.
        An exception without `payment_results` means that nothing was paid or can be. One with that
        list, such as a KeyboardInterrupt, has interrupted the payment in it.
        """
        return self.send_action(get_address(key), [key], [(to, amount)], reference, max_fee)

    def send_payments(
        self, key: Ed25519PrivateKey, transfers: Iterable[tuple[str, int]]
    ) -> list[JsonObject]:
        """Like `send_payment` for each (address, amount) pair, concurrently but without threads.

        Return the results in the same order, which are also an exception's `payment_results`. The
        call ends after 60 s without a paid pair; a pair that was never signed is `unsent`.
        It connects directly, whatever the proxy settings.
        """
        # An invalid pair must fail the call before any payment is sent.
        actions = [[(to, amount)] for to, amount in transfers]
        for action in actions:
            normalize_action(action).validate()
        return _BatchPayer(
            f"{self.url}/v1/payments",
            self._get_allocator(get_address(key)),
            lambda payment: payment.sign(self.chain_id, key),
            actions,
        ).pay_actions()

    def send_action(
        self,
        account: str,
        keys: Sequence[Ed25519PrivateKey],
        action: Action,
        reference: str = "",
        max_fee: int | None = None,
    ) -> JsonObject:
        """Like `send_payment`, for any action of an account that `keys` control."""
        normalize_action(action).validate()
        # A hold has only one sequence number.
        is_final = normalize_action(action).get_counter() is Counter.HOLD
        allocator = self._get_allocator(account)
        deadline = time.monotonic() + SUBMIT_TIMEOUT_S
        results: list[JsonObject] = []
        with _attach_results(results):
            while True:
                payment, order = allocator.allocate_payment(action, reference, max_fee, deadline)
                try:
                    body = self._sign_payment(payment, account, keys)
                    results[:] = [_create_unknown_result(body, NO_RESPONSE_MESSAGE)]
                    results[0] = self._submit_in_order(body, SUBMIT_TIMEOUT_S, order)
                finally:
                    order.sent.set()
                if results[0]["status"] != "superseded" or is_final or time.monotonic() > deadline:
                    return results[0]

    def collect_fees(self, account: str, keys: Sequence[Ed25519PrivateKey]) -> JsonObject:
        """Move every shard's fees to the chain's fee account, by a payment from `account`."""
        chain = self._fetch_sender_state(account, time.monotonic() + SUBMIT_TIMEOUT_S)
        if not chain["money"]["fee_account"]:
            raise ValueError("the chain names no fee account")
        transfers = [(get_fee_pool(shard), 1) for shard in range(chain["shard_count"])]
        return self.send_action(account, keys, transfers)

    def prepare_action(
        self,
        account: str,
        signers: Sequence[str],
        action: Action,
        reference: str = "",
        lifetime_s: int = PREPARED_LIFETIME_S,
    ) -> JsonObject:
        """Return a body with the next sequence number, which `signers` have yet to sign."""
        normalize_action(action).validate()
        deadline = time.monotonic() + SUBMIT_TIMEOUT_S
        state = self._fetch_sender_state(account, deadline)
        allocator = _SequenceAllocator(lambda _: state)
        payment, _ = allocator.allocate_payment(action, reference, None, deadline)
        payment = replace(payment, expires_at_ms=state["time_ms"] + 1000 * lifetime_s)
        return payment.prepare(self.chain_id, account, signers)

    def _get_allocator(self, account: str) -> _SequenceAllocator:
        allocator = _SequenceAllocator(functools.partial(self._fetch_sender_state, account))
        with self._allocators_lock:
            return self._allocators.setdefault(account, allocator)

    def _fetch_sender_state(self, account: str, deadline: float) -> JsonObject:
        """Return the fields of the chain and of `account`, with the chain's `time_ms`."""

        def fetch_object(path: str, required_field: str) -> JsonObject:
            answer = self._send_request(path, timeout_s=_get_request_timeout_s(deadline))
            if required_field not in answer:
                raise ApiError(f"{self.url}{path}: the response has no {required_field}")
            return answer

        state = fetch_object(f"/v1/accounts/{account}?allow_stale=true", "next_sequence")
        time_ms = fetch_object("/v1/status", "time_ms")["time_ms"]
        # Until a restarted gateway can answer those, it has only the rules of the genesis.
        return fetch_object("/v1/chain", "fee") | state | {"time_ms": time_ms}

    def _sign_payment(
        self, payment: Payment, account: str, keys: Sequence[Ed25519PrivateKey]
    ) -> JsonObject:
        signers = [get_address(key) for key in keys]
        if signers == [account]:
            return payment.sign(self.chain_id, keys[0])
        body = payment.prepare(self.chain_id, account, signers)
        return functools.reduce(payment.cosign, keys, body)

    def _send_query(self, path: str, /, **parameters: str | int) -> JsonObject:
        values = {
            name: value if isinstance(value, str) else json.dumps(value)
            for name, value in parameters.items()
        }
        return self._send_request(f"{path}?{urllib.parse.urlencode(values)}")

    def _create_request(self, path: str) -> urllib.request.Request:
        request = urllib.request.Request(self.url + path)
        if self.token:
            request.add_unredirected_header("Authorization", f"Bearer {self.token}")
        return request

    def _send_request(
        self,
        path: str,
        body: JsonObject | None = None,
        order: _SendOrder | None = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> JsonObject:
        request = self._create_request(path)
        if body is not None:
            data = json.dumps(body).encode()
            request.data = order.iterate_body(data) if order else data
            request.add_header("Content-Type", "application/json")
            request.add_header("Content-Length", str(len(data)))
        return _read_answer(
            request.full_url, lambda: urllib.request.urlopen(request, timeout=timeout_s)
        )
