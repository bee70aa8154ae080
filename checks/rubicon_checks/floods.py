"""Slow and malformed connections to the ports of a run's own chain, beyond their limits (P10).

It runs as a process of its own, so that it does not delay the recorder's threads.
"""

import argparse
import asyncio
import json
import random
import resource
from collections import Counter
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from .inputs import read_topology

# Longer than the 10 s in which a server requires a request's body.
HOLD_DURATION_S = 12
UNFINISHED_BODY = b"POST /v1/payments HTTP/1.1\r\nhost: a\r\ncontent-length: 131072\r\n\r\n{"
UNREAD_EXPORT = b"GET /v1/shards/1/blocks?from=1&follow=true HTTP/1.1\r\nhost: a\r\n\r\n"


class Flood(NamedTuple):
    name: str
    address: str
    connection_count: int
    content: bytes


def list_floods(directory: Path) -> Iterator[Flood]:
    entries = {entry["name"]: entry for entry in read_topology(directory)}

    def get_api_address(name: str) -> str:
        return str(entries[name]["api_url"]).removeprefix("http://")

    yield Flood("unfinished_bodies", get_api_address("gateway-0"), 1500, UNFINISHED_BODY)
    yield Flood("unread_exports", get_api_address("gateway-0"), 20, UNREAD_EXPORT)
    for name in ("collator-0", "indexer-0"):
        yield Flood("idle_connections", get_api_address(name), 2500, b"")
    for name in ("collator-0", "verifier-0-0", "verifier-1-0", "verifier-2-0"):
        address = entries[name]["peer_address"]
        yield Flood("silent_peers", address, 200, b"")
        yield Flood("malformed_handshakes", address, 100, random.Random(name).randbytes(200))


async def repeat_connection(flood: Flood, delay_s: float, counts: Counter[str]) -> None:
    host, port = flood.address.rsplit(":", 1)
    await asyncio.sleep(delay_s)
    while True:
        try:
            _, writer = await asyncio.open_connection(host, int(port))
        except OSError:
            await asyncio.sleep(HOLD_DURATION_S / 4)
            continue
        counts[flood.name] += 1
        with closing(writer):
            writer.write(flood.content)
            await asyncio.sleep(HOLD_DURATION_S)


async def run_floods(directory: Path, duration_s: float) -> Counter[str]:
    """Returns the number of opened connections, by flood."""
    counts: Counter[str] = Counter()
    with suppress(TimeoutError):
        async with asyncio.timeout(duration_s), asyncio.TaskGroup() as group:
            for flood in list_floods(directory):
                for index in range(flood.connection_count):
                    delay_s = HOLD_DURATION_S * index / flood.connection_count
                    group.create_task(repeat_connection(flood, delay_s, counts))
    return counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="rubicon_checks.floods", description=__doc__)
    parser.add_argument("directory", type=Path, help="the run's directory")
    parser.add_argument("duration_s", type=float)
    arguments = parser.parse_args()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    print(json.dumps(asyncio.run(run_floods(arguments.directory, arguments.duration_s))))
