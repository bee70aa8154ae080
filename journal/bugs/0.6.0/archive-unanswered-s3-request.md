# recovery-14, public-7: one unanswered S3 request stalled a ready archiver

**Found by** two independent models, which tested recoveries and library assumptions.

**How it showed.** Nothing was archived, `/ready` passed for a minute, and SIGTERM did not end the process.

**Cause.** Every request had a timeout of 256 s, and the final flush had none.

**Fix.** A request fails after 10 s without a response, plus 4 s per MiB sent, which fails readiness. So does one whose body stalls for 10 s. The flush has 3 s.

**Cost.** A buffer that takes longer to write is fetched again after the restart.

**Tests.** `unanswered_write_fails_after_10_seconds` and `storage_that_stops_answering_fails_readiness_within_12_seconds`. Both failed without the fix. `read_with_a_stalled_body_fails_after_10_seconds` covers the body.
