#!/usr/bin/env python3
"""Create a killed chain of a release from 0.3.0 on, which the tests of stored data start from.

Usage: scripts/create_chain_fixture.py RUBICON crates/rubicon/tests/fixtures/chain-RELEASE.tar.xz

It needs `pip install ./clients/python`. The archive holds:

    chain/           A devnet directory: 2 shards, 4 validators, a gateway and an indexer.
                     Ranges are open, and messages are in flight. Validator 3 and the indexer
                     were killed early. `verifier-1-0` and `verifier-2-0` lost their unsynced
                     writes, so they hold the last final master block only as notarized.
    keys/NAME.key    The key of each account.
    proofs/          Receipts and a balance proof, as the release issued them.
    blocks/N.jsonl   The export of the blocks of shard N that were final at the kill.
    expected.json    What the release reports after resuming and draining a copy of `chain/`.

From release 0.5.0 on, the chain also has an issuer, an account with two keys, two changes of the
fee, an index checkpoint, and a second epoch in which a joined host replaces validator 3. The
archive then also holds:

    checkpoint.json  The output of `rubicon checkpoint`.
    messages.parquet The export of the chain's archive at the kill.
    payouts.csv      A batch that was killed, with its journal. Some rows are journaled as settled,
                     some executed afterwards, and the others are signed but in no block.
    client-state/    The command line's state directory, with an idempotency key.

From release 0.7.0 on, the chain also has holds, a grant and a frozen account. Its replicas have
pruned their logs, and validators 0 to 2 restart from a snapshot, an address file and a change file.
"""

import contextlib
import itertools
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from rubicon_pay import Client, Payment, encode_address, read_key_file
from rubicon_pay.addresses import check_public_key

FIRST_PORT = 13700
API_URL = f"http://127.0.0.1:{FIRST_PORT}"
SHARD_COUNT = 2
OPENING_BALANCE = 1_000_000
# The name and shard of each account.
ACCOUNT_SHARDS = {"payer": 0, "payee": 1, "closed": 1, "forwarder": 1, "target": 0, "hot": 1}
# The further accounts of a chain that has reconfiguration.
LATER_ACCOUNT_SHARDS = {"issuer": 0, "fees": 1, "keyed": 1, "batch_payer": 0}
# The further accounts of a chain of protocol version 5.
VERSION_5_ACCOUNT_SHARDS = {"controller": 0, "customer": 0, "merchant": 1, "frozen": 1}
# Enough that the snapshot of shard 0 is not replaced after each change file.
IDLE_ACCOUNT_COUNT = 8000
# The accounts whose payments fill the logs.
FILLER_ACCOUNT_SHARDS = {f"filler_{index}": 0 for index in range(4)}
MAX_FILLER_PAYMENTS = 200
JOINED_HOST = "joined"
BATCH_ROW_COUNT = 36
# One account takes 15 credits, or sends 3 payments, per block.
LIMITS = "account_quota_work = 8\nmax_account_work = 60\n"
# Version 5 counts less work per payment: with these limits, one account sends 4 per block.
VERSION_5_LIMITS = "account_quota_work = 8\nmax_account_work = 12\n"
HOT_CREDIT_COUNT = 100
LIFETIME_MS = 600_000
TIMEOUT_S = 30

RECORD_HEADER = struct.Struct("<2sBBQ32sIQQ")
FINAL_BLOCK_KIND = 0
NOTARIZED_BLOCK_KIND = 2
SYNC_MARKER_KIND = 255


def send_request(path: str, body: str | None = None) -> Any:
    """Return the gateway's JSON response, whatever its HTTP status."""
    data = None if body is None else body.encode()
    try:
        with urllib.request.urlopen(API_URL + path, data, timeout=TIMEOUT_S) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        return json.load(error)


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except (OSError, KeyError):
            pass  # The gateway is still starting.
        time.sleep(0.05)
    raise TimeoutError(f"a condition was still false after {TIMEOUT_S} s")


def sum_shard_field(field: str) -> int:
    return sum(shard[field] for shard in send_request("/v1/status")["shards"])


