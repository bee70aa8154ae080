# tills-5: over a slow uplink, a batch paid no row

**Found by** an independent model that tested the paying commands.

**How it showed.** At 128 kbit/s, 2,000 rows timed out without one payment, although 500 rows were paid.

**Cause.** A server ends a call whose message takes over 10 s. The SDK then resent a request of the same size, up to 256 KiB.

**Fix.** Each such failure divides the size by four, down to 4 KiB, until every payment has had its result.

**Cost.** The first attempt still takes 10 s.

**Test.** `request_that_arrives_too_slowly_is_resent_in_smaller_ones`.
