"""Moves each call through the store and the stream.

A key has one payment that can still run. It is durable before it is sent, and is replaced only in
a transaction that finds it still stored and knows it to be void.
`journal/decisions/clients/sdks.md` has the reasons.
"""

import asyncio
import itertools
import secrets
from collections import deque
from collections.abc import Callable, Coroutine
from typing import TypeVar

import grpc
from blake3 import blake3

from .actions import Counter
from .chain_state import ChainState
from .client import Client
from .errors import AccessError, ApiError, IdempotencyConflictError
from .generated import rubicon_pb2 as proto
from .orders import EncodedOrder
from .payment import ALLOW_GAPS, HAS_NAMED_COUNTER, compute_default_max_fee, encode_content
from .results import EXECUTED_STATUSES, VOID_STATUSES, Result, convert_result, convert_stored_result
from .store import Row, Store, is_busy
from .stream import SubmitStream

T = TypeVar("T")

MAX_BATCH_SIZE = 1024
MAX_EXECUTION_BATCH_SIZE = 2048
# Signing this many blocks the event loop for about 10 ms.
DRAFTS_PER_STEP = 256
RETRY_DELAY_S = 0.5
MIN_RESEND_DELAY_S = 0.1
# From here on the chain allows no gaps. The margin keeps the store's counter a signed integer.
MAX_GAP_SEQUENCE = 2**63 - 2**32
EXHAUSTED_SEQUENCE = 2**64 - 1


class Call:
    """One call of `pay`, or of `cancel` if `order` is None."""

    __slots__ = (
        "byte_count",
        "deadline",
        "draft",
        "exact_sequence",
        "future",
        "id",
        "key",
        "order",
        "payment",
        "result",
    )

    def __init__(
        self, key: str, order: EncodedOrder | None, future: asyncio.Future[Result], deadline: float
    ) -> None:
        self.key, self.order, self.future, self.deadline = key, order, future, deadline
        self.byte_count = 0
        self.id = self.payment = b""
        self.result: proto.PaymentResult | None = None
        """The gateway's last answer about `payment`."""
        self.exact_sequence: tuple[int, int] | None = None
        """The sequence number and flags, for a counter that allows no gaps."""
        self.draft: tuple[int, bytes, bytes] | None = None
        """The sequence number, id and encoding of a payment that is neither stored nor sent."""

    def is_abandoned(self) -> bool:
        """Return whether the call has timed out or was cancelled."""
        return self.future.done()

    def create_undecided_result(self, message: str) -> Result:
        """Return what is known. A void payment decides nothing: any process may replace it."""
        if self.result is None or self.result.status in VOID_STATUSES:
            return Result(self.key, "unknown", None, self.id.hex(), message=message)
        return convert_result(self.key, self.id, self.result)._replace(message=message)


class _Transaction:
    """The changes of one group commit, and what may happen only after it."""

    def __init__(self, rows: dict[str, Row], time_ms: int | None) -> None:
        self.rows, self.time_ms = rows, time_ms
        self.changed_rows: dict[str, Row] = {}
        self.next_sequences: dict[bytes, int] = {}
        self.answers: list[tuple[Call, Result | Exception]] = []
        self.sends: list[Call] = []
        self.fetches: list[tuple[Call, EncodedOrder]] = []

    def set_row(self, key: str, row: Row) -> Row:
        self.rows[key] = self.changed_rows[key] = row
        return row


