# known-15: a master chain that is a tick late stays late (open)

**Found by** the project's own run with 150 validators ([five million](five-million.md)).

**Cause.** A validator's tick vote replaces its previous one, which a late leader still needs. No fix was tried.

**Test,** expected to fail: `tick_vote_counts_after_the_same_validator_votes_for_the_child`. It shows the replacement, not a lasting delay.
