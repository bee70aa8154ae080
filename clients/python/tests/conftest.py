"""The devnet that each test module gets."""

import contextlib
import os
import socket
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from rubicon_pay import Client


@contextlib.contextmanager
def run_devnet(directory: Path, *flags: str) -> Iterator[tuple[Client, Path]]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = [os.environ["RUBICON"], "devnet", f"--data-dir={directory}", f"--api-port={port}"]
    with subprocess.Popen([*command, *flags], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            assert any(line.startswith("ready") for line in process.stdout)
            yield Client(f"http://127.0.0.1:{port}"), directory / "accounts"
        finally:
            process.terminate()
            process.communicate()


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Client, Path]]:
    """Yield a client of a new devnet, and the directory of its funded keys."""
    with run_devnet(tmp_path_factory.mktemp("devnet")) as started:
        yield started


@pytest.fixture
def private_devnet(tmp_path: Path) -> Iterator[tuple[tuple[Client, Path], Callable[[str], str]]]:
    """Yield a devnet that requires read tokens, and a function that creates an account's token."""

    def run_command(*arguments: str) -> str:
        return subprocess.check_output([os.environ["RUBICON"], *arguments], text=True).strip()

    key_path = tmp_path / "tokens.key"
    flag = f"--read-token-key={run_command('keygen', f'--output={key_path}')}"
    with run_devnet(tmp_path / "devnet", flag, "--shards=2", "--validators=1") as started:
        arguments = ["token", f"--key={key_path}", f"--chain-id={started[0].chain_id}"]
        yield started, lambda account: run_command(*arguments, f"--account={account}")
