# timing-1: after slow syncs, a dead leader stalls the chain for the whole vote slack

**Found by** an independent model that tested the fixes. It is open, and has no test yet.

Caused by 750d151; 0.5.0 resumes in 1.0 s. Breaks "blocks resume within 5 s", and docs/consensus.md's "except for a suspected leader".

All validators' syncs take 5 s for 55 s. Then the disks are fast again and the leader is killed. No block follows for 30 s (6 x the sync time; the code's limit is 120 s).

Cause (by reading): the deadline in pacemaker.rs tests `oldest_proposal` before `is_leader_suspected`. With slow syncs a proposal is nearly always pending, so the
exemption for a suspected leader is not reached.

Suggested fix: leave out `vote_slack_ms` whenever `conditions.is_leader_suspected`, in the pending-proposal branch too.

Seen in one run, against one run of 0.5.0. The repeats and --control were stopped at the deadline.
