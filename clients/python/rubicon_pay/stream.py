"""Keeps a `Submit` call open, and resends its unanswered payments in order when it fails."""

import asyncio
import contextlib
import ssl
import urllib.parse
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Generic, Protocol, TypeVar

import grpc

from .generated.rubicon_pb2 import PaymentResult, SubmitRequest, SubmitResponse

SERVICE_PATH = "/rubicon.v1.Rubicon"
MAX_REQUEST_BYTES = 128 << 10
RECONNECT_DELAY_S = 0.2
MIN_CALL_BYTES = 64 << 10
DEFAULT_PROXY_LIMIT_BYTES = 1 << 20
# A request can exceed its size by one payment.
MARGIN_BYTES = 16 << 10
FRAMING_BYTES = 48
CALLS_PER_INCREASE = 8
_PERMANENT_CODES = (
    grpc.StatusCode.PERMISSION_DENIED,
    grpc.StatusCode.UNAUTHENTICATED,
    grpc.StatusCode.UNIMPLEMENTED,
)
_CHANNEL_OPTIONS = (
    # A host that loses power does not close its connections.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 10_000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.enable_retries", 0),
)


def open_channel(url: str) -> grpc.aio.Channel:
    """Return a channel to the gateway. For `https`, it trusts the same roots as `urllib`."""
    parts = urllib.parse.urlsplit(url)
    if parts.scheme not in ("http", "https") or parts.path.strip("/"):
        raise ValueError(f"url is {url!r}; expected http or https, and no path")
    default_port = 443 if parts.scheme == "https" else 80
    target = parts.netloc if parts.port else f"{parts.netloc}:{default_port}"
    if parts.scheme == "http":
        return grpc.aio.insecure_channel(target, _CHANNEL_OPTIONS)
    roots_path = ssl.get_default_verify_paths().cafile
    roots = Path(roots_path).read_bytes() if roots_path else None
    return grpc.aio.secure_channel(target, grpc.ssl_channel_credentials(roots), _CHANNEL_OPTIONS)


class CallLimit:
    """Keeps calls within a proxy's body limit (`docs/operations/load-balancers.md`)."""

    def __init__(self) -> None:
        self._max_bytes = float("inf")
        self._full_call_count = 0
        self.sent_bytes = 0
        self.has_result = False

    def is_full(self) -> bool:
        """Return whether the current call must end."""
        return self.sent_bytes + MARGIN_BYTES >= self._max_bytes

    def start_call(self) -> None:
        """Double the limit after some full calls, because a reset can have other causes."""
        if self.is_full():
            self._full_call_count += 1
            if self._full_call_count % CALLS_PER_INCREASE == 0:
                self._max_bytes *= 2
        self.sent_bytes, self.has_result = 0, False

    def apply_reset(self) -> None:
        """Lower the limit if a proxy may have reset the call for its size."""
        if self.sent_bytes > (DEFAULT_PROXY_LIMIT_BYTES if self.has_result else MIN_CALL_BYTES):
            self._max_bytes = 1 << (self.sent_bytes - 1).bit_length() - 1
        self.sent_bytes = self._full_call_count = 0


class Submission(Protocol):
    """A signed payment that waits for a result."""

    payment: bytes

    def is_abandoned(self) -> bool:
        """Return whether nobody waits for the result any more."""


S = TypeVar("S", bound=Submission)
_Call = grpc.aio.StreamStreamCall


class SubmitStream(Generic[S]):
    """Passes each submission to `handle_result`, or to `handle_drop` if it is not resent."""

    def __init__(
        self,
        channel: grpc.aio.Channel,
        chain_id: bytes,
        handle_result: Callable[[S, PaymentResult], None],
        handle_drop: Callable[[S], None],
    ) -> None:
        self._channel, self._chain_id = channel, chain_id
        self._handle_result, self._handle_drop = handle_result, handle_drop
        self._unsent: deque[S] = deque()
        self._has_unsent = asyncio.Event()
        self._unanswered: dict[int, S] = {}
        self._limit = CallLimit()
        self.last_error = ""

    def send(self, submission: S) -> None:
        """Queue a payment that is already stored."""
        self._unsent.append(submission)
        self._has_unsent.set()

    async def run(self) -> None:
        """Make one call after another, until cancelled."""
        submit: grpc.aio.StreamStreamMultiCallable[SubmitRequest, SubmitResponse]
        submit = self._channel.stream_stream(
            f"{SERVICE_PATH}/Submit", SubmitRequest.SerializeToString, SubmitResponse.FromString
        )
        while True:
            await self._wait_for_unsent()
            self._limit.start_call()
            call = submit()
            writer = asyncio.create_task(self._write_requests(call))
            code = grpc.StatusCode.OK
            try:
                await self._read_results(call)
            except grpc.aio.AioRpcError as error:
                code = error.code()
                self.last_error = f"Submit failed with {code.name}: {error.details()}"
            finally:
                writer.cancel()
                call.cancel()
            if code == grpc.StatusCode.OK and not self._unanswered and self._limit.is_full():
                continue
            is_connected = self._channel.get_state() == grpc.ChannelConnectivity.READY
            if is_connected and code != grpc.StatusCode.UNAVAILABLE:
                self._limit.apply_reset()
            self._requeue_submissions(is_permanent=code in _PERMANENT_CODES)
            await asyncio.sleep(RECONNECT_DELAY_S)

    def _requeue_submissions(self, *, is_permanent: bool) -> None:
        submissions = [*self._unanswered.values(), *self._unsent]
        self._unanswered.clear()
        self._unsent.clear()
        for submission in submissions:
            if is_permanent or submission.is_abandoned():
                self._handle_drop(submission)
            else:
                self._unsent.append(submission)

    async def _wait_for_unsent(self) -> None:
        while not self._unsent:
            self._has_unsent.clear()
            await self._has_unsent.wait()

    async def _read_results(self, call: "_Call[SubmitRequest, SubmitResponse]") -> None:
        async for response in call:
            self._limit.has_result, self.last_error = True, ""
            for result in response.results:
                if submission := self._unanswered.pop(result.index, None):
                    self._handle_result(submission, result)

    async def _write_requests(self, call: "_Call[SubmitRequest, SubmitResponse]") -> None:
        next_index, limit = 0, self._limit
        # The reader gets the call's error.
        with contextlib.suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
            while not limit.is_full():
                await self._wait_for_unsent()
                payments: list[bytes] = []
                end_bytes = limit.sent_bytes + MAX_REQUEST_BYTES
                limit.sent_bytes += FRAMING_BYTES
                while self._unsent and limit.sent_bytes < end_bytes and not limit.is_full():
                    submission = self._unanswered[next_index] = self._unsent.popleft()
                    next_index += 1
                    payments.append(submission.payment)
                    limit.sent_bytes += len(submission.payment) + 3
                await call.write(SubmitRequest(chain_id=self._chain_id, payments=payments))
            await call.done_writing()
