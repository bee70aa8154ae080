# routing-1: a gateway did not push an owner's new index

**Found by** following up a lead of an independent model, which suspected that `owner_changes_only` misses a collator that is replaced at the same index. It does not, because that starts a term.

**How it showed.** With mock collators, a gateway's `WatchRouting` stream stayed silent when an owner got another index in the same term, as it can at an epoch start.

**Cause.** The gateway compared only the sum of the terms.

**Fix.** It compares every owner and term, as a collator does.

**Test.** `owner_changes_include_a_new_index_in_the_same_term`.
