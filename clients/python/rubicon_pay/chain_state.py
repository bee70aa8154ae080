"""Caches what signing needs from the chain: the fee, the time and sequence numbers."""

import asyncio
import math
import time
from collections import OrderedDict

import grpc

from .actions import Counter
from .client import Client
from .errors import AccessError, ApiError
from .generated.rubicon_pb2 import GetAccountRequest, GetAccountResponse
from .orders import EncodedOrder
from .stream import SERVICE_PATH

MAX_RULES_AGE_S = 5
# Well within the 90 s for which collators can prove who else used a sequence number.
MAX_SEQUENCE_AGE_S = 30
MAX_CACHED_SEQUENCES = 100_000
MAX_CONCURRENT_READS = 64
READ_TIMEOUT_S = 10
_ACCESS_CODES = (grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED)


class ChainState:
    """Every `fetch_*` method raises ApiError if it gets no answer."""

    def __init__(self, client: Client, channel: grpc.aio.Channel) -> None:
        self._client = client
        self._get_account = channel.unary_unary(
            f"{SERVICE_PATH}/GetAccount",
            GetAccountRequest.SerializeToString,
            GetAccountResponse.FromString,
        )
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._rules_fetch: asyncio.Future[None] | None = None
        self._rules_time = -math.inf
        self._chain_time_ms = 0
        self._sequences: OrderedDict[bytes, tuple[int, float]] = OrderedDict()
        self.fee = 0

    def get_time_ms(self) -> int | None:
        """Return the estimated chain time, or None if it and `fee` need `fetch_rules`."""
        age_s = time.monotonic() - self._rules_time
        return self._chain_time_ms + int(1000 * age_s) if age_s < MAX_RULES_AGE_S else None

    def get_next_sequence(self, counter_id: bytes) -> int | None:
        """Return the counter's recent next sequence number, or None if it needs a fetch."""
        sequence, fetch_time = self._sequences.get(counter_id, (0, -math.inf))
        return sequence if time.monotonic() - fetch_time < MAX_SEQUENCE_AGE_S else None

    def forget_sequence(self, counter_id: bytes) -> None:
        """Make the counter's next payment read its account."""
        self._sequences.pop(counter_id, None)

    def forget_rules(self) -> None:
        """Make the next payment read the fee and the time."""
        self._rules_time = -math.inf

    async def fetch_rules(self) -> None:
        """Read the fee and the time, unless they are recent. Concurrent calls share one read."""
        if self.get_time_ms() is None:
            if not self._rules_fetch or self._rules_fetch.done():
                self._rules_fetch = asyncio.create_task(self._read_rules())
            await self._rules_fetch

    async def _read_rules(self) -> None:
        time_ms = await asyncio.to_thread(self._client.get_time_ms)
        # Until a restarted gateway can answer that, it has only the rules of the genesis.
        chain = await asyncio.to_thread(self._client.get_chain)
        self.fee, self._chain_time_ms = int(chain["fee"]), time_ms
        self._rules_time = time.monotonic()

    async def fetch_next_sequence(self, order: EncodedOrder) -> int | None:
        """Return the next number of the order's account or grant, or None if there is no such."""
        if (sequence := self.get_next_sequence(order.counter_id)) is not None:
            return sequence
        if order.named_action:
            sequence = await self.fetch_named_sequence(order)
        else:
            account = await self._read_account(order.signer.sender)
            sequence = account.next_sequence if account.exists else None
        if sequence is not None:
            self._sequences[order.counter_id] = sequence, time.monotonic()
            self._sequences.move_to_end(order.counter_id)
            if len(self._sequences) > MAX_CACHED_SEQUENCES:
                self._sequences.popitem(last=False)
        return sequence

    async def _read_account(self, address: bytes) -> GetAccountResponse:
        request = GetAccountRequest(address=address, allow_stale=True)
        token = self._client.token
        metadata = (("authorization", f"Bearer {token}"),) if token else None
        try:
            async with self._read_slots:
                account: GetAccountResponse = await self._get_account(
                    request, timeout=READ_TIMEOUT_S, metadata=metadata
                )
        except grpc.aio.AioRpcError as error:
            error_class = AccessError if error.code() in _ACCESS_CODES else ApiError
            message = f"GetAccount failed with {error.code().name}: {error.details()}"
            raise error_class(message) from None
        return account

    async def fetch_named_sequence(self, order: EncodedOrder) -> int | None:
        """Return the next number of the order's named counter, or else of the key counter.

        None means that the account or its grant does not exist. Only a freeze can create one.
        """
        async with self._read_slots:
            account = await asyncio.to_thread(
                self._client.get_account, order.signer.account, allow_stale=True
            )
        if not (account["exists"] or order.counter is Counter.CONTROL):
            return None
        action = order.named_action
        return action.get_named_sequence(account) if action else account["next_key_sequence"]
