# api-11: a lagging indexer hid its spare

**Found by** an independent model that tested the API.

**Symptom.** With the first indexer cut off from the chain, statements lagged and CSV got 503, although the second was current.

**Cause.** The SDK took the first success, and a lagging page is a success.

**Fix.** After a page that lags, stops short of its period or has gaps, and after a trace with pending messages, the SDK asks the other indexers.
It returns the first complete answer, or else the best. A definite error now waits 1 s for the others too, because 250 ms is less than a long round trip.

**Cost.** An incomplete answer costs a read on every indexer of its shard, and 1.25 s if one is silent.

**Test.** `incomplete_page_is_replaced_by_a_better_one_from_the_spare`.
