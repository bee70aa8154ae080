# Chain clock

**Subject:** Chain time that ignores steps of the wall clock

**Status:** Current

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

## The rules in 0.7.0

[The manual](../../../docs/operations/clocks.md) has what its reader acts on. These are the details behind it.

A host's *wall clock* can *step*, that is jump forwards or backwards, when someone sets it. So a running collator or verifier does not use it. Each has
a *chain clock* instead: the kernel's monotonic `CLOCK_BOOTTIME`, plus an offset that the process agrees with the validators when it starts.
A step of the wall clock, on any number of hosts, delays no payment. Chain time ignores a step of over 5 s, and follows a smaller one by 1 ms per second.

A starting process first makes an *estimate* of the time. That is the chain clock of its previous run, if the host has not rebooted since and the
process has kept its data. Otherwise it is the wall clock.

It then asks the validators. A validator asks all of them. Any other process asks one running validator, and all of them only if that one
disagrees. A running validator answers with its chain clock. One that is starting too *proposes* its estimate, but only if that is
**0 to 1 hour after the last final block**. Before the first block, it proposes any time.

After a reboot, a validator first asks the processes that may have kept running, for up to 2 s:

| What still runs | Its estimate |
|---|---|
| One of its own verifiers | That process's chain clock |
| A validator, or over half of the collators, within 1 s of its wall clock plus the lead that its chain clock had before the reboot, and no nearer to its wall clock alone | That sum |
| Over half of the collators, 1 to 5 s ahead of the estimate | Their time |
| The same, further ahead | It proposes nothing, and logs `collator_lead_s`. Collators may be Byzantine, so it does not adopt their time |

With `n` validators and a quorum of `q`, up to `f = n - q` may be faulty.

| The responses | The process sets its clock to |
|---|---|
| More than `f` validators are running | The median of their chain clocks, but none of the `f` highest. If at most `2f` run and they disagree, the median of all clocks and proposals decides between them, once a quorum supports it |
| Otherwise, a quorum of clocks and proposals is within 1 s of their median | That median |
| The same after `confirm-clock`, if a quorum responds, and its own wall clock and more than `f` responses are within 1 s of the median | That median |
| None of these | Nothing yet. It is not ready, and neither proposes nor votes for a block |

If its own estimate is within 250 ms of the result, it keeps that estimate.

While the chain runs:

| Condition | Adjustment |
|---|---|
| The wall clock is within 5 s of the chain clock, and the master chain advances | The chain clock approaches it by 1 ms per second |
| The wall clock is further off | None |
| The chain clock has drifted over 250 ms from those of a quorum | It steps to their median. A process compares with the leader each second, and with all validators if it disagrees. A validator's other processes compare with its consensus process instead |
| No quorum of chain clocks is within 1 s of one time | If more than `f` are up to 10 s ahead, it steps to them. Otherwise the wall clock counts as one more. Without a quorum, the chain clock does not step back by over 1 s |

The SDK, and so the command line and gateways, take expiry times from the final blocks that they have verified. They judge a state's age by the local wall clock. A new
client whose wall clock disagrees with the newest block first waits for the next one. A program that signs payments itself should
take the time from `time_ms` of `/v1/status`.

- If a quorum's hosts all reboot with the same error of their wall clocks, cannot tell that, neither their own verifiers nor over half of the collators keep running, and the gap is still 0 to 1 hour, chain time starts with that error, and keeps it. Byzantine
  validators count toward that quorum. If the error is negative, a payment can execute that much after its expiry, so run a time daemon on each validator.
  A collator follows the validators, but executes no payments of its shards, in any term, until their time reaches its earlier one. That is its chain clock if it kept running,
  and otherwise the last final block's time plus its own wait for the validators, but at most its wall clock. A restart of the collator ends this protection.
  A recovery resumes at the wall clock, or at a process's chain clock if that is later and its host has neither rebooted nor lost the data directory.
