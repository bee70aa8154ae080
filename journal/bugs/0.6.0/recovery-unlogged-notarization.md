# known-14: an upgrade could drop a block whose notarization was not logged

- **Found by** a review of the [upgrade](../../decisions/epochs/protocol-upgrade.md).
- **Symptom.** None was seen. Release 0.4.0 drops consensus events beyond 4,096 queued ones, so it can vote to finalize a block whose notarization its log lacks.
- **Cause.** An approval looked only at certificates.
- **Fix.** 0.4.0 syncs each finalize vote before it sends it, so an approval now also refuses a plan that ends below such a vote. Every quorum has a validator with that vote.
- **Cost.** In that case the chain must run again before the upgrade.
- **Test.** `finalize_vote_without_its_notarization_prevents_the_approval`, which appends the vote to a 0.4.0 log.
