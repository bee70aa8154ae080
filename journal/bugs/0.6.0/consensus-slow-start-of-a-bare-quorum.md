# seeds-1: a bare quorum took 9 s to make its first block (open)

**Found by** the last run of 2,000 random seeds before the release, as seed 601340.

**How it shows.** After 38 s of faults that allowed no master block, two validators of seven and a collator are paused. The last needed validator votes 2 s later.
Two terms of running leaders and two of paused ones then end, so the master chain starts after 8.9 s. The paused collator's shard fails over 3.9 s later, and has four of the five required blocks at the limit of 15 s.
No block or answer is wrong.

**Cause.** The waits add up. Why the second running leader lost its term is not known. No fix was tried.

**Test.** None fails. The seed passes since site collectors changed the messages, which proves no fix. `bare_quorum_starts_the_master_chain_within_five_seconds` scripts the trigger for every pair of paused validators.
With [anchored timeouts](../../decisions/consensus/anchored-timeouts.md) the master chain starts within 2.7 s in each, and the paused collator's shard 4.5 s later. That script has not run against 0.6.0.
It still passes with [a new leader in every view](../../decisions/consensus/leader-schedule.md), where a failed probe also ends the wait for the current leader.
