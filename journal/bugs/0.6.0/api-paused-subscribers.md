# api-4, public-3: paused subscribers stopped all events of a gateway

**Found by** two independent models: one tested the API, and one tested assumptions about libraries.

**Symptom.** With 140 unread subscriptions of a long statement, no other subscriber of that gateway got an entry, and the gateway grew by 1.4 GiB.

**Cause.** All subscriptions share one connection per indexer. Each buffered a stream window of 8 MiB, without a charge, and 128 of them
filled the connection's window. The indexer also charged their unsent pages to the gateway's reserve, which all of its clients share.

**Fix.** Subscriptions have their own connection, with a stream window of 256 KiB, so that all 4,096 calls fit into the connection's window.
When a consumer leaves a page unread for 2 s, the SDK ends the call, and resumes by cursor once the page is taken. Exports do the same, so
a paused one no longer occupies one of a gateway's 64 exports on a collator. A subscription that exceeds its budget now ends with that refusal; it used to
fetch the same page again every 100 ms.

**Cost.** A subscription receives at most 256 KiB per round trip. A consumer that needs over 2 s per item makes the server build the buffered items again.

**Tests.** `paused_readers` in the gateway's tests.
