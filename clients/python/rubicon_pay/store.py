"""The SQLite file of signed payments. `docs/integration/idempotency.md` has its format."""

import asyncio
import contextlib
import itertools
import json
import os
import sqlite3
import time
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, TypeVar

T = TypeVar("T")

APPLICATION_ID = 0x52554250
FORMAT_VERSION = 1
BUSY_TIMEOUT_S = 0.25
BUSY_RETRY_DELAY_S = 0.01
DELETE_BATCH_SIZE = 4096
_SETTINGS = (
    "journal_mode = WAL",
    "synchronous = FULL",
    "fullfsync = ON",
    "temp_store = MEMORY",
    "cache_size = -32768",
    "wal_autocheckpoint = 16384",
)
_SCHEMA = (
    "chain (id BLOB NOT NULL)",
    "accounts (address BLOB PRIMARY KEY, next_sequence INTEGER NOT NULL) WITHOUT ROWID",
    """orders (number INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, digest BLOB, id BLOB,
        payment BLOB, result BLOB, decided_at_ms INTEGER)""",
)


class Row(NamedTuple):
    """The state of one idempotency key. A key that was cancelled before use has only `result`."""

    digest: bytes | None
    id: bytes
    payment: bytes
    result: bytes | None
    """An encoded PaymentResult, once the key is decided."""


def is_busy(error: BaseException) -> bool:
    """Return whether another connection held the store's lock."""
    return getattr(error, "sqlite_errorcode", 0) & 0xFF == sqlite3.SQLITE_BUSY


