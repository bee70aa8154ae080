# api-1, api-2, api-3, api-10: an unread stream held shared locks

**Found by** an independent model that tested the API.

**Symptoms.** One client without a key froze a shard's owner and its standby by reading its `Submit` results slowly (api-1). Two paused exports
blocked all exports of an indexer (api-2), a dozen blocked those of both collators (api-3), and unread subscriptions blocked every read of an indexer (api-10).

**Cause.** Handlers awaited locks and permits inside their response streams. After a message below 32 KiB, tonic's encoder polls the stream
again, and yields its chunk if that poll is pending. With the client's window full, hyper keeps the chunk and stops polling. The suspended
future kept its permit, or was granted one by a fair queue. For api-1, that was the read side of the shard's state lock.

**Fix.** `rubicon_listener::produce_in_task` computes each message in a task, which finishes whether or not the stream is polled again.
`Permit::attach` applies it, and every streaming method of the three roles uses one of the two. A task starts only on demand, so nothing is
prefetched. Its message is charged to the client until it is taken, and so is the inbound cache of an indexer's export.

An encoder threshold of zero would also stop the extra poll. We did not choose it, because it depends on how two libraries poll.

**Cost.** One task and one budget charge per streamed message. Not measured.

**Evidence of unread results.** A gateway's `Submit` stream could hold 4 MiB of it beyond its payments' charge, even if the client had not asked for evidence.
`PaymentSender::charge_evidence` now charges it to the client, and what does not fit is dropped, as it already was beyond 4 MiB. Evidence may fill only 3/4 of
a connection's share, because a response that finds no room would end the stream. Test: `unread_evidence_stays_within_the_byte_budget`.

**Tests.** `unread_stream_releases_a_shared_lock_and_produces_one_message` and `unread_message_is_charged_to_its_caller` in `rubicon-listener`.
