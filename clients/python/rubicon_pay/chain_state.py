"""Caches what signing needs from the chain: the fee, the time and sequence numbers."""

import asyncio
import math
import time
from collections import OrderedDict

import grpc

from .actions import BaseAction
from .client import Client
from .errors import ApiError
from .generated.rubicon_pb2 import GetAccountRequest, GetAccountResponse
from .orders import Signer
from .stream import SERVICE_PATH

MAX_RULES_AGE_S = 5
# Well within the 90 s for which collators can prove who else used a sequence number.
MAX_SEQUENCE_AGE_S = 30
MAX_CACHED_SEQUENCES = 100_000
MAX_CONCURRENT_READS = 64
READ_TIMEOUT_S = 10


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

    def get_next_sequence(self, sender: bytes) -> int | None:
        """Return the sender's recent next sequence number, or None if it needs a fetch."""
        sequence, fetch_time = self._sequences.get(sender, (0, -math.inf))
        return sequence if time.monotonic() - fetch_time < MAX_SEQUENCE_AGE_S else None

    def forget_sequence(self, sender: bytes) -> None:
        """Make the next payment of `sender` read its account."""
        self._sequences.pop(sender, None)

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

    async def fetch_next_sequence(self, sender: bytes) -> int | None:
        """Return the next sequence number, or None if the account does not exist."""
        if (sequence := self.get_next_sequence(sender)) is not None:
            return sequence
        request = GetAccountRequest(address=sender, allow_stale=True)
        try:
            async with self._read_slots:
                account: GetAccountResponse = await self._get_account(
                    request, timeout=READ_TIMEOUT_S
                )
        except grpc.aio.AioRpcError as error:
            raise ApiError(
                f"GetAccount failed with {error.code().name}: {error.details()}"
            ) from None
        if not account.exists:
            return None
        self._sequences[sender] = account.next_sequence, time.monotonic()
        self._sequences.move_to_end(sender)
        if len(self._sequences) > MAX_CACHED_SEQUENCES:
            self._sequences.popitem(last=False)
        return account.next_sequence

    async def fetch_named_sequence(self, signer: Signer, action: BaseAction | None) -> int:
        """Return the next number of the counter of `action`, or else of the key counter."""
        async with self._read_slots:
            account = await asyncio.to_thread(
                self._client.get_account, signer.account, allow_stale=True
            )
        return action.get_named_sequence(account) if action else account["next_key_sequence"]
