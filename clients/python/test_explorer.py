"""Drives the gateway's explorer in Chromium, against a devnet."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from playwright.sync_api import Page, Route, expect, sync_playwright

from rubicon_pay import Client, get_address, read_key_file

Devnet = tuple[Client, Path]
CHROMIUM = shutil.which("chromium")
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="chromium is not installed")
expect.set_options(timeout=40_000)


@pytest.fixture
def page(devnet: Devnet) -> Iterator[Page]:
    """Yield the explorer of a healthy chain, on a phone's screen."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=CHROMIUM)
        page = browser.new_page(viewport={"width": 390, "height": 800})
        page.goto(devnet[0].url)
        expect(page.locator("#health")).to_have_text("● All shards are producing blocks")
        yield page


@contextmanager
def pause_processes(devnet: Devnet, role: str) -> Iterator[None]:
    """Pause the processes of `role` whose configuration is in this devnet's directory."""
    config_prefix = bytes(devnet[1].parent / "nodes" / role)
    process_ids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            if config_prefix in path.read_bytes():
                process_ids.append(int(path.parent.name))
    assert process_ids
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def look_up_text(page: Page, text: str) -> None:
    page.fill("#query", text)
    page.press("#query", "Enter")


def test_pages_link_to_each_other_and_survive_a_reload(devnet: Devnet, page: Page) -> None:
    key, recipient = read_key_file(devnet[1] / "0.key"), get_address(Ed25519PrivateKey.generate())
    devnet[0].send_action(get_address(key), [key], [(recipient, 4321)] * 21, "<b>bold</b>")
    next(update for update in devnet[0].watch_account(recipient) if update["entries"])
    answer = page.locator("#answer")
    look_up_text(page, recipient)
    expect(answer).to_contain_text("Balance 90,741")
    expect(answer.get_by_text("<b>bold</b>")).to_have_count(20)
    assert answer.evaluate("element => element.scrollWidth <= element.clientWidth")
    answer.get_by_text("Older entries").click()
    expect(answer.get_by_text("<b>bold</b>")).to_have_count(1)
    answer.locator("[data-column=payment] a").click()
    expect(answer.locator(".ok")).to_contain_text("settled")
    answer.locator("[data-column=block] a").last.click()
    page.reload()
    expect(answer).to_contain_text("21 messages")
    answer.get_by_role("link", name="Shard").first.click()
    expect(answer.locator("[data-column=payments]").first).to_be_visible()
    look_up_text(page, "ab" * 31)
    expect(answer).to_contain_text("64 hexadecimal digits")


def test_failed_and_unknown_payments_are_explained(devnet: Devnet, page: Page) -> None:
    key, recipient = read_key_file(devnet[1] / "3.key"), get_address(Ed25519PrivateKey.generate())
    payment_id = devnet[0].send_payment(key, recipient, 2**63)["id"]
    next(update for update in devnet[0].watch_account(get_address(key)) if update["entries"])
    answer = page.locator("#answer")
    look_up_text(page, payment_id)
    expect(answer.locator(".stalled")).to_contain_text("failed")
    expect(answer.locator("[data-column=counterparty]")).to_contain_text(recipient[-6:])
    look_up_text(page, "ab" * 32)
    expect(answer).to_contain_text("may be mistyped")
    expect(answer).not_to_contain_text("Loading")
    assert "History is unavailable" not in answer.inner_text()


def test_tiles_fit_heights_of_eight_digits(page: Page) -> None:
    def replace_heights(route: Route) -> None:
        status = route.fetch().json()
        for shard in status["shards"]:
            shard |= {"height": 88_888_888, "state": "congested", "backlog_count": 888_000}
        route.fulfill(json=status)

    page.route("**/v1/status", replace_heights)
    tile = page.locator(".shard").first
    expect(tile).to_contain_text("88888888")
    assert tile.evaluate("element => element.scrollWidth <= element.clientWidth")
    page.unroute_all(behavior="ignoreErrors")


def test_missing_data_looks_missing(devnet: Devnet, page: Page) -> None:
    with pause_processes(devnet, "indexer"):
        look_up_text(page, get_address(read_key_file(devnet[1] / "1.key")))
        expect(page.locator("#answer")).to_contain_text("Balance")
        expect(page.locator("#health")).to_contain_text("an indexer is unreachable")
        expect(page.locator("#answer")).to_contain_text("History is unavailable")
    with pause_processes(devnet, "verifier"):
        expect(page.locator(".shard.stalled").first).to_contain_text("backlog ?")
        expect(page.locator("#backlog")).to_have_text("unknown")
    with pause_processes(devnet, "gateway"):
        look_up_text(page, get_address(read_key_file(devnet[1] / "2.key")))
        assert "Balance" not in page.inner_text("#answer")
        expect(page.locator("#health")).to_contain_text("No data")
        expect(page.locator(".shard")).to_have_count(0)


def test_congested_shard_links_to_its_open_range(devnet: Devnet, page: Page) -> None:
    client, accounts = devnet
    command = [os.environ["RUBICON"], "reconfigure", f"--deployment={accounts.parent}"]
    # One account then executes 20 credits per block.
    limits = ["--limit=account_quota_work=40", "--limit=max_account_work=80"]
    subprocess.run([*command, *limits, f"--api={client.url}"], check=True)
    key, recipient = read_key_file(accounts / "4.key"), get_address(Ed25519PrivateKey.generate())
    answer = page.locator("#answer")
    with ThreadPoolExecutor() as executor:
        transfers = [(recipient, 1000)] * 255
        result = executor.submit(client.send_action, get_address(key), [key], transfers)
        expect(page.locator("#health")).to_contain_text("1 of 4 shards congested")
        page.locator(".shard.congested").click()
        answer.locator(".congested a").click()
        expect(answer.locator("[data-column='waiting messages']")).to_have_count(1)
        answer.locator("[data-column=account] a").first.click()
        expect(answer.locator("h3")).to_have_text(f"Account {recipient}")
    assert result.result()["status"] == "settled"