class Chain:
    """The processes of one deployment directory."""

    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = os.environ | {
            "RUBICON_STATE_DIR": str(directory.parent / "client-state")
        }
        release = tuple(map(int, self.run_command("--version").split()[1].split(".")))
        self.has_reconfiguration = release >= (0, 5, 0)
        self.has_version_5 = release >= (0, 7, 0)
        self.validators = [f"verifier-{index}-0" for index in range(4)]

    def run_command(self, *arguments: object) -> str:
        command = [str(argument) for argument in (self.executable, *arguments)]
        return subprocess.check_output(command, text=True, env=self.environment)

    def start_process(self, name: str, *arguments: object) -> None:
        command = [str(argument) for argument in (self.executable, *arguments)]
        self.processes[name] = subprocess.Popen(
            command, stderr=subprocess.DEVNULL, env=self.environment
        )

    def start_node(self, name: str) -> None:
        role = name.removeprefix(f"{JOINED_HOST}-").split("-")[0]
        self.start_process(name, role, "--config", self.directory / "nodes" / name / "config.toml")

    def run_client(self, *arguments: object) -> str:
        return self.run_command(*arguments, "--api", API_URL)

    def get_key_path(self, account: str) -> Path:
        return self.directory.parent / f"keys/{account}.key"

    def start_processes(self) -> None:
        for node in (self.directory / "nodes").iterdir():
            self.start_node(node.name)
        started_at_ms = time.time() * 1000
        wait_until(lambda: send_request("/v1/status")["time_ms"] > started_at_ms + 2000)

    def kill_processes(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()


def compute_shard(address: str) -> int:
    """Return the shard of a Bech32m address, from the first 4 bytes of its key."""
    bits = "".join(f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(c):05b}" for c in address[4:11])
    return int.from_bytes(int(bits[:32], 2).to_bytes(4), "little") % SHARD_COUNT


def create_account(chain: Chain, key_path: Path, shard: int) -> str:
    while True:
        address = chain.run_command("keygen", "--output", key_path).strip()
        if compute_shard(address) == shard:
            return address
        key_path.unlink()


def iterate_idle_addresses() -> Iterator[str]:
    """Yield addresses of shard 0 that are mostly zeros, so that the fixture compresses."""
    for index in itertools.count(SHARD_COUNT, SHARD_COUNT):
        address = encode_address(index.to_bytes(32, "little"))
        with contextlib.suppress(ValueError):
            check_public_key(address)
            yield address


def create_deployment(chain: Chain, input_directory: Path, limits: str = LIMITS) -> dict[str, str]:
    """Write the chain's files, and return the address of each account."""
    (input_directory / "keys").mkdir()
    shards = ACCOUNT_SHARDS | (LATER_ACCOUNT_SHARDS if chain.has_reconfiguration else {})
    shards |= VERSION_5_ACCOUNT_SHARDS | FILLER_ACCOUNT_SHARDS if chain.has_version_5 else {}
    addresses = {
        name: create_account(chain, chain.get_key_path(name), shard)
        for name, shard in shards.items()
    }
    inputs = {
        "hosts": f'[[host]]\nname = "local"\naddress = "127.0.0.1"\nfirst_port = {FIRST_PORT}\n'
        "cores = 2\n",
        "limits": limits,
        "balances": "".join(f"{address},{OPENING_BALANCE}\n" for address in addresses.values()),
    }
    flags: list[object] = ["--shards", SHARD_COUNT, "--validators", 4, "--test-chain"]
    if chain.has_reconfiguration:
        flags += ["--issuer", addresses["issuer"], "--fee-account", addresses["fees"]]
        flags += ["--currency", "USD", "--decimals", 2]
    if chain.has_version_5:
        flags += ["--controller", addresses["controller"], "--controller-threshold", 1]
        inputs["hosts"] += "disk_budget_mib = 1\n"
        idle_addresses = itertools.islice(iterate_idle_addresses(), IDLE_ACCOUNT_COUNT)
        inputs["balances"] += "".join(f"{address},1\n" for address in idle_addresses)
    for name, text in inputs.items():
        (input_directory / name).write_text(text)
        flags += [f"--{name}", input_directory / name]
    chain.run_command("genesis", "--name", "devnet", "--output", chain.directory, *flags)
    return addresses


def sign_payment(chain: Chain, sequence: int, recipient: str, amount: int) -> str:
    expires_at_ms = int(time.time() * 1000) + LIFETIME_MS
    flags = ["--sequence", sequence, "--amount", amount, "--expires-at-ms", expires_at_ms]
    key_path = chain.get_key_path("payer")
    return chain.run_client("sign", "--from", key_path, "--to", recipient, *flags)


def make_history(chain: Chain, addresses: dict[str, str], proof_directory: Path) -> dict[str, str]:
    """Settle a payment of each kind, save the receipts, and return the signed payments."""
    chain.run_client("close", "--from", chain.get_key_path("closed"), "--yes")
    rule = ["--to", addresses["target"], "--share-basis-points", 2500]
    chain.run_client("forward", "--from", chain.get_key_path("forwarder"), *rule)
    payments = {
        "settled": sign_payment(chain, 0, addresses["payee"], 1000),
        "bounced": sign_payment(chain, 1, addresses["closed"], 200),
        "forwarded": sign_payment(chain, 2, addresses["forwarder"], 400),
        "failed": sign_payment(chain, 3, addresses["payee"], 2 * OPENING_BALANCE),
    }
    proof_directory.mkdir()
    for name, body in payments.items():
        receipt = chain.run_client("receipt", send_request("/v1/payments", body)["id"])
        (proof_directory / f"{name}.json").write_text(receipt)
    proof = chain.run_client("balance", addresses["payee"], "--proof")
    (proof_directory / "balance.json").write_text(proof)
    return payments


def save_receipt(chain: Chain, name: str, *arguments: object) -> str:
    """Run a client command, save the receipt of its payment, and return that payment's id."""
    payment_id = json.loads(chain.run_client(*arguments, "--json"))["id"]
    receipt = chain.run_client("receipt", payment_id)
    (chain.directory.parent / f"proofs/{name}.json").write_text(receipt)
    return str(payment_id)


def make_delegation_history(chain: Chain, addresses: dict[str, str]) -> None:
    """Use the actions of release 0.7.0, and leave a hold, a grant and a freeze in force."""
    customer, merchant, controller = (
        ["--from", chain.get_key_path(name)] for name in ("customer", "merchant", "controller")
    )
    account, recipient = ["--account", addresses["customer"]], ["--to", addresses["merchant"]]
    authorize = ["authorize", *customer, *recipient, "--amount", 3000, "--duration-s", 3600]
    hold = ["--hold", save_receipt(chain, "authorize", *authorize)]
    capture = save_receipt(chain, "capture", "capture", *account, *hold, *merchant, "--amount", 900)
    terms = ["--key", addresses["merchant"], "--limit", 1500, "--period-s", 3600]
    save_receipt(chain, "grant", "grant", *customer, *terms)
    save_receipt(chain, "granted", "pay", *account, *merchant, *recipient, "--amount", 400)
    save_receipt(chain, "refund", "refund", "--payment", capture, *merchant, "--amount", 200)
    order = ["--account", addresses["frozen"], *controller]
    save_receipt(chain, "freeze", "freeze", *order)
    save_receipt(chain, "seize", "seize", *order, *recipient, "--amount", 2500)
    chain.run_client(*authorize)
    for name in ("customer", "frozen"):
        proof = chain.run_client("balance", addresses[name], "--proof")
        (chain.directory.parent / f"proofs/{name}_balance.json").write_text(proof)


def get_saved_height(chain: Chain, node: str, file_kind: str) -> int:
    """Return the last height of shard 0 in the files `snapshot` or `changes` of `node`, or 0."""
    paths = (chain.directory / "nodes" / node / "data").glob(f"{file_kind}.v5.000.*")
    return max((int(path.suffix[1:]) for path in paths), default=0)


def is_change_file_needed(chain: Chain, node: str) -> bool:
    return 0 < get_saved_height(chain, node, "snapshot") < get_saved_height(chain, node, "changes")


def fill_logs(chain: Chain) -> None:
    """Send large failing payments until each replica needs a change file to restart."""
    keys = [read_key_file(chain.get_key_path(name)) for name in FILLER_ACCOUNT_SHARDS]
    client = Client(API_URL)
    addresses = itertools.islice(iterate_idle_addresses(), IDLE_ACCOUNT_COUNT, None)
    transfers = [(address, OPENING_BALANCE) for address in itertools.islice(addresses, 255)]
    nodes = {name for name in chain.processes if "verifier" in name or "collator" in name}
    for sequence in range(MAX_FILLER_PAYMENTS):
        payment = Payment(transfers, sequence, expires_at_ms=int(time.time() * 1000) + LIFETIME_MS)
        bodies = [payment.sign(client.chain_id, key) for key in keys]
        with ThreadPoolExecutor(len(bodies)) as executor:
            for result in executor.map(client.submit_payment, bodies):
                assert result["status"] == "failed", (result["status"], result.get("message"))
        for name in [name for name in nodes if is_change_file_needed(chain, name)]:
            # A larger budget prevents the next pruning, which could replace the snapshot.
            chain.kill_processes([name])
            path = chain.directory / "nodes" / name / "config.toml"
            path.write_text(path.read_text().replace("budget_mib = 1\n", "budget_mib = 3\n"))
            chain.start_node(name)
            nodes.remove(name)
        if not nodes:
            time.sleep(5)  # For the last restart.
            return
    raise TimeoutError(f"{nodes} need no change file after {MAX_FILLER_PAYMENTS} payments")


def make_later_history(chain: Chain, addresses: dict[str, str], directory: Path) -> None:
    """Use the features of release 0.5.0 in two epochs, and save the proofs."""
    issuer = ["--from", chain.get_key_path("issuer")]
    save_receipt(chain, "mint", "mint", *issuer, "--to", addresses["target"], "--amount", 900)
    save_receipt(chain, "burn", "burn", *issuer, "--amount", 300)
    key_flags: list[object] = ["--threshold", 2]
    signer_flags: list[object] = ["--account", addresses["keyed"]]
    for name in ("first_signer", "second_signer"):
        key_flags += ["--key", create_account(chain, chain.get_key_path(name), 0)]
        signer_flags += ["--from", chain.get_key_path(name)]
    save_receipt(chain, "set_keys", "set-keys", "--from", chain.get_key_path("keyed"), *key_flags)
    reconfigure = ["reconfigure", "--deployment", chain.directory]
    chain.run_client(*reconfigure, "--fee", 2)
    chain.run_client("collect-fees", *issuer)

    host_flags = ["--address", "127.0.0.1", "--first-port", FIRST_PORT + 100, "--verifiers", 1]
    host_flags += ["--disk-budget-mib", 1] if chain.has_version_5 else []
    chain.run_command("join", chain.directory, "--name", JOINED_HOST, *host_flags, "--cores", 2)
    chain.validators[3] = f"{JOINED_HOST}-verifier-0"
    chain.start_node(chain.validators[3])
    host_path = chain.directory / f"hosts/{JOINED_HOST}.json"
    chain.run_client(*reconfigure, "--add", host_path, "--remove-validator", 3)
    chain.processes.pop("verifier-3-0").wait(TIMEOUT_S)
    chain.run_client(*reconfigure, "--fee", 3)

    # The recipient has no account yet.
    addresses["opened"] = create_account(chain, chain.get_key_path("opened"), 0)
    absence_proof = chain.run_client("balance", addresses["opened"], "--proof")
    (directory / "proofs/absence.json").write_text(absence_proof)
    transfer = ["--to", addresses["opened"], "--amount", 70, "--reference", "invoice-1"]
    save_receipt(chain, "two_keys", "pay", *signer_flags, *transfer, "--idempotency-key", "order-1")
    balance_proof = chain.run_client("balance", addresses["keyed"], "--proof")
    (directory / "proofs/keyed_balance.json").write_text(balance_proof)
    (directory / "checkpoint.json").write_text(chain.run_client("checkpoint"))

    # SIGTERM makes the indexer write a checkpoint.
    chain.processes["indexer-0"].terminate()
    chain.processes.pop("indexer-0").wait()
    chain.start_node("indexer-0")


def write_batch(chain: Chain, directory: Path) -> dict[str, int]:
    """Write `payouts.csv`, and return the amount of each recipient."""
    amounts = {}
    for index in range(BATCH_ROW_COUNT):
        address = create_account(chain, directory / "recipient.key", index % SHARD_COUNT)
        (directory / "recipient.key").unlink()
        amounts[address] = 100 + index
    rows = "".join(f"{address},{amount},payout {amount}\n" for address, amount in amounts.items())
    (directory / "payouts.csv").write_text(f"to,amount (smallest units),reference\n{rows}")
    return amounts


def interrupt_batch(chain: Chain, directory: Path) -> None:
    """Start to pay `payouts.csv`, and kill the command once its journal has a settled row."""
    flags = ["--from", chain.get_key_path("batch_payer"), "--batch", directory / "payouts.csv"]
    chain.start_process("batch", "pay", *flags, "--api", API_URL)
    wait_until(lambda: "finished" in (directory / "payouts.csv.journal").read_text())
    chain.kill_processes(["batch"])


def submit_pipelined(bodies: list[str]) -> None:
    """Submit payments of consecutive sequence numbers, and wait until all are debited."""
    with ThreadPoolExecutor(len(bodies)) as executor:
        futures = []
        for body in bodies:
            futures.append(executor.submit(send_request, "/v1/payments?wait=debited", body))
            time.sleep(0.005)
        for future in futures:
            assert future.result()["is_debited"], future.result()


def kill_under_load(chain: Chain, addresses: dict[str, str], sequence: int) -> dict[str, str]:
    """Kill the chain with a range open, and return the payments whose credits are in flight."""
    transfers = [(addresses["hot"], 1 + index) for index in range(HOT_CREDIT_COUNT)]
    content = Payment(transfers, sequence, expires_at_ms=int(time.time() * 1000) + LIFETIME_MS)
    key = read_key_file(chain.get_key_path("payer"))
    hot_payment = json.dumps(content.sign(Client(API_URL).chain_id, key))
    sequence += 1
    payments = {
        "in_flight": sign_payment(chain, sequence, addresses["payee"], 5000),
        "in_flight_bounce": sign_payment(chain, sequence + 1, addresses["closed"], 600),
        "in_flight_forward": sign_payment(chain, sequence + 2, addresses["forwarder"], 800),
    }
    chain.kill_processes([chain.validators[3]])
    time.sleep(2)
    if chain.has_reconfiguration:
        interrupt_batch(chain, chain.directory.parent)
    submit_pipelined([hot_payment])
    wait_until(lambda: sum_shard_field("open_range_count") > 0)
    time.sleep(0.7)
    chain.kill_processes(["indexer-0"])
    submit_pipelined(list(payments.values()))
    chain.kill_processes(list(chain.processes))
    return payments | {"in_open_range": hot_payment}


def get_log_path(chain: Chain, node: str) -> Path:
    """Return the last segment of the log."""
    paths = (chain.directory / "nodes" / node / "data").glob("log.v*")
    return max(path for path in paths if path.stat().st_size > 0)  # Markers are empty.


def list_record_heights(log_path: Path, expected_kind: int) -> Iterator[int]:
    log, offset = log_path.read_bytes(), 0
    while offset + RECORD_HEADER.size <= len(log):
        _, kind, _, height, _, length, _, _ = RECORD_HEADER.unpack_from(log, offset)
        if kind == expected_kind:
            yield height
        offset += RECORD_HEADER.size + length


def drop_unsynced_writes(chain: Chain) -> dict[str, int]:
    """Truncate two validators' logs as a power loss would. Return each final master height."""
    logs = {name: get_log_path(chain, name) for name in chain.validators}
    final_height = max(list_record_heights(logs["verifier-0-0"], FINAL_BLOCK_KIND))
    for path in (logs["verifier-1-0"], logs["verifier-2-0"]):
        os.truncate(path, max(list_record_heights(path, SYNC_MARKER_KIND)))
        assert max(list_record_heights(path, FINAL_BLOCK_KIND)) < final_height, "run again"
        assert max(list_record_heights(path, NOTARIZED_BLOCK_KIND)) == final_height, "run again"
    return {name: max(list_record_heights(path, FINAL_BLOCK_KIND)) for name, path in logs.items()}


def export_blocks(chain: Chain, master_height: int, output_directory: Path) -> None:
    output_directory.mkdir()
    open_range_count = 0
    for shard in range(SHARD_COUNT):
        lines = chain.run_client("export", "--shard", shard, "--from", 1).splitlines(keepends=True)
        lines = [line for line in lines if json.loads(line)["master_height"] <= master_height]
        open_range_count += len(json.loads(lines[-1])["position"]["open_ranges"])
        (output_directory / f"{shard}.jsonl").write_text("".join(lines))
    assert open_range_count > 0, "no range was open at the kill; run again"


def read_account(address: str) -> dict[str, Any]:
    account = send_request(f"/v1/accounts/{address}")
    statement = send_request(f"/v1/accounts/{address}/statement?limit=1000")
    first_page = send_request(f"/v1/accounts/{address}/statement?limit=1")
    fields = ["balance", "next_sequence", "key_set", "next_key_sequence", "forwarding"]
    fields += ["is_closed", "freeze"]
    return {
        "address": address,
        **{field: account[field] for field in fields if field in account},
        "statement": statement["entries"],
        "cursor_after_first_entry": first_page["next_cursor"],
    }


def read_later_answers(chain: Chain, directory: Path, amounts: dict[str, int]) -> dict[str, Any]:
    """Return the answers of a drained chain to the commands of release 0.5.0."""
    paid_row_count = sum(
        send_request(f"/v1/accounts/{address}")["balance"] != "0" for address in amounts
    )
    journal = (directory / "payouts.csv.journal").read_text()
    assert 6 < paid_row_count < BATCH_ROW_COUNT - 3, (paid_row_count, journal)
    genesis = ["--genesis", chain.directory / "genesis.json"]
    supply = send_request("/v1/supply")
    del supply["block"]
    return {
        "fee": send_request("/v1/chain")["fee"],
        "protocol_version": send_request("/v1/chain")["protocol_version"],
        "supply": supply,
        "batch": {"amounts": amounts, "opening_balance": OPENING_BALANCE},
        "proofs": {
            path.stem: json.loads(chain.run_command("verify", path, *genesis, "--json"))
            for path in (directory / "proofs").iterdir()
        },
    }


def create_fixture(executable: Path, directory: Path) -> None:
    chain, copy = Chain(executable, directory / "chain"), Chain(executable, directory / "copy")
    try:
        limits = VERSION_5_LIMITS if chain.has_version_5 else LIMITS
        addresses = create_deployment(chain, directory, limits)
        chain.start_processes()
        payments = make_history(chain, addresses, directory / "proofs")
        if chain.has_reconfiguration:
            make_later_history(chain, addresses, directory)
            amounts = write_batch(chain, directory)
        if chain.has_version_5:
            make_delegation_history(chain, addresses)
            fill_logs(chain)
        payments |= kill_under_load(chain, addresses, len(payments))
        master_heights = drop_unsynced_writes(chain)
        if chain.has_version_5:
            # A devnet does not start the validator of the joined host.
            validators = chain.validators[:3]
            assert all(is_change_file_needed(chain, name) for name in validators), "run again"
        if chain.has_reconfiguration:
            config_path = chain.directory / "nodes/archiver-0/config.toml"
            flags = ["--parquet", directory / "messages.parquet", "--config", config_path]
            chain.run_command("export", *flags)

        shutil.copytree(chain.directory, copy.directory)
        for data_directory in copy.directory.glob("nodes/*verifier-*/data"):
            (data_directory / "confirm_start").touch()  # From 0.4.0 on, a release detects the copy.
        copy.start_processes()
        wait_until(lambda: sum_shard_field("backlog_count") == 0)
        time.sleep(5)  # For the bounce, the forwarded share and the indexer.
        export_blocks(copy, max(master_heights.values()), directory / "blocks")
        # Its last block may or may not become final, so it has no expected statement.
        addresses.pop("batch_payer", None)
        # The controller has no entry, and the fillers have only large ones.
        for name in ("controller", *FILLER_ACCOUNT_SHARDS):
            addresses.pop(name, None)
        expected = {
            "master_heights": master_heights,
            "accounts": {name: read_account(address) for name, address in addresses.items()},
            "payments": {name: json.loads(body) for name, body in payments.items()},
        }
        if chain.has_version_5:
            expected["saved_heights"] = {
                name: get_saved_height(chain, name, "changes") for name in validators
            }
        if chain.has_reconfiguration:
            expected |= read_later_answers(copy, directory, amounts)
        (directory / "expected.json").write_text(json.dumps(expected, indent=1))
    finally:
        for running in (chain, copy):
            running.kill_processes(list(running.processes))


def main() -> None:
    executable, output_path = (Path(argument).resolve() for argument in sys.argv[1:])
    with tempfile.TemporaryDirectory() as directory:
        create_fixture(executable, Path(directory))
        command = ["tar", "--sparse", "--owner=0", "--group=0", "-caf", str(output_path)]
        members = sorted(set(os.listdir(directory)) - {"copy", "hosts", "limits", "balances"})
        subprocess.check_call(command + members, cwd=directory)


if __name__ == "__main__":
    main()