class Store:
    """One connection. It waits for locks and for the disk in a thread, outside the event loop."""

    def __init__(self, path: Path) -> None:
        self._path = path
        # A signed payment is valid for whoever reads it. Opening an existing file here would
        # release the POSIX locks of this process's other connections.
        with contextlib.suppress(FileExistsError):
            os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600))
        self._connection = sqlite3.connect(
            path.absolute(), BUSY_TIMEOUT_S, isolation_level=None, check_same_thread=False
        )
        self._executor = ThreadPoolExecutor(1, "rubicon-store")
        self._lock = asyncio.Lock()

    async def initialize(self, chain_id: bytes, timeout_s: float) -> None:
        """Create the tables. Raise ValueError if the file has another format or chain."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                return await self._run_in_thread(lambda: self._create_tables(chain_id))
            except sqlite3.OperationalError as error:
                if not is_busy(error) or time.monotonic() > deadline:
                    raise
                await asyncio.sleep(BUSY_RETRY_DELAY_S)

    def _create_tables(self, chain_id: bytes) -> None:
        execute = self._connection.execute
        header = execute(
            "SELECT * FROM pragma_application_id, pragma_user_version, "
            "(SELECT count(*) FROM sqlite_schema)"
        ).fetchone()
        if header != (0, 0, 0) and header[:2] != (APPLICATION_ID, FORMAT_VERSION):
            raise ValueError(
                f"{self._path} has application_id {header[0]} and user_version {header[1]}; "
                f"expected a payment store with {APPLICATION_ID} and {FORMAT_VERSION}"
            )
        for setting in _SETTINGS:
            execute(f"PRAGMA {setting}").fetchall()
        with self._connection:
            execute("BEGIN IMMEDIATE")
            for table in _SCHEMA:
                execute(f"CREATE TABLE IF NOT EXISTS {table}")
            # These writes also sync a commit whose process was killed before its own sync.
            execute(f"PRAGMA application_id = {APPLICATION_ID}")
            execute(f"PRAGMA user_version = {FORMAT_VERSION}")
            execute("INSERT INTO chain SELECT ? WHERE NOT EXISTS (SELECT * FROM chain)", [chain_id])
            if (stored_id := execute("SELECT id FROM chain").fetchone()[0]) != chain_id:
                raise ValueError(
                    f"{self._path} belongs to chain {stored_id.hex()}, "
                    f"but the gateway serves {chain_id.hex()}"
                )

    def _run_in_thread(self, function: Callable[[], T]) -> asyncio.Future[T]:
        return asyncio.get_running_loop().run_in_executor(self._executor, function)

    @contextlib.asynccontextmanager
    async def open_transaction(self) -> AsyncIterator[None]:
        """Exclude every other writer. The block must commit, or raise."""
        async with self._lock:
            try:
                await self._run_in_thread(lambda: self._connection.execute("BEGIN IMMEDIATE"))
                yield
            except BaseException:
                await asyncio.shield(self._run_in_thread(self._connection.rollback))
                raise

    def read_rows(self, keys: list[str]) -> dict[str, Row]:
        """Return the rows of those `keys` that exist."""
        rows = self._connection.execute(
            "SELECT key, digest, id, payment, result FROM orders "
            "WHERE key IN (SELECT value FROM json_each(?))",
            [json.dumps(keys, ensure_ascii=False)],
        )
        return {row[0]: Row._make(row[1:]) for row in rows}

    def read_next_sequence(self, counter_id: bytes) -> int:
        """Return the number after the last one that any process allocated for the counter."""
        query = "SELECT next_sequence FROM accounts WHERE address = ?"
        row = self._connection.execute(query, [counter_id]).fetchone()
        return int(row[0]) if row else 0

    def commit_changes(
        self,
        rows: dict[str, Row],
        executions: list[tuple[str, bytes, bytes]],
        next_sequences: dict[bytes, int],
    ) -> asyncio.Future[None]:
        """Write and commit in the thread. An execution is a key, a payment's id and its result."""
        now_ms = time.time_ns() // 1_000_000

        def write_changes() -> None:
            self._execute_in_bulk(
                "INSERT INTO orders (key, digest, id, payment, result, decided_at_ms) VALUES {} "
                "ON CONFLICT (key) DO UPDATE SET id = excluded.id, payment = excluded.payment, "
                "result = excluded.result, decided_at_ms = excluded.decided_at_ms",
                [(key, *row, None if row.result is None else now_ms) for key, row in rows.items()],
            )
            self._execute_in_bulk(
                "UPDATE orders SET payment = x'', result = column3, decided_at_ms = column4 "
                "FROM (VALUES {}) WHERE key = column1 AND id = column2 AND result IS NULL",
                [(*execution, now_ms) for execution in executions],
            )
            self._execute_in_bulk("REPLACE INTO accounts VALUES {}", list(next_sequences.items()))
            self._connection.commit()

        return self._run_in_thread(write_changes)

    def _execute_in_bulk(self, statement: str, rows: Sequence[Sequence[object]]) -> None:
        """Insert `rows` for the braces. `executemany` would wait for the GIL after each row."""
        start = 0
        while start < len(rows):
            # Powers of two keep the number of prepared statements small.
            count = 1 << (len(rows) - start).bit_length() - 1
            placeholders = ", ".join([f"({', '.join('?' * len(rows[0]))})"] * count)
            values = list(itertools.chain.from_iterable(rows[start : start + count]))
            self._connection.execute(statement.format(placeholders), values)
            start += count

    async def list_undecided_keys(self) -> list[str]:
        """Return the keys that have a signed payment and no result, oldest first."""
        query = "SELECT key FROM orders WHERE result IS NULL ORDER BY number"

        def read_keys() -> list[str]:
            # A connection of its own does not delay payments during the scan.
            with contextlib.closing(sqlite3.connect(self._path.absolute())) as connection:
                return [key for (key,) in connection.execute(query)]

        return await asyncio.to_thread(read_keys)

    async def delete_decided_keys(self, before_ms: int) -> int:
        """Delete the keys that were decided before `before_ms`, and return their count."""
        statement = (
            "DELETE FROM orders WHERE number IN "
            f"(SELECT number FROM orders WHERE decided_at_ms < ? LIMIT {DELETE_BATCH_SIZE})"
        )
        total_count = 0
        while True:
            async with self.open_transaction():
                cursor = await self._run_in_thread(
                    lambda: self._connection.execute(statement, [before_ms])
                )
                await self._run_in_thread(self._connection.commit)
            total_count += cursor.rowcount
            if cursor.rowcount < DELETE_BATCH_SIZE:
                return total_count

    async def close(self) -> None:
        """Close the connection, after any statement that is running."""
        await self._run_in_thread(self._connection.close)
        self._executor.shutdown()
