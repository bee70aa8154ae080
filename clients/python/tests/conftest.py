"""The devnet that each test module gets."""

import os
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from rubicon_pay import Client


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Client, Path]]:
    """Yield a client of a new devnet, and the directory of its funded keys."""
    directory = tmp_path_factory.mktemp("devnet")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = [os.environ["RUBICON"], "devnet", f"--data-dir={directory}", f"--api-port={port}"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            assert any(line.startswith("ready") for line in process.stdout)
            yield Client(f"http://127.0.0.1:{port}"), directory / "accounts"
        finally:
            process.terminate()
            process.communicate()