class Pipeline:
    """Passes each started call to `finish_call` exactly once, when it holds no more memory here."""

    def __init__(
        self,
        client: Client,
        channel: grpc.aio.Channel,
        store: Store,
        lifetime_ms: int,
        finish_call: Callable[[Call, Result | Exception], None],
    ) -> None:
        self._chain_id = bytes.fromhex(client.chain_id)
        self._store, self._lifetime_ms, self._finish_call = store, lifetime_ms, finish_call
        self._state = ChainState(client, channel)
        self._stream = SubmitStream(channel, self._chain_id, self._handle_result, self._drop_call)
        self._queue: deque[Call] = deque()
        self._executed: deque[tuple[Call, proto.PaymentResult]] = deque()
        self._nonces = itertools.count(secrets.randbits(63))
        self._has_calls = asyncio.Event()
        self._fetching: dict[bytes, list[tuple[Call, EncodedOrder]]] = {}
        self._last_error = ""
        self._tasks: set[asyncio.Task[None]] = set()
        self.start_task(self._stream.run())
        self.start_task(self._commit_batches())

    def start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        """Run `coroutine` until `close`."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def close(self) -> None:
        """Stop every task, without finishing the calls."""
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def get_last_error(self) -> str:
        """Return the failure that delays calls now, if any."""
        return self._stream.last_error or self._last_error

    def enqueue_call(self, call: Call) -> None:
        """Queue `call` for the next transaction."""
        self._queue.append(call)
        self._has_calls.set()

    def _drop_call(self, call: Call) -> None:
        self._finish_call(call, call.create_undecided_result(self.get_last_error()))

    async def _commit_batches(self) -> None:
        while True:
            while not (self._queue or self._executed):
                self._has_calls.clear()
                await self._has_calls.wait()
            calls = _pop_items(self._queue, MAX_BATCH_SIZE)
            executed = _pop_items(self._executed, MAX_EXECUTION_BATCH_SIZE)
            try:
                transaction = await self._commit_batch(calls, executed)
            except Exception as error:
                if is_busy(error):
                    self._last_error = "another process holds the store's lock"
                    self._queue.extendleft(reversed(calls))
                    self._executed.extend(executed)
                else:
                    for call in calls + [call for call, _ in executed]:
                        self._finish_call(call, error)
                continue
            for call, result in executed:
                self._finish_call(call, convert_result(call.key, call.id, result))
            for call in transaction.sends:
                self._stream.send(call)
            for call, answer in transaction.answers:
                self._finish_call(call, answer)
            for call, order in transaction.fetches:
                if order.counter_id not in self._fetching:
                    self._fetching[order.counter_id] = []
                    self.start_task(self._fetch_state(order.counter_id))
                self._fetching[order.counter_id].append((call, order))

    async def _commit_batch(
        self, calls: list[Call], executed: list[tuple[Call, proto.PaymentResult]]
    ) -> _Transaction:
        executions = [(call.key, call.id, result.SerializeToString()) for call, result in executed]
        async with self._store.open_transaction():
            rows = self._store.read_rows([call.key for call in calls])
            transaction = _Transaction(rows, self._state.get_time_ms())
            for call in calls:
                self._advance_call(call, transaction)
            sequences = transaction.next_sequences
            commit = self._store.commit_changes(transaction.changed_rows, executions, sequences)
            await self._sign_drafts(dict(sequences))
            await commit
        return transaction

    async def _sign_drafts(self, next_sequences: dict[bytes, int]) -> None:
        """Sign the next batch during a commit, as if no other process used the store."""
        if (time_ms := self._state.get_time_ms()) is None:
            return
        for count, call in enumerate(list(itertools.islice(self._queue, MAX_BATCH_SIZE)), 1):
            order = call.order
            if order and order.counter_id in next_sequences:
                sequence = next_sequences[order.counter_id]
                next_sequences[order.counter_id] = sequence + 1
                call.draft = sequence, *self._sign_payment(order, sequence, order.flags, time_ms)
            if count % DRAFTS_PER_STEP == 0:
                await asyncio.sleep(0)

    def _advance_call(self, call: Call, transaction: _Transaction) -> None:
        key, order, row = call.key, call.order, transaction.rows.get(call.key)
        draft, call.draft = call.draft, None
        if row and order and row.digest not in (None, order.digest):
            fields = "account, action, reference or max_fee"
            message = f"idempotency_key {key!r} is stored with another {fields}"
            transaction.answers.append((call, IdempotencyConflictError(message)))
            return
        # Another call may have replaced the payment that this one found to be void.
        result = call.result if row and row.id == call.id else None
        if row and row.result is not None:
            result = proto.PaymentResult.FromString(row.result)
        elif row and result and (not order or _is_hold_ended(order, result)):
            if order:
                result.reason = proto.REASON_NOT_PERMITTED
            transaction.set_row(key, Row(row.digest, row.id, b"", result.SerializeToString()))
        elif call.is_abandoned():
            transaction.answers.append((call, call.create_undecided_result("")))
            return
        elif row and not result:
            call.id, call.payment, call.result = row.id, row.payment, None
            transaction.sends.append(call)
            return
        elif order:
            self._sign_order(call, order, draft, transaction)
            return
        else:
            row, result = transaction.set_row(key, Row(None, b"", b"", b"")), proto.PaymentResult()
        transaction.answers.append((call, convert_stored_result(key, row.id, result)))

    def _allocate_sequence(
        self, call: Call, order: EncodedOrder, transaction: _Transaction
    ) -> tuple[int, int] | None:
        """Return a sequence number and its flags, or None if that needs a fetch."""
        if allocation := call.exact_sequence:
            call.exact_sequence = None
            return allocation
        if not order.flags & ALLOW_GAPS:
            return (0, order.flags) if order.counter is Counter.HOLD else None
        counter_id = order.counter_id
        if (sequence := transaction.next_sequences.get(counter_id)) is None:
            sequence = self._state.get_next_sequence(counter_id)
            if sequence is None or sequence >= MAX_GAP_SEQUENCE:
                return None
            sequence = max(sequence, self._store.read_next_sequence(counter_id))
        transaction.next_sequences[counter_id] = sequence + 1
        # With gaps, a payment that is refused or never sent cannot block its successors.
        return sequence, order.flags

    def _sign_order(
        self,
        call: Call,
        order: EncodedOrder,
        draft: tuple[int, bytes, bytes] | None,
        transaction: _Transaction,
    ) -> None:
        time_ms = transaction.time_ms
        if time_ms is None or not (allocation := self._allocate_sequence(call, order, transaction)):
            transaction.fetches.append((call, order))
            return
        sequence, flags = allocation
        if draft and flags & ALLOW_GAPS and draft[0] >= sequence:
            _, call.id, call.payment = draft
            transaction.next_sequences[order.counter_id] = draft[0] + 1
        else:
            call.id, call.payment = self._sign_payment(order, sequence, flags, time_ms)
        call.result = None
        transaction.set_row(call.key, Row(order.digest, call.id, call.payment, None))
        transaction.sends.append(call)

    def _sign_payment(
        self, order: EncodedOrder, sequence: int, flags: int, time_ms: int
    ) -> tuple[bytes, bytes]:
        """Return the id and the encoding of a new payment."""
        signer, max_fee = order.signer, order.max_fee
        if max_fee is None:
            max_fee = compute_default_max_fee(order.fee_count, self._state.fee)
        content = encode_content(
            signer.sender,
            sequence,
            time_ms + self._lifetime_ms,
            order.reference,
            max_fee,
            next(self._nonces),
            order.action,
            signer.encoded_keys,
            flags,
        )
        payment_id = blake3(self._chain_id + content).digest()
        return payment_id, content + signer.sign_id(payment_id)

    async def _fetch_state(self, counter_id: bytes) -> None:
        """Read what the waiting calls of one counter need, and queue them again."""
        waiting, has_counter = self._fetching[counter_id], True
        failure: Exception | None = None
        try:
            await self._state.fetch_rules()
            for call, order in waiting:
                has_counter = has_counter and await self._fetch_sequence(call, order)
            self._last_error = ""
        except AccessError as error:
            failure = error
        except ApiError as error:
            self._last_error = str(error)
            await asyncio.sleep(RETRY_DELAY_S)
        except Exception as error:
            failure = error
        for call, order in self._fetching.pop(counter_id):
            if failure or not has_counter:
                reason = "not_permitted" if order.counter is Counter.GRANT else "unknown_sender"
                self._finish_call(call, failure or Result(call.key, "refused", None, reason=reason))
            else:
                self.enqueue_call(call)

    async def _fetch_sequence(self, call: Call, order: EncodedOrder) -> bool:
        """Return False if the order's account or grant does not exist."""
        if order.counter is Counter.HOLD:
            return True
        if order.flags & ALLOW_GAPS:
            sequence = await self._state.fetch_next_sequence(order)
            if sequence is None or sequence < MAX_GAP_SEQUENCE:
                return sequence is not None
            self._state.forget_sequence(order.counter_id)
            if sequence < EXHAUSTED_SEQUENCE:
                call.exact_sequence = sequence, order.flags & ~ALLOW_GAPS
                return True
        if (sequence := await self._state.fetch_named_sequence(order)) is not None:
            call.exact_sequence = sequence, HAS_NAMED_COUNTER
        return sequence is not None

    def _handle_result(self, call: Call, result: proto.PaymentResult) -> None:
        status = result.status
        if status in EXECUTED_STATUSES:
            call.result = result
            self._executed.append((call, result))
            self._has_calls.set()
            return
        if status in VOID_STATUSES:
            if call.order:
                self._state.forget_sequence(call.order.counter_id)
            if status == proto.PAYMENT_STATUS_EXPIRED:
                self._state.forget_rules()
            call.result = result
            self.enqueue_call(call)
            return
        if not (call.result and call.result.status == proto.PAYMENT_STATUS_DEBITED):
            call.result = result
        if result.reason == proto.REASON_FEE_TOO_HIGH:
            self._state.forget_rules()
        if call.is_abandoned() or not _can_resend_help(call, result):
            self._finish_call(call, call.create_undecided_result("a resend cannot help now"))
            return
        delay_s = max(result.retry_after_ms / 1000 or RETRY_DELAY_S, MIN_RESEND_DELAY_S)
        asyncio.get_running_loop().call_later(delay_s, self._stream.send, call)


def _pop_items(queue: deque[T], max_count: int) -> list[T]:
    return [queue.popleft() for _ in range(min(len(queue), max_count))]


def _is_hold_ended(order: EncodedOrder, result: proto.PaymentResult) -> bool:
    """Return whether another capture or void has used the hold's only sequence number."""
    return order.counter is Counter.HOLD and result.status == proto.PAYMENT_STATUS_SUPERSEDED


def _can_resend_help(call: Call, result: proto.PaymentResult) -> bool:
    """Return whether the payment may yet run, or become void and be replaced by one that can."""
    if result.status != proto.PAYMENT_STATUS_REFUSED:
        return result.status != proto.PAYMENT_STATUS_PRUNED
    if result.retry_after_ms or not call.order or result.reason == proto.REASON_DROPPED:
        return True
    if result.reason == proto.REASON_FEE_TOO_HIGH:
        return call.order.max_fee is None
    # Signatures are deterministic, so other ones mean that the caller now has other keys.
    return result.reason == proto.REASON_BAD_SIGNATURE and not call.payment.endswith(
        call.order.signer.sign_id(call.id)
    )
