"""Replays the exported blocks, and checks each message. See docs/internals/protocol.md."""

from bisect import bisect_right
from collections import defaultdict, deque
from dataclasses import dataclass, replace
from itertools import groupby, pairwise

from .execution import (
    Account,
    apply_payment,
    apply_transfer,
    collect_fees,
    get_amount,
    get_fee_pool,
)
from .hashes import (
    ZERO_HASH,
    StateTree,
    compute_bounces_root,
    compute_diff_root,
    compute_digest,
    compute_input_hashes,
    compute_list_root,
    encode_transfer,
    hash_leaf,
    parse_key,
)
from .payments import (
    MAX_AMOUNT,
    Json,
    compute_id,
    decode_address,
    get_action,
    get_shard,
    has_valid_signature,
)
from .phases import check_phases
from .record import Record, Report

QueueKey = tuple[int, int, int, int]


@dataclass
class Entry:
    """One message that changed an account."""

    account: str
    payment_id: str
    kind: str
    amount: int
    outcome: str
    lt: int
    block: Json
    emitted_lt: int
    """The logical time of an internal message's emission."""
    fee: int
    change: int
    balance: int

    def get_fields(self) -> tuple[object, ...]:
        """Returns the values of `ENTRY_FIELDS`."""
        position = self.block["height"], self.block["master_height"], self.lt
        return self.account, self.payment_id, self.kind, str(self.amount), self.outcome, *position


ENTRY_FIELDS = (
    "account",
    "payment_id",
    "kind",
    "amount",
    "outcome",
    "height",
    "master_height",
    "logical_time",
)


