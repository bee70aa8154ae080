"""Pays each idempotency key at most once (`docs/integration/idempotency.md`)."""

import asyncio
import contextlib
import itertools
import os
import threading
import time
from collections import OrderedDict, deque
from collections.abc import AsyncIterator, Coroutine, Iterable, Iterator
from pathlib import Path
from typing import Self, TypeVar

from .client import Client
from .orders import EncodedOrder, Order, check_idempotency_key
from .pipeline import Call, Pipeline
from .results import Result
from .store import Store
from .stream import open_channel

__all__ = ["AsyncPayer", "Payer", "Result"]

T = TypeVar("T")

DEFAULT_URL = "http://127.0.0.1:7700"
# What a pending order occupies besides the copies of its action.
CALL_OVERHEAD_BYTES = 1200
TIMEOUT_INTERVAL_S = 0.1
MAX_LIFETIME_S = 23 * 3600
MIN_LIFETIME_S = 3
CHUNK_SIZE = 256
# How many orders `pay_all` reads beyond the oldest one without a result.
MAX_READ_AHEAD = 65_536


class AsyncPayer:
    """Pays through one gateway, which it trusts. Use it in `async with`, on one event loop."""

    def __init__(
        self,
        store_path: str | os.PathLike[str],
        url: str = DEFAULT_URL,
        *,
        chain_id: str | None = None,
        token: str | None = None,
        timeout_s: float = 60,
        lifetime_s: float = 30,
        max_pending_mib: float = 32,
    ) -> None:
        """A call ends after `timeout_s`, and a signed payment expires after `lifetime_s`.

        Calls wait while the pending orders occupy `max_pending_mib`.
        """
        if not (MIN_LIFETIME_S <= lifetime_s <= MAX_LIFETIME_S):
            raise ValueError(
                f"lifetime_s is {lifetime_s}; expected {MIN_LIFETIME_S} to {MAX_LIFETIME_S}"
            )
        if not (timeout_s > 0 and max_pending_mib > 0):
            raise ValueError(
                f"timeout_s is {timeout_s} and max_pending_mib is {max_pending_mib}; "
                "expected positive numbers"
            )
        self._store_path, self._url, self._chain_id = Path(store_path).absolute(), url, chain_id
        self._timeout_s, self._lifetime_ms = timeout_s, int(1000 * lifetime_s)
        self._free_bytes = max_pending_mib * 2**20
        # Both are in the order of their deadlines.
        self._unanswered: OrderedDict[Call, None] = OrderedDict()
        self._waiting: OrderedDict[Call, asyncio.Future[None]] = OrderedDict()
        self._token, self._is_open = token, False

    async def __aenter__(self) -> Self:
        """Open the store. Raise ApiError if the gateway is unreachable or has another chain."""
        async with contextlib.AsyncExitStack() as stack:
            channel = await stack.enter_async_context(open_channel(self._url))
            self.client = await asyncio.to_thread(Client, self._url, self._chain_id, self._token)
            self._store = Store(self._store_path)
            stack.push_async_callback(self._store.close)
            await self._store.initialize(bytes.fromhex(self.client.chain_id), self._timeout_s)
            self._pipeline = Pipeline(
                self.client, channel, self._store, self._lifetime_ms, self._finish_call
            )
            stack.push_async_callback(self._pipeline.close)
            self._pipeline.start_task(self._enforce_timeouts())
            self._resources = stack.pop_all()
        self._loop, self._is_open = asyncio.get_running_loop(), True
        return self

    async def __aexit__(self, *_: object) -> None:
        """Answer the pending calls as undecided, and close the store."""
        self._is_open = False
        while self._unanswered:
            self._abandon_call(next(iter(self._unanswered)), "the payer was closed")
        await self._resources.aclose()

    async def pay(self, order: Order) -> Result:
        """Pay `order` unless its key has been paid, and return the key's result.

        Raise IdempotencyConflictError if the key is stored with other content. After any other
        exception, and while `is_debited` is None, retry with the same key.
        """
        return await (await self.submit(order))

    async def submit(self, order: Order) -> asyncio.Future[Result]:
        """Like `pay`, but wait only for capacity, and return the future of the result."""
        return await self._start_call(order.idempotency_key, EncodedOrder(order))

    async def pay_all(self, orders: Iterable[Order]) -> AsyncIterator[Result]:
        """Pay `orders` concurrently, and yield their results in the same order."""
        futures: deque[asyncio.Future[Result]] = deque()
        try:
            for count, order in enumerate(orders, 1):
                futures.append(await self.submit(order))
                if count % CHUNK_SIZE == 0:
                    await asyncio.sleep(0)
                while futures and (futures[0].done() or len(futures) >= MAX_READ_AHEAD):
                    yield await futures.popleft()
            while futures:
                yield await futures.popleft()
        finally:
            _cancel_futures(futures)

    async def cancel(self, idempotency_key: str) -> Result:
        """Decide a key without signing: its stored payment runs, or the key becomes `cancelled`.

        It takes until that payment has run or expired.
        """
        return await (await self._start_call(idempotency_key, None))

    async def list_undecided_keys(self) -> list[str]:
        """Return the keys whose payment has no stored result. Retry or cancel each."""
        self._check_open()
        return await self._store.list_undecided_keys()

    async def delete_decided_keys(self, before_ms: int) -> int:
        """Forget the keys decided before the Unix time `before_ms`. They would pay again."""
        self._check_open()
        return await self._store.delete_decided_keys(before_ms)

    def _check_open(self) -> None:
        if not self._is_open:
            raise RuntimeError("the payer is closed; use it inside `async with`")

    async def _start_call(self, key: str, order: EncodedOrder | None) -> asyncio.Future[Result]:
        self._check_open()
        check_idempotency_key(key)
        call = Call(key, order, self._loop.create_future(), time.monotonic() + self._timeout_s)
        self._unanswered[call] = None
        if self._free_bytes > 0 and not self._waiting:
            self._admit_call(call)
            return call.future
        admission = self._waiting[call] = self._loop.create_future()
        try:
            await admission
        except asyncio.CancelledError:
            call.future.cancel()
            raise
        return call.future

    def _admit_call(self, call: Call) -> None:
        call.byte_count = CALL_OVERHEAD_BYTES + (2 * len(call.order.action) if call.order else 0)
        self._free_bytes -= call.byte_count
        self._pipeline.enqueue_call(call)

    def _finish_call(self, call: Call, answer: Result | Exception) -> None:
        self._unanswered.pop(call, None)
        if not call.future.done():
            if isinstance(answer, Exception):
                call.future.set_exception(answer)
            else:
                call.future.set_result(answer)
        self._free_bytes += call.byte_count
        while self._waiting and self._free_bytes > 0:
            next_call, admission = self._waiting.popitem(last=False)
            if not admission.done():
                self._admit_call(next_call)
                admission.set_result(None)

    def _abandon_call(self, call: Call, message: str) -> None:
        """Answer `call`. If it was admitted, it holds its capacity until the pipeline drops it."""
        del self._unanswered[call]
        if not call.future.done():
            call.future.set_result(call.create_undecided_result(message))
        if (admission := self._waiting.pop(call, None)) and not admission.done():
            admission.set_result(None)

    async def _enforce_timeouts(self) -> None:
        while True:
            await asyncio.sleep(TIMEOUT_INTERVAL_S)
            now, error = time.monotonic(), self._pipeline.get_last_error()
            message = f"no decision within {self._timeout_s} s" + (f": {error}" if error else "")
            while self._unanswered and (call := next(iter(self._unanswered))).deadline <= now:
                self._abandon_call(call, message)


