"""Drives the gateway's explorer in Chromium, against a devnet.

If SCREENSHOT_DIRECTORY is set, each checked state is saved there at a phone's and a laptop's width.
"""

import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from playwright.sync_api import Locator, Page, Route, ViewportSize, expect, sync_playwright

from processes import Devnet, PrivateDevnet, pause_processes
from rubicon_pay import (
    Burn,
    Capture,
    Freeze,
    Grant,
    Mint,
    Payment,
    Refund,
    SetKeys,
    Transfers,
    get_address,
    read_key_file,
)

CHROMIUM = shutil.which("chromium")
PHONE: ViewportSize = {"width": 390, "height": 800}
LAPTOP: ViewportSize = {"width": 1280, "height": 800}
HEALTHY = "● All shards are producing blocks"
# Longer than the explorer's intervals between two updates.
REFRESH_DURATION_MS = 2500
expect.set_options(timeout=40_000)


@pytest.fixture
def page(devnet: Devnet) -> Iterator[Page]:
    """Yield the explorer of a healthy chain, on a phone's screen in a time zone other than UTC."""
    assert CHROMIUM, "these tests need chromium on the PATH"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=CHROMIUM)
        page = browser.new_page(viewport=PHONE, timezone_id="Asia/Kolkata")
        script_errors: list[str] = []
        page.on("pageerror", lambda error: script_errors.append(error.message))
        page.goto(devnet[0].url)
        expect(page.locator("#health")).to_have_text(HEALTHY)
        yield page
        assert script_errors == []


def run_command(devnet: Devnet, *arguments: str) -> None:
    command = [os.environ["RUBICON"], *arguments, f"--api={devnet[0].url}"]
    environment = os.environ | {"RUBICON_STATE_DIR": str(devnet[1].parent / "client-state")}
    subprocess.run(command, check=True, env=environment)


def create_address() -> str:
    return get_address(Ed25519PrivateKey.generate())


def look_up_text(page: Page, text: str) -> Locator:
    page.fill("#query", text)
    page.press("#query", "Enter")
    return page.locator("#page")


def get_field(page: Page, name: str) -> Locator:
    return page.locator(f"dt:text-is('{name}') + dd")


def check_layout(page: Page, screenshot_name: str) -> None:
    """Check that nothing overflows a phone's width, and that no raw error or URL is shown."""
    assert page.evaluate(
        "() => [document.documentElement, ...document.querySelectorAll('.content, .shard')]"
        ".every((element) => element.scrollWidth <= element.clientWidth)"
    )
    raw_errors = r"http:|127\.0\.0\.1|signal|Failed to fetch|undefined|NaN|\[object"
    assert not re.search(raw_errors, page.inner_text("body"))
    if directory := os.environ.get("SCREENSHOT_DIRECTORY"):
        for viewport in [PHONE, LAPTOP]:
            page.set_viewport_size(viewport)
            page.screenshot(path=Path(directory) / f"{screenshot_name}-{viewport['width']}.png")
        page.set_viewport_size(PHONE)