class Ledger:
    def __init__(self, record: Record, report: Report) -> None:
        start = record.events["start"][0]
        self.report = report
        self.blocks = record.blocks
        self.genesis: Json = start["genesis"]
        self.revisions = record.events["revision"]
        # The genesis with the revised values, for the block that is being replayed.
        self.config = self.genesis
        self.chain_id: str = start["chain"]["chain_id"]
        self.shard_count = len(record.blocks)
        self.opening_balances: dict[str, int] = {}
        self.trees = [StateTree() for _ in record.blocks]
        for tree, accounts in zip(self.trees, start["opening_accounts"], strict=True):
            for address, balance in accounts:
                self.opening_balances[address] = balance
                tree.set_account(address, Account(True, balance).encode())
        self.payments = {event["payment"]["id"]: event for event in record.events["payment"]}
        shards = self.genesis["shards"]
        self.supply = sum(int(shard["supply"]) for shard in shards)
        is_funded = start["balances"].items() <= self.opening_balances.items()
        is_funded &= sum(self.opening_balances.values()) == self.supply
        report.require(is_funded, "conservation", "the opening balances differ from the genesis")
        self.account_counts = [shard["account_count"] for shard in shards]
        self.history: dict[str, list[tuple[int, Account]]] = {}
        self.queues: list[dict[str, deque[tuple[QueueKey, int, Json]]]] = [{} for _ in shards]
        self.by_account: defaultdict[str, list[Entry]] = defaultdict(list)
        self.by_payment: defaultdict[str, list[Entry]] = defaultdict(list)
        self.entries: list[Entry] = []
        # By payment id: its `reference` and `reference_hex`.
        self.references: dict[str, tuple[str | None, str | None]] = {}
        self.last_lts: dict[str, int] = {}
        self.fees = 0
        # By fee pool: the `total_fees` of its shard's last replayed block.
        self.total_fees = {get_fee_pool(shard): 0 for shard in range(self.shard_count)}
        # The leaf hashes of the block that is being replayed, by input index.
        self.leaves: dict[int, bytes] = {}
        self.bounce_bounds = [0] * self.shard_count

    def get_history(self, address: str) -> list[tuple[int, Account]]:
        if address not in self.history:
            balance = self.opening_balances.get(address, 0)
            self.history[address] = [(0, Account(balance > 0, balance))]
        return self.history[address]

    def get_account(self, address: str, height: int) -> Account:
        history = self.get_history(address)
        return history[bisect_right(history, height, key=lambda item: item[0]) - 1][1]

    def get_block(self, shard: int, height: int) -> Json | None:
        return self.blocks[shard][height - 1] if 0 < height <= len(self.blocks[shard]) else None

    def get_config(self, block: Json) -> Json:
        """A block uses the last revision whose height is at most its parent's `master_ref`."""
        parent = self.get_block(block["shard"], block["height"] - 1)
        for revision in reversed(self.revisions):
            if parent and revision["master_height"] <= parent["header"]["master_ref"]:
                limits = {**self.genesis["limits"], "max_open_ranges": revision["max_open_ranges"]}
                return {**self.genesis, "fee": revision["fee"], "limits": limits}
        return self.genesis

    def replay_blocks(self) -> None:
        for blocks in self.blocks:
            self.check_header_chain(blocks)
        ordered = sorted(
            (block for blocks in self.blocks for block in blocks),
            key=lambda block: (block["master_height"], block["shard"], block["height"]),
        )
        for earlier, later in pairwise(ordered):
            increase = later["header"]["epoch"] - earlier["header"]["epoch"]
            is_valid = increase == 0 or (
                increase > 0 and later["master_height"] > earlier["master_height"]
            )
            self.report.require(is_valid, "epoch_order", earlier["header"], later["header"])
        for _, group in groupby(ordered, key=lambda block: block["master_height"]):
            for block, emitted in [(block, self.replay_block(block)) for block in group]:
                self.enqueue_slices(block, emitted)
        for queues in self.queues:
            self.report.require(not queues, "message_lost", "never executed:", queues)
        for blocks in self.blocks:
            progress = blocks[-1]["header"]["progress"]
            is_throttled = progress["is_shard_congested"] or progress["congested_accounts"]
            self.report.require(not is_throttled, "throttle", blocks[-1]["header"])

    def check_header_chain(self, blocks: list[Json]) -> None:
        for index, block in enumerate(blocks):
            header, parent = block["header"], blocks[index - 1]
            is_linked = index == 0 or (
                header["parent_hash"] == parent["hash"]
                and header["chain_time_ms"] > parent["header"]["chain_time_ms"]
                and header["epoch"] >= parent["header"]["epoch"]
                and header["master_ref"] >= parent["header"]["master_ref"]
                and block["master_height"] >= parent["master_height"]
            )
            is_valid = (
                block["height"] == index + 1 and header["master_ref"] < block["master_height"]
            )
            self.report.require(is_linked and is_valid, "header_chain", header)

    def replay_block(self, block: Json) -> list[Json]:
        """Returns the block's emitted messages."""
        shard, header, fees_before = block["shard"], block["header"], self.fees
        emitted, bounces = [], []
        self.leaves.clear()
        self.config = self.get_config(block)
        self.report.statistics[f"blocks_with_fee_{self.config['fee']}"] += 1
        for slot in (slot for group in block["groups"] for slot in group["slots"]):
            address = slot["account"]
            self.report.require(get_shard(address, self.shard_count) == shard, "shard", address)
            history = self.get_history(address)
            account = replace(history[-1][1])
            for message in slot["messages"]:
                self.replay_message(block, address, account, message)
                emitted += message["emitted"]
                if message["outcome"] == "bounced":
                    bounces.append(message["source"])
            self.account_counts[shard] += account.exists and not history[-1][1].exists
            history.append((block["height"], account))
            if account.exists:
                self.trees[shard].set_account(address, account.encode())
        expected = self.fees - fees_before, self.account_counts[shard]
        actual = header["fees"], header["account_count"]
        self.report.require(actual == expected, "header_totals", expected, header)
        self.check_position(block)
        state_root = self.trees[shard].compute_root()
        input_hashes = compute_input_hashes(block)
        self.check_hashes(block, state_root=state_root, **input_hashes)
        leaves = [leaf for _, leaf in sorted(self.leaves.items())]
        self.check_hashes(block, outcomes_root=compute_list_root(leaves))
        parent = self.get_block(shard, block["height"] - 1)
        check_phases(block, parent["header"]["end_lt"] if parent else 0, self.report)
        self.check_bounces(block, bounces)
        pool = get_fee_pool(shard)
        self.total_fees[pool] += header["fees"]
        self.report.require(header["total_fees"] == self.total_fees[pool], "header_totals", header)
        for name in ("is_shard_congested", "congested_accounts", "forwarding_edges"):
            self.report.statistics[f"blocks_with_{name}"] += bool(header["progress"][name])
        self.report.statistics[f"blocks_of_epoch_{header['epoch']}"] += 1
        return emitted

    def check_bounces(self, block: Json, sources: list[Json]) -> None:
        shard, header = block["shard"], block["header"]
        heights = (source["key"]["master_height"] for source in sources)
        self.bounce_bounds[shard] = max([self.bounce_bounds[shard], *heights])
        expected = len(sources), self.bounce_bounds[shard]
        actual = header["bounce_count"], header["last_bounce_master_height"]
        self.report.require(actual == expected, "bounce_bound", expected, header)
        self.check_hashes(block, bounces_root=compute_bounces_root(sources))

    def check_hashes(self, block: Json, **hashes: bytes) -> None:
        for name, expected in hashes.items():
            is_equal = block["header"][name] == expected.hex()
            self.report.require(is_equal, name, "expected", expected.hex(), block["header"])

    def replay_message(self, block: Json, address: str, account: Account, message: Json) -> None:
        source, lt, previous_balance = message["source"], message["lt"], account.balance
        context = f"shard {block['shard']} height {block['height']} lt {lt}:"
        is_later = lt > max(self.last_lts.get(address, 0), source.get("emitted_lt", 0))
        self.report.require(is_later, "logical_time", context, message)
        self.last_lts[address] = max([lt, *(emitted["lt"] for emitted in message["emitted"])])
        if source["type"] == "external":
            payment = source["payment"]
            payment_id, amount = payment["id"], get_amount(payment)
            action = get_action(payment)
            kind = action if action in ("mint", "burn") else "debit"
            content = bytes.fromhex(payment_id)
            is_authentic = (payment["from"], payment["chain_id"]) == (address, self.chain_id)
            is_authentic &= compute_id(payment) == payment_id and has_valid_signature(payment)
            self.report.require(is_authentic, "signature", context, payment)
            self.report.statistics[f"action_{action}"] += 1
            self.references[payment_id] = payment.get("reference"), payment.get("reference_hex")
            effect, emissions = apply_payment(self.config, block, account, payment)
            self.fees += effect.fee
            outcome, fee = effect.outcome, effect.fee
            self.leaves[source["input_index"]] = hash_leaf(payment, effect, lt)
        else:
            transfer = source["transfer"]
            payment_id, amount, fee = transfer["payment_id"], int(transfer["amount"]), 0
            kind = "forward" if transfer["kind"] == "credit" and transfer["hops"] else "credit"
            kind = "bounce" if transfer["kind"] == "bounce" else kind
            self.dequeue_message(block, address, source)
            content = encode_transfer(transfer)
            if address in self.total_fees:
                outcome, emissions = collect_fees(
                    self.genesis, address, account, transfer, self.total_fees[address]
                )
                amount = int(emissions[0][1]["amount"])
            else:
                outcome, emissions = apply_transfer(
                    address, account, transfer, self.config["fee"], block["header"]["chain_time_ms"]
                )
        actual = [(emitted["destination"], emitted["transfer"]) for emitted in message["emitted"]]
        violation = "expiry" if outcome == "expired" else "execution"
        is_equal = (outcome, emissions) == (message["outcome"], actual)
        self.report.require(is_equal, violation, context, "expected", outcome, emissions, message)
        self.report.statistics[f"outcome_{outcome}"] += 1
        if source["type"] == "internal" or effect.next_sequence:
            if rounds := self.genesis["execution_rounds"]:
                account.digest = compute_digest(account.digest or ZERO_HASH, content, rounds)
            # A failed debit's total can exceed the 64 bits of an entry's amount.
            fields = address, payment_id, kind, min(amount, MAX_AMOUNT), outcome, lt, block
            change = account.balance - previous_balance
            entry = Entry(*fields, source.get("emitted_lt", 0), fee, change, account.balance)
            self.entries.append(entry)
            self.by_account[address].append(entry)
            self.by_payment[payment_id].append(entry)

    def enqueue_slices(self, block: Json, emitted: list[Json]) -> None:
        slices: list[list[Json]] = [[] for _ in self.blocks]
        for message in sorted(emitted, key=lambda m: (decode_address(m["destination"]), m["lt"])):
            shard = get_shard(message["destination"], self.shard_count)
            key = block["master_height"], block["shard"], block["height"], len(slices[shard])
            slices[shard].append(message)
            queue = self.queues[shard].setdefault(message["destination"], deque())
            queue.append((key, message["lt"], message["transfer"]))
        self.check_hashes(block, diff_root=compute_diff_root(slices))

    def dequeue_message(self, block: Json, address: str, source: Json) -> None:
        """Requires `source` to be the oldest unexecuted message to `address` of a final block."""
        queues = self.queues[block["shard"]]
        queue = queues.get(address, deque())
        message = parse_key(source["key"]), source["emitted_lt"], source["transfer"]
        is_final = message[0][0] <= block["header"]["master_ref"]
        self.report.require(is_final, "finality", source, block["header"])
        if self.report.require(message in queue, "exactly_once", "not in the queue:", source):
            self.report.require(queue[0] == message, "order", source, "overtook", queue[0])
            queue.remove(message)
            if not queue:
                del queues[address]

    def check_position(self, block: Json) -> None:
        """Requires the open ranges to count exactly the unexecuted messages below `read_to`."""
        read_to, ranges = parse_key(block["position"]["read_to"]), block["position"]["open_ranges"]
        expected = {
            address: sum(key < read_to for key, _, _ in queue)
            for address, queue in self.queues[block["shard"]].items()
            if queue[0][0] < read_to
        }
        actual = {item["account"]: item["pending_count"] for item in ranges}
        self.report.require(actual == expected, "position", expected, block["position"])
        is_within_limit = len(ranges) <= self.config["limits"]["max_open_ranges"]
        # Above a lowered limit, ranges stay open but no other opens.
        if parent := self.get_block(block["shard"], block["height"] - 1):
            previous = {item["account"] for item in parent["position"]["open_ranges"]}
            is_within_limit |= actual.keys() <= previous
        self.report.require(is_within_limit, "position", block["position"])
        self.report.track_maximum("max_open_ranges", len(ranges))
        self.report.track_maximum("max_backlog", sum(actual.values()))
