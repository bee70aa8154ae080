# Chain clock

**Subject:** Chain time that ignores steps of the wall clock

## Problem

In 0.3.0 every process read the wall clock. Three validators a day ahead for 8 s finalized a block a day ahead, and the chain
stopped for a day, because block times must rise. A step of 30 s back stopped payments for 32 s.

## Options

| Option | Result |
|---|---|
| Voters refuse a block whose time is ahead of the parent's by more than the elapsed boot time | Not built. It protects master time, but payments stop until the correction, and every timer that read the wall clock in owners, verifiers and admission needs its own fix |
| `now_ms` is the boot clock plus the wall clock's offset at start | Covers all running processes in one place. A process that starts during the step is wrong for good |
| The same, with the offset taken from the validators at start | Chosen |
| A starting process follows its wall clock until it is set | Rejected. Deadlines computed while it was a day ahead would be a day late after the correction. The clock now counts from the last final block until it is set, so setting it moves it forward |
| Choose the largest cluster of agreeing clocks | Rejected. With one validator down and the clocks corrected during the start, no cluster has a quorum and the chain waits for ever. A median always decides |
| Always slew toward the wall clock | Rejected. A quorum that is a day ahead would drag chain time by 3.6 s per hour. Only offsets of up to 5 s are slewed |

The one-hour rule alone lets a restart of all processes during a 10-minute step move chain time ahead. So each process logs its
offset with the host's boot id, and only a reboot or a confirmation makes it read the wall clock again.

## Measured

A devnet of 2 shards and 4 validators, a debug build on a busy machine. A preloaded library offset `CLOCK_REALTIME` in every
process, the client included. Each row is five `rubicon pay` commands in a row, and all settled.

| Wall clocks | Duration of `pay` |
|---|---|
| Right, before and after each step | 0.8 to 1.5 s |
| A day ahead | 1.4 to 1.8 s |
| 30 s behind | 1.7 to 1.8 s |
| A day behind | 1.5 to 1.8 s |

The extra tick is the new client waiting for one block before it trusts a time. The same run showed `rubicon status`, `/v1/status`
and the indexer's lag still reading the wall clock, and so reporting a healthy chain as stalled.

## Late blocks

An owner that proposed late took everything in its pool, so a block held payments sent up to 507 ms after its time. Giving
the block a later time would break the one-proposal-per-tick rule. Batches now carry the time at which admission released them,
and a block takes none from after its tick.

## A faulty clock that is behind

With `f + 1` running validators, a starting process took the lowest clock, because only an error forwards is irreversible, and the last block bounds an error backwards.
A random simulation showed the flaw: before the first block there is no such bound, and one Byzantine validator moved two restarting ones, and then the quorum, back by 18 years.
After a long stop it could have done the same by the length of the stop. Running clocks that disagree now need a quorum of samples. Waiting for `2f + 1` running
clocks instead would deadlock when the others are starting too. The faulty validator gains nothing forwards, since it could always claim not to be running.
