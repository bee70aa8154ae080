"""Each key pays once while payers and the gateway are killed or paused."""

import asyncio
import contextlib
import os
import random
import signal
import socket
import sqlite3
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from processes import Devnet, find_processes, pause_processes, wait_until
from rubicon_pay import ApiError, Order, Signer, get_address, read_key_file
from rubicon_pay.payer import AsyncPayer, Payer

# An environment that has only the wheel and its dependencies.
PACKAGE_PYTHON = os.environ.get("PACKAGE_PYTHON", sys.executable)


class Scenario:
    """Processes that pay one recipient from one account, through one store."""

    def __init__(self, devnet: Devnet, directory: Path) -> None:
        self.client, self.url = devnet[0], devnet[0].url
        self.key_path, self.store_path = devnet[1] / "0.key", directory / "payments.db"
        self.signer = Signer(read_key_file(self.key_path))
        self.recipient = get_address(Ed25519PrivateKey.generate())
        self.processes: list[subprocess.Popen[str]] = []
        self.ids: dict[str, str] = {}

    def start_payer(self, start: int, end: int) -> subprocess.Popen[str]:
        script = Path(__file__).with_name("payer_process.py")
        arguments = [script, self.url, self.store_path, self.key_path, self.recipient, start, end]
        command = [PACKAGE_PYTHON, *map(str, arguments)]
        with self.get_output_path(len(self.processes)).open("w") as output:
            self.processes.append(subprocess.Popen(command, stdout=output, text=True))
        return self.processes[-1]

    def get_output_path(self, process_index: int) -> Path:
        return self.store_path.with_name(f"output-{process_index}")

    def read_results(self, process: subprocess.Popen[str]) -> None:
        """Check that each result is `settled`, with the id that every other process reported."""
        assert process.wait() in (0, -signal.SIGKILL)
        output = self.get_output_path(self.processes.index(process)).read_text()
        for line in output.split("\n")[:-1]:
            key, status, payment_id = line.split()
            assert (status, payment_id) == ("settled", self.ids.setdefault(key, payment_id))

    def count_rows(self, column: str) -> int:
        # Until a payer has created the store, it has no rows.
        with (
            contextlib.suppress(sqlite3.OperationalError),
            contextlib.closing(sqlite3.connect(self.store_path)) as connection,
        ):
            return int(connection.execute(f"SELECT count({column}) FROM orders").fetchone()[0])
        return 0

    def wait_for_rows(self, column: str, count: int) -> None:
        wait_until(lambda: self.count_rows(column) >= count)

    def get_balance(self) -> int | None:
        with contextlib.suppress(ApiError):
            return int(self.client.get_account(self.recipient)["balance"])
        return None

    def check_paid_once(self, order_count: int) -> None:
        assert len(self.ids) == order_count
        # It runs after every earlier payment of the account, or supersedes it.
        with Payer(self.store_path, self.client.url) as payer:
            assert payer.pay(Order("last", self.signer, [(self.recipient, 1)])).is_debited
        assert self.get_balance() == order_count * (order_count + 1) // 2 + 1


@pytest.fixture
def scenario(devnet: Devnet, tmp_path: Path) -> Iterator[Scenario]:
    scenario = Scenario(devnet, tmp_path)
    yield scenario
    for process in scenario.processes:
        process.kill()
        process.communicate()


def test_example_of_the_manual_pays_once(scenario: Scenario, tmp_path: Path) -> None:
    page = (Path(__file__).parents[3] / "docs/integration/python.md").read_text()
    example = page.split("```python")[1].split("```")[0]
    example = example.replace("http://127.0.0.1:7700", scenario.url)
    example = example.replace("alice.key", str(scenario.key_path))
    command = [PACKAGE_PYTHON, "-c", example, scenario.recipient]
    for _ in range(2):
        assert subprocess.check_output(command, cwd=tmp_path, text=True) == "settled True\n"
    assert scenario.get_balance() == 250


def test_killed_payer_pays_each_key_once(scenario: Scenario) -> None:
    generator, order_count = random.Random(1), 0
    for round_index in range(8):
        process = scenario.start_payer(0, order_count + 1000)
        column = "result" if round_index % 3 == 2 else "id"
        scenario.wait_for_rows(column, order_count + generator.randint(1, 1000))
        process.kill()
        scenario.read_results(process)
        order_count += 1000
    scenario.read_results(scenario.start_payer(0, order_count))
    scenario.check_paid_once(order_count)


def test_processes_share_a_store_and_an_account(scenario: Scenario) -> None:
    processes = [scenario.start_payer(*keys) for keys in [(0, 4000), (2000, 6000), (0, 6000)]]
    scenario.wait_for_rows("result", 1)
    processes[0].kill()
    for process in processes:
        scenario.read_results(process)
    scenario.check_paid_once(6000)


def test_payer_outlives_a_killed_gateway(devnet: Devnet, scenario: Scenario) -> None:
    process = scenario.start_payer(0, 6000)
    scenario.wait_for_rows("id", 3000)
    assert scenario.count_rows("result") < 6000
    os.kill(find_processes(devnet, "gateway")[0], signal.SIGKILL)
    scenario.read_results(process)
    scenario.check_paid_once(6000)


def test_memory_is_bounded_and_calls_end_while_the_gateway_is_paused(
    devnet: Devnet, scenario: Scenario, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A recent read of the chain lets the payer sign during the pause.
    monkeypatch.setattr("rubicon_pay.chain_state.MAX_RULES_AGE_S", 3600)
    orders = [Order(f"{n}", scenario.signer, [(scenario.recipient, 1)]) for n in range(300)]

    async def pay_during_pause() -> None:
        path, url = scenario.store_path, scenario.url
        async with AsyncPayer(path, url, timeout_s=4, lifetime_s=3, max_pending_mib=0.1) as payer:
            while not (await payer.pay(orders[0])).is_debited:
                pass
            with pause_processes(devnet, "gateway"):
                results = await asyncio.gather(*map(payer.pay, orders[1:]))
                assert {(result.status, result.is_debited) for result in results} == {
                    ("unknown", None)
                }
                assert 10 < len(await payer.list_undecided_keys()) < 100

    asyncio.run(pay_during_pause())
    # The stored payments have expired by now.
    with Payer(scenario.store_path, scenario.url) as payer:
        assert {result.status for result in payer.pay_all(orders)} == {"settled"}
    assert scenario.get_balance() == 300


def test_backlog_passes_a_default_nginx_with_tls(
    scenario: Scenario, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    certificate_command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test "
        "-addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt"
    )
    subprocess.run(certificate_command.split(), cwd=tmp_path, check=True, capture_output=True)
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    config = (Path(__file__).parents[2] / "nginx-test.conf").read_text()
    config = config.replace("PORT", str(port)).replace("GATEWAY", scenario.url[len("http://") :])
    (tmp_path / "nginx.conf").write_text(config)
    monkeypatch.setenv("PATH", os.environ["PATH"] + ":/usr/sbin")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "tls.crt"))
    command = ["nginx", "-e", "error.log", "-c", "nginx.conf", "-p", str(tmp_path)]
    scenario.processes.append(subprocess.Popen(command, text=True))
    wait_until((tmp_path / "nginx.pid").exists)
    scenario.url = f"https://127.0.0.1:{port}"
    scenario.read_results(scenario.start_payer(0, 14_000))
    assert "too large" in (tmp_path / "error.log").read_text()
    scenario.check_paid_once(14_000)