def test_pages_link_to_each_other_and_survive_a_reload(devnet: Devnet, page: Page) -> None:
    key, recipient = read_key_file(devnet[1] / "0.key"), create_address()
    details = look_up_text(page, f" {recipient.upper()} ")
    expect(details).to_contain_text("The account does not exist")
    devnet[0].send_action(get_address(key), [key], [(recipient, 4321)] * 21, "<b>bold</b>")
    expect(details).to_contain_text("Balance 907.41 USD")
    expect(details.get_by_text("<b>bold</b>")).to_have_count(20)
    time_ms = devnet[0].get_statement(recipient)["entries"][0]["chain_time_ms"]
    expected_time = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(time_ms // 1000))
    expect(details.locator("[data-column=time]").first).to_have_text(expected_time)
    check_layout(page, "account")
    details.get_by_role("link", name="Older entries").click()
    expect(details.locator("[data-column=balance]")).to_have_text(["43.21 USD"])
    details.locator("[data-column=payment] a").click()
    page.reload()
    expect(details.locator(".success")).to_contain_text("settled")
    expect(details.locator(".success")).to_be_in_viewport(ratio=1)
    details.locator("[data-column=block] a").last.click()
    page.reload()
    expect(details).to_contain_text("21 messages")
    details.get_by_role("link", name="Shard").first.click()
    expect(details.locator("[data-column=payments]").first).to_be_visible()
    check_layout(page, "shard")


def test_holds_grants_and_freezes_are_shown(devnet: Devnet, page: Page) -> None:
    client = devnet[0]
    rider_key, taxi_key = (read_key_file(devnet[1] / f"{index}.key") for index in (14, 15))
    rider, taxi = get_address(rider_key), get_address(taxi_key)
    authorization = client.create_authorization(taxi, 3000, 7200)
    hold_id, _ = (client.send_action(rider, [rider_key], authorization)["id"] for _ in range(2))
    fare_id = client.send_action(rider, [taxi_key], Capture(hold_id, taxi, 1850))["id"]
    client.send_action(taxi, [taxi_key], Refund(fare_id, rider, 200))
    grant_id = client.send_action(rider, [rider_key], Grant(taxi, 1500, 86_400, taxi))["id"]
    bill_id = client.send_action(rider, [taxi_key], Transfers([(taxi, 999)], grant_id))["id"]
    controller = read_key_file(devnet[1] / "controller.key")
    client.send_action(rider, [controller], Freeze(), "<i>case 17</i>")

    details = look_up_text(page, rider)
    expect(details.locator("p", has_text="Frozen")).to_contain_text("<i>case 17</i>")
    expect(get_field(page, "Available")).to_have_text("9,999,999,943.45 USD")
    expect(details.locator("[data-column=held]")).to_have_text(["30.00 USD"])
    expect(details.locator("[data-column=remaining]")).to_have_text(["5.00 USD"])
    expect(details.get_by_text("hold of 30.00 USD")).to_have_count(2)
    check_layout(page, "delegations")
    look_up_text(page, fare_id)
    expect(get_field(page, "Amount")).to_have_text("18.50 USD")
    expect(details.locator("[data-column=kind]").last).to_have_text("refund")
    get_field(page, "Hold").get_by_role("link").click()
    expect(get_field(page, "Duration")).to_have_text("2 hours")
    expect(details.locator("[data-column=kind]").last).to_have_text("capture")
    check_layout(page, "authorization")
    look_up_text(page, bill_id)
    get_field(page, "Under grant").get_by_role("link").click()
    expect(get_field(page, "Limit")).to_have_text("15.00 USD per 1 day")
    check_layout(page, "grant")


def test_private_pages_ask_for_a_token(private_devnet: PrivateDevnet, page: Page) -> None:
    (client, directory), create_token = private_devnet
    key, recipient = read_key_file(directory / "0.key"), create_address()
    client.token = create_token(get_address(key))
    client.send_payment(key, recipient, 4321, "invoice 7")
    page.goto(client.url)
    expect(page.locator("#health")).to_have_text(HEALTHY)
    expect(page.locator("#token")).to_be_hidden()
    expect(look_up_text(page, recipient)).to_contain_text("enter a valid read token")
    check_layout(page, "private")
    page.fill("#token", create_token(recipient))
    page.press("#token", "Enter")
    expect(page.locator("#page")).to_contain_text("Balance 43.21 USD")
    with page.expect_download() as download:
        page.get_by_role("link", name="Download CSV").click()
    assert "invoice 7" in download.value.path().read_text()
    expect(look_up_text(page, get_address(key))).to_contain_text("does not cover it")


def test_amounts_and_references_are_exact(devnet: Devnet, page: Page) -> None:
    client, recipient = devnet[0], create_address()
    issuer = read_key_file(devnet[1] / "issuer.key")
    for reference, expected in [
        ("<img src=x onerror=alert(1)>", "<img src=x onerror=alert(1)>"),
        (
            "a\u202e\u200d\u2062\u3164\U000e0041b",
            r"a\u{202e}\u{200d}\u{2062}\u{3164}\u{e0041}b",
        ),
        ("a\nb", "bytes 610a62"),
        ("W" * 64, "W" * 64),
    ]:
        mint = Mint(recipient, 2**53 + 1)
        result = client.send_action(get_address(issuer), [issuer], mint, reference)
        details = look_up_text(page, result["id"])
        expect(get_field(page, "Reference")).to_have_text(expected)
        expect(get_field(page, "Amount")).to_have_text("90,071,992,547,409.93 USD")
    expect(details.locator("[data-column=change]").last).to_have_text("+90,071,992,547,409.93 USD")
    check_layout(page, "mint")
    look_up_text(page, client.send_action(get_address(issuer), [issuer], Burn(5))["id"])
    expect(details.locator("[data-column=change]")).to_have_text("-0.05 USD")
    page.get_by_role("link", name="Supply").click()
    expect(get_field(page, "Minted")).to_have_text("360,287,970,189,639.72 USD")
    whole, fraction = divmod(int(client.get_supply()["supply"]), 100)
    expect(details).to_contain_text(f"Supply {whole:,}.{fraction:02} USD")
    check_layout(page, "supply")
    for currency, expected in [
        (None, "5 smallest units"),
        ({"code": "JPY", "decimals": 0}, "5 JPY"),
        ({"code": "ETH", "decimals": 18}, "0.000000000000000005 ETH"),
    ]:
        parameters = {"fee": "1", "money": {"currency": currency}}
        page.route("**/v1/chain", create_json_handler(parameters))
        expect(get_field(page, "Burned")).to_have_text(expected)


def create_json_handler(body: object) -> Callable[[Route], None]:
    return lambda route: route.fulfill(json=body)


def test_account_changes_are_not_shown_as_transfers(devnet: Devnet, page: Page) -> None:
    client, key_path = devnet[0], devnet[1] / "5.key"
    key, target, new_keys = read_key_file(key_path), create_address(), [create_address()]
    address = get_address(key)
    run_command(
        devnet, "forward", f"--from={key_path}", f"--to={target}", "--share-basis-points=250"
    )
    run_command(devnet, "close", f"--from={key_path}", "--yes")
    client.send_action(address, [key], SetKeys(new_keys, 1))
    details = look_up_text(page, address)
    expect(details).to_contain_text("Closed")
    expect(get_field(page, "Keys")).to_contain_text(new_keys[0])
    expected_kinds = ["set keys", "close", "set forwarding"]
    expect(details.locator("[data-column=kind]")).to_have_text(expected_kinds)
    expect(details.locator("[data-column=amount]")).to_have_text(["", "", ""])
    check_layout(page, "changed-account")
    for index, expected in enumerate(["keys were replaced", "was closed", "2.5% of each credit"]):
        details.locator("[data-column=payment] a").nth(index).click()
        expect(details.locator(".success")).to_contain_text("settled")
        expect(details).to_contain_text(expected)
        expect(details).not_to_contain_text("recipient")
        expect(get_field(page, "Amount")).to_have_count(0)
        page.go_back()
    payer = read_key_file(devnet[1] / "6.key")
    transfers = [(target, 100), (address, 200)]
    look_up_text(page, client.send_action(get_address(payer), [payer], transfers)["id"])
    expected_lines = [f"{target} 1.00 USD", f"{address} 2.00 USD bounced"]
    expect(get_field(page, "To").locator("div div")).to_have_text(expected_lines)
    expect(details.locator("[data-column=kind]")).to_have_count(4)
    expect(details.locator("strong").first).to_have_text("partly bounced")
    check_layout(page, "bounced")


def test_unpaid_payments_show_their_result_and_recipient(devnet: Devnet, page: Page) -> None:
    client, key, recipient = devnet[0], read_key_file(devnet[1] / "3.key"), create_address()
    now_ms = time.time_ns() // 1_000_000
    for amount, sequence, expires_at_ms, expected_status in [
        (2**63, 0, now_ms + 600_000, "failed"),
        (1, 0, now_ms + 600_000, "superseded"),
        (1, 1, now_ms - 60_000, "expired"),
        (1, 2, now_ms + 600_000, "unknown"),
    ]:
        body = Payment([(recipient, amount)], sequence, expires_at_ms).sign(client.chain_id, key)
        client.submit_payment(body, timeout_s=0)
        details = look_up_text(page, body["id"])
        expect(details.locator("strong").first).to_have_text(expected_status)
        expect(get_field(page, "To")).to_have_text(recipient)
        expect(details).not_to_contain_text("Loading")
        check_layout(page, expected_status)
        if expected_status == "unknown":
            expect(details).to_contain_text("was refused (sequence gap)")
        if expected_status == "superseded":
            get_field(page, "Superseded by").get_by_role("link").click()
            expect(details.locator("strong").first).to_have_text("failed")


def test_mistyped_queries_are_explained(devnet: Devnet, page: Page) -> None:
    address = create_address()
    for name, query, expected in [
        ("short-id", "ab" * 31, "64 hexadecimal digits, and this has 62"),
        ("changed-id", "ab" * 32, "Check it for a typo"),
        ("short-address", address[:-1], "Invalid address"),
        ("markup", "<h1>%", "Expected a payment id"),
    ]:
        details = look_up_text(page, query)
        expect(details).to_contain_text(expected)
        expect(details).not_to_contain_text("Loading")
        assert not re.search("unavailable|may still execute", details.inner_text())
        check_layout(page, name)
    for path in ["shards/4", "shards/4/blocks/1", "shards/0/blocks/999999999", "shards/0/blocks/0"]:
        page.goto(f"{devnet[0].url}/#/{path}")
        page.reload()
        expect(page.locator("#page")).to_contain_text("Not found")


def create_large_block(devnet: Devnet) -> str:
    """Return the address of a new account that took 765 credits in one block."""
    client, keys = devnet[0], [read_key_file(devnet[1] / f"{index}.key") for index in [7, 8, 9]]
    for _ in range(20):
        recipient = create_address()
        with ThreadPoolExecutor() as executor:
            for key in keys:
                executor.submit(client.send_action, get_address(key), [key], [(recipient, 1)] * 255)
        end_time_ms = client.get_account(recipient)["chain_time_ms"] + 1
        entries = client.get_statement(recipient, limit=1000, to_time_ms=end_time_ms)["entries"]
        if [entry["height"] for entry in entries] == [entries[0]["height"]] * 765:
            return recipient
    raise AssertionError("the 3 payments entered different blocks in each of 20 attempts")


def test_every_message_of_a_large_block_is_reachable(devnet: Devnet, page: Page) -> None:
    recipient = create_large_block(devnet)
    details = look_up_text(page, recipient)
    expect(details).to_contain_text("Balance 7.65 USD")
    expect(details.locator("[data-column=balance]").first).to_have_text("7.65 USD")
    last_payment = details.locator("[data-column=payment]").first.inner_text()
    details.locator("[data-column=block] a").first.click()
    expect(details).to_contain_text(re.compile(r"76\d messages, showing 501 to 600"))
    expect(details.locator(".selected").first).to_contain_text(last_payment)
    expect(details.locator(".selected").first).to_be_in_viewport()
    check_layout(page, "large-block")
    details.get_by_role("link", name="Last page").first.click()
    expect(details).to_contain_text("showing 701 to 76")
    expect(details.locator("[data-column=amount]").last).to_have_text("0.01 USD")
    details.get_by_role("link", name="First page").first.click()
    expect(details).to_contain_text("showing 1 to 100")


def test_updates_keep_the_focus_and_slow_clicks(page: Page) -> None:
    for selector, title_pattern in [(".shard", r"^Shard 0$"), ("td a", r"^Block \d+ of shard 0$")]:
        link = page.locator(selector).first
        link.focus()
        focused_url = page.evaluate("() => document.activeElement.href")
        page.wait_for_timeout(REFRESH_DURATION_MS)
        assert page.evaluate("() => document.activeElement.href") == focused_url
        link.hover()
        page.mouse.down()
        pressed_url = page.evaluate("() => document.querySelector('a:active').href")
        page.wait_for_timeout(REFRESH_DURATION_MS)
        page.mouse.up()
        expect(page).to_have_url(pressed_url)
        expect(page.locator("#page h2")).to_have_text(re.compile(title_pattern))


def test_owner_is_shown_by_its_collator_index(page: Page) -> None:
    # After a change of members, the index matches neither the shard nor a process's name.
    def replace_owners(route: Route) -> None:
        status = route.fetch().json()
        for shard in status["shards"]:
            shard["owner"] = 100 + shard["shard"]
        route.fulfill(json=status)

    expect(page.locator(".shard").get_by_text(re.compile(r"^collator [0-3]$"))).to_have_count(4)
    page.route("**/v1/status", replace_owners)
    expected_labels = [f"collator {index}" for index in range(100, 104)]
    expect(page.locator(".shard").get_by_text("collator")).to_have_text(expected_labels)
    check_layout(page, "owners")
    page.locator(".shard").nth(2).click()
    expect(page.locator("#page")).to_contain_text("Its owner is collator 102.")
    page.unroute_all(behavior="ignoreErrors")


def test_tiles_fit_heights_of_eight_digits(page: Page) -> None:
    def replace_heights(route: Route) -> None:
        status = route.fetch().json()
        for shard in status["shards"]:
            shard |= {"height": 88_888_888, "state": "congested", "backlog_count": 888_000}
        route.fulfill(json=status)

    page.route("**/v1/status", replace_heights)
    expect(page.locator(".shard").first).to_contain_text("88888888")
    check_layout(page, "eight-digits")
    page.unroute_all(behavior="ignoreErrors")


def test_missing_indexer_is_reported_until_it_returns(devnet: Devnet, page: Page) -> None:
    key, recipient = read_key_file(devnet[1] / "1.key"), create_address()
    with pause_processes(devnet, "indexer"):
        details = look_up_text(page, devnet[0].send_payment(key, recipient, 1234)["id"])
        expect(get_field(page, "Amount")).to_have_text("12.34 USD")
        get_field(page, "To").get_by_role("link").click()
        expect(details).to_contain_text("Balance 12.34 USD")
        expect(page.locator("#health")).to_contain_text("an indexer is unreachable")
        expect(details).to_contain_text("History is unavailable")
        check_layout(page, "missing-indexer")
    expect(details.locator("[data-column=change]")).to_have_text("+12.34 USD")
    expect(details.locator(".warning, .stale")).to_have_count(0)


def test_open_page_keeps_a_result_whose_evidence_is_unavailable(devnet: Devnet, page: Page) -> None:
    result = devnet[0].send_payment(read_key_file(devnet[1] / "1.key"), create_address(), 1)
    details = look_up_text(page, result["id"])
    expect(details.locator(".success")).to_contain_text("settled")
    unknown = {"status": "unknown", "reason": "history_unavailable", "is_debited": None}
    page.route(f"**/v1/payments/{result['id']}", create_json_handler(unknown))
    expect(details).to_contain_text("The result is unavailable")
    expect(details.locator(".stale .success")).to_contain_text("settled")


def test_hidden_tab_does_not_poll(page: Page) -> None:
    set_hidden = (
        "(value) => { Object.defineProperty(document, 'hidden', {value, configurable: true});"
        " document.dispatchEvent(new Event('visibilitychange')); }"
    )
    details = look_up_text(page, create_address())
    page.evaluate(set_hidden, True)
    expect(details.locator(".content.stale")).to_have_count(2)
    urls: list[str] = []
    page.on("request", lambda request: urls.append(request.url))
    page.wait_for_timeout(REFRESH_DURATION_MS)
    assert urls == []
    page.evaluate(set_hidden, False)
    expect(details.locator(".content.stale")).to_have_count(0)


def test_stopped_chain_looks_stale_until_it_resumes(devnet: Devnet, page: Page) -> None:
    client, key, recipient = devnet[0], read_key_file(devnet[1] / "2.key"), create_address()
    body = Payment([(recipient, 1)], 0, time.time_ns() // 1_000_000 + 600_000)
    signed_body = body.sign(client.chain_id, key)
    with ThreadPoolExecutor() as executor, pause_processes(devnet, "verifier-0", "verifier-1"):
        expect(page.locator(".shard.stalled")).to_contain_text(["backlog ?"] * 4)
        expect(page.locator("#backlog")).to_have_text("unknown")
        expect(page.locator("#rate")).to_have_text("–")  # noqa: RUF001
        check_layout(page, "stopped-chain")
        executor.submit(client.submit_payment, signed_body)
        details = look_up_text(page, get_address(key))
        expect(details).to_contain_text("This may be out of date")
        expect(details.locator(".stale").first).to_contain_text("Balance")
        expect(details).to_contain_text("The indexer lags")
        check_layout(page, "stopped-account")
        look_up_text(page, signed_body["id"])
        expect(get_field(page, "To")).to_have_text(recipient)
        expect(details.locator("dl").locator("xpath=../p")).to_have_class("warning")
        check_layout(page, "unfinished")
    expect(details.locator(".success")).to_contain_text("settled")


def test_open_shard_page_follows_outages(devnet: Devnet, page: Page) -> None:
    page.locator(".shard").first.click()
    details, healthy_state = page.locator("#page"), page.locator("#page :is(.ok, .failover)")
    expect(healthy_state).to_be_visible()
    with pause_processes(devnet, "collator"):
        expect(details.locator(".stalled")).to_contain_text("the backlog is unknown")
        page.reload()
        expect(details.locator(".stalled")).to_be_visible(timeout=4000)
        expect(details.locator("[data-column=block]").first).to_be_visible()
        check_layout(page, "stalled-shard")
    expect(healthy_state).to_be_visible()
    with pause_processes(devnet, "gateway"):
        expect(page.locator("#health")).to_contain_text("No data")
        expect(healthy_state).to_have_count(0)
        expect(details.locator(".stale table")).to_be_visible()
        check_layout(page, "missing-gateway")
        look_up_text(page, get_address(read_key_file(devnet[1] / "2.key")))
        expect(details).to_contain_text("The balance is delayed")
        assert "USD" not in details.inner_text()
        page.get_by_role("link", name="Overview").click()
        expect(page.locator(".shard")).to_have_count(0)
    expect(page.locator(".shard")).to_have_count(4)


def test_congested_shard_links_to_its_open_range(devnet: Devnet, page: Page) -> None:
    client, accounts = devnet
    # One account then executes 10 credits per block.
    limits = ["--limit=account_quota_work=20", "--limit=max_account_work=40"]
    run_command(devnet, "reconfigure", f"--deployment={accounts.parent}", *limits)
    key, recipient = read_key_file(accounts / "4.key"), create_address()
    details = page.locator("#page")
    with ThreadPoolExecutor() as executor:
        transfers = [(recipient, 1000)] * 255
        result = executor.submit(client.send_action, get_address(key), [key], transfers)
        expect(page.locator("#health")).to_contain_text("1 of 4 shards congested")
        check_layout(page, "congested-overview")
        page.locator(".shard.congested").click()
        details.locator(".congested a").click()
        expect(details.locator("[data-column='waiting messages']")).to_have_count(1)
        check_layout(page, "congested-block")
        details.locator("[data-column=account] a").first.click()
        expect(details.locator("h2")).to_have_text(f"Account {recipient}")
        expect(details).to_contain_text("may include credits for this account")
        check_layout(page, "congested-account")
    assert result.result()["status"] == "settled"
    expect(details).to_contain_text("Balance 2,550.00 USD")
