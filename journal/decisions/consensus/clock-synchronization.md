# Clock synchronization

**Subject:** Not starting chain time from a clock that the host knows to be unsynchronized

**Status:** Current

## Problem

After a power loss, a quorum can boot with equally slow clocks, start chain time there, and execute a payment after its expiry.
[That entry](../../bugs/0.6.0/clock-set-by-half-of-the-clocks.md) shows that only an outside statement of the time can help, and left the kernel's status untried.
The difficulty is that `STA_UNSYNC` means both "the daemon has no answer yet" and "there is no daemon", as on many laptops and virtual machines.

## Options

| Option | Verdict |
|---|---|
| Always wait for the status | Rejected: a host without a daemon would need an operator after each reboot |
| Wait a bounded time, then start | Rejected: each reboot without a daemon pays the whole wait, and a time server that boots more slowly than the bound, as after the same power loss, still lets the payment run |
| Look for a daemon's process or socket | Rejected: a container sees neither |
| An option | Rejected: the default would be wrong for one kind of host |
| Record that the clock was synchronized once, and from then on wait for it after a reboot | Chosen |

## Rules

- The clock record, now format version 3, has `has_time_daemon`. A run that never sees a synchronized clock passes the flag on, so a second power loss is covered.
- Waiting only withholds the validator's proposal. With more than `f` running validators it joins at once, so one host's reboot costs nothing.
- Only a chain clock of the same boot, or that of the validator's own verifier, replaces the status. A rebooted validator otherwise accepts its wall clock if one running
  validator agrees, and that one may be Byzantine.
- `confirm-clock` clears the flag, so a removed daemon costs one confirmation. `rubicon devnet` confirms every start.

## Cost and remainder

A chain whose quorum reboots while its time servers are down now waits for them, or for an operator. That is the choice of a right answer over time.
Hosts without a daemon keep the fault, and `expired_payment_stays_void_after_a_reboot_with_slow_clocks` stays an expected failure for them. So does a
record of an earlier release, until the first run of this one. The simulation injects the status; no test has run against a real daemon.

## The rules in 0.7.0

[The manual](../../../docs/operations/clocks.md#after-a-reboot) has what its reader acts on. These are the details behind it.

A validator whose host has a time daemon proposes no time after a reboot, until the kernel reports the clock as synchronized: `adjtimex` shows no `STA_UNSYNC`,
and an error of at most 2 s. chrony reports that only with `rtcsync`. The validator logs `has not been synchronized since its reboot`, and needs no restart afterwards.

The kernel's status is the same without any daemon, so the validator's log records whether it has ever seen the clock synchronized.

| Case | The validator |
|---|---|
| It has never seen that, as without a daemon or where `adjtimex` is denied | Does not wait |
| More than `f` validators, or one of its own verifiers, kept running | Does not wait, and takes their time |
| The time server is down, or the daemon was removed | Waits for `rubicon confirm-clock`, after which it forgets the daemon until the next synchronization |

| The wall clocks are | Do this | Result |
|---|---|---|
| Wrong | Correct them | Payments resume within 5 s |
| Right | Run `rubicon confirm-clock DIR --name HOST` on the hosts of a quorum of validators | Each proposes its wall clock, or the last block's time if that is later |

`confirm-clock` creates the file `confirm_clock`, which applies to one run and says nothing about the data: validators with
restored directories still wait. `rubicon confirm-start` confirms the data as well as the clock, so do not use it for a long stop alone.
