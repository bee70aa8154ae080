# api-7: a gateway ignored `allow_stale` in gRPC

**Found by** an independent model that tested the API.

**Symptom.** `rubicon balance --allow-stale` failed, and advised `--allow-stale`. A gateway whose wall clock stepped 60 s ahead stopped `rubicon pay`.

**Cause.** Only the HTTP handlers passed the flag to the gateway's client. The SDK always sets it, because it judges the age itself.

**Fix.** The gRPC handler passes it too. It costs nothing.

**Test.** `grpc_read_returns_a_stale_account_if_the_request_allows_it`.