def _cancel_futures(futures: Iterable[asyncio.Future[Result]]) -> None:
    for future in futures:
        if not future.cancel() and not future.cancelled():
            # Otherwise asyncio logs each exception that was not retrieved.
            future.exception()


class Payer:
    """An AsyncPayer on a thread of its own, for any number of threads, until `close`."""

    def __init__(
        self,
        store_path: str | os.PathLike[str],
        url: str = DEFAULT_URL,
        *,
        chain_id: str | None = None,
        token: str | None = None,
        timeout_s: float = 60,
        lifetime_s: float = 30,
        max_pending_mib: float = 32,
    ) -> None:
        """Open the store. See AsyncPayer."""
        self._payer = AsyncPayer(
            store_path,
            url,
            chain_id=chain_id,
            token=token,
            timeout_s=timeout_s,
            lifetime_s=lifetime_s,
            max_pending_mib=max_pending_mib,
        )
        self._loop, self._process_id = asyncio.new_event_loop(), os.getpid()
        self._is_closed = False
        self._close_lock = threading.Lock()
        self._thread = threading.Thread(target=self._loop.run_forever, name="rubicon", daemon=True)
        self._thread.start()
        try:
            self.client = self._run_coroutine(self._payer.__aenter__()).client
        except BaseException:
            self._stop_thread()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Answer the pending calls as undecided, and close the store."""
        with self._close_lock:
            was_closed, self._is_closed = self._is_closed, True
        if not was_closed and self._process_id == os.getpid():
            asyncio.run_coroutine_threadsafe(self._close_payer(), self._loop).result()
            self._stop_thread()

    async def _close_payer(self) -> None:
        await self._payer.__aexit__()
        # Their threads would wait forever once the loop has stopped.
        if other_calls := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(other_calls)

    def _stop_thread(self) -> None:
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def _run_coroutine(self, coroutine: Coroutine[None, None, T]) -> T:
        with self._close_lock:
            if self._is_closed or self._process_id != os.getpid():
                coroutine.close()
                raise RuntimeError("the payer is closed, or was opened before a fork")
            future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()

    def pay(self, order: Order) -> Result:
        """See `AsyncPayer.pay`."""
        return self._run_coroutine(self._payer.pay(order))

    def pay_all(self, orders: Iterable[Order]) -> Iterator[Result]:
        """See `AsyncPayer.pay_all`. It reads 256 orders at a time, in the caller's thread."""
        futures: deque[asyncio.Future[Result]] = deque()

        async def exchange_chunk(chunk: list[Order]) -> list[asyncio.Future[Result]]:
            for order in chunk:
                futures.append(await self._payer.submit(order))
            if futures and (not chunk or len(futures) >= MAX_READ_AHEAD):
                await asyncio.wait([futures[0]])
            done_futures = []
            while futures and futures[0].done():
                done_futures.append(futures.popleft())
            return done_futures

        iterator = iter(orders)
        try:
            while (chunk := list(itertools.islice(iterator, CHUNK_SIZE))) or futures:
                for future in self._run_coroutine(exchange_chunk(chunk)):
                    yield future.result()
        finally:
            with self._close_lock:
                if not self._is_closed:
                    self._loop.call_soon_threadsafe(_cancel_futures, futures)

    def cancel(self, idempotency_key: str) -> Result:
        """See `AsyncPayer.cancel`."""
        return self._run_coroutine(self._payer.cancel(idempotency_key))

    def list_undecided_keys(self) -> list[str]:
        """See `AsyncPayer.list_undecided_keys`."""
        return self._run_coroutine(self._payer.list_undecided_keys())

    def delete_decided_keys(self, before_ms: int) -> int:
        """See `AsyncPayer.delete_decided_keys`."""
        return self._run_coroutine(self._payer.delete_decided_keys(before_ms))
