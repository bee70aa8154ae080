# known-21: one client can deny absence proofs or exports to others

**Found by** independent models that reviewed the API's limits. Both parts are open. Each causes a refusal, never a wrong answer.

**Absence proofs.** Long proofs are built one at a time, so a flood for a filled bucket makes other readers of such buckets time out. Two fixes were considered, and neither was built:

- Sharing one proof per bucket and block would pass the test, but filling a second bucket defeats it, and it removes the limit on the response rate.
- A fair queue needs the client's identity, which a gateway does not pass on. A Merkle tree within each bucket would remove long proofs, but changes the header and the stored state.

**Exports.** A collator gives each gateway 64 exports, and the gateway's own fair shares begin at `max_exports`, which is 256. One client can therefore hold all that the collators of a shard allow.
A fix needs the client's identity at the collator too.

**Tests,** expected to fail: `absence_in_a_filled_bucket_is_proved_during_a_flood` and `exports_of_one_client_leave_room_for_another`.
