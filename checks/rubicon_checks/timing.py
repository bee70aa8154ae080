"""Checks that every shard makes blocks and settles payments whenever no fault is active."""

from collections.abc import Iterator
from itertools import pairwise

from .payments import Json, get_shard
from .record import Record, Report

MAX_BLOCK_GAP_MS = 5000
# A payment that is sent when blocks resume has 1.5 s to settle.
MAX_SETTLEMENT_GAP_MS = MAX_BLOCK_GAP_MS + 1500
# Overload may delay payments, but not blocks, until this long after a burst.
OVERLOAD_RECOVERY_MS = 10_000
LISTED_GAP_COUNT = 4
TICK_MS = 600
MIN_CADENCE_PERCENT = 90
# A chain clock approaches a wall clock that is within this offset, by 1 ms per second.
MAX_SLEWED_OFFSET_MS = 5000


def compute_max_slew_ms(clock_steps: list[Json], at_ms: int) -> float:
    """Returns how far the recorded `clock_steps` may have moved a chain clock ahead by `at_ms`."""
    return sum(
        float(max(min(following["at_ms"], at_ms) - step["at_ms"], 0)) / 1000
        for step, following in pairwise([*clock_steps, {"at_ms": at_ms}])
        if step["nodes"] and 0 < step["offset_ms"] <= MAX_SLEWED_OFFSET_MS
    )


def list_quiet_periods(record: Record, faults: list[Json]) -> Iterator[tuple[int, int]]:
    traffic = record.events["traffic"][0]
    start_ms, end_ms = traffic["at_ms"], traffic["at_ms"] + traffic["duration_ms"]
    for fault in sorted(faults, key=lambda fault: fault["start_ms"]):
        if start_ms < fault["start_ms"] <= end_ms:
            yield start_ms, fault["start_ms"]
        start_ms = max(start_ms, fault["at_ms"])
    if start_ms < end_ms:
        yield start_ms, end_ms


def list_overloads(record: Record) -> list[Json]:
    """Returns each burst and the recovery from it, in the format of a fault."""
    return [
        {"start_ms": burst["start_ms"], "at_ms": burst["end_ms"] + OVERLOAD_RECOVERY_MS}
        for burst in record.events["burst"]
    ]


def check_resume_times(record: Record, report: Report) -> None:
    shard_count = len(record.blocks)
    senders = {e["payment"]["id"]: e["payment"]["from"] for e in record.events["payment"]}
    settlement_times: list[list[int]] = [[] for _ in record.blocks]
    for event in record.events["result"]:
        if event["answer"].get("status") == "settled" and event["id"] in senders:
            shard = get_shard(senders.pop(event["id"]), shard_count)
            settlement_times[shard].append(event["at_ms"])
    # The archive keeps no certificate for an idle block.
    block_times = [
        [block["certified_at_ms"] or block["header"]["chain_time_ms"] for block in blocks]
        for blocks in record.blocks
    ]
    faults = record.events["fault"]
    traffic_start_ms = record.events["traffic"][0]["at_ms"]
    for name, times_by_shard, limit_ms, excluded in [
        ("block", block_times, MAX_BLOCK_GAP_MS, faults),
        ("settlement", settlement_times, MAX_SETTLEMENT_GAP_MS, faults + list_overloads(record)),
    ]:
        gaps = []
        for start_ms, end_ms in list_quiet_periods(record, excluded):
            report.statistics[f"{name}_checked_ms"] += end_ms - start_ms
            for shard, times in enumerate(times_by_shard):
                inside = sorted(time for time in times if start_ms < time < end_ms)
                gap_ms, at_ms = max((b - a, a) for a, b in pairwise([start_ms, *inside, end_ms]))
                report.track_maximum(f"max_{name}_gap_ms", gap_ms)
                details = f"shard {shard}: {gap_ms} ms from {at_ms}; no fault since {start_ms}"
                report.require(gap_ms <= limit_ms, f"{name}_resume", details)
                gaps.append((gap_ms, f"{details}; at {(at_ms - traffic_start_ms) / 1000:.1f} s"))
        longest = sorted(gaps, reverse=True)[:LISTED_GAP_COUNT]
        report.notes += [f"{name} gap on {details}" for _, details in longest]
    report.statistics["faults"] = len(record.events["fault"])


def check_cadence(record: Record, report: Report) -> None:
    """Requires a block in nearly every tick, once blocks must have resumed after a fault.

    Floods, wrong clocks and processes that are still catching up are no excuse.
    """
    faults = record.events["fault"] + list_overloads(record)
    periods = [
        range((start_ms + MAX_BLOCK_GAP_MS) // TICK_MS + 1, end_ms // TICK_MS)
        for start_ms, end_ms in list_quiet_periods(record, faults)
    ]
    if not (tick_count := sum(map(len, periods))):
        return
    percents = []
    for shard, blocks in enumerate(record.blocks):
        ticks = {block["header"]["chain_time_ms"] // TICK_MS for block in blocks}
        block_count = sum(tick in period for tick in ticks for period in periods)
        percents.append(100 * block_count // tick_count)
        details = f"shard {shard} has {block_count} blocks in {tick_count} ticks"
        report.require(percents[-1] >= MIN_CADENCE_PERCENT, "cadence", details)
    report.statistics.update(cadence_ticks=tick_count, min_cadence_percent=min(percents))
