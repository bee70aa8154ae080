# Read tokens

**Subject:** Private statements, and the leaks through forged payments

**Status:** Current

**Problem.** Without credentials, a study read a merchant's 397,090 entries, with counterparties and references.

| Question | Choice | Rejected, and why |
|---|---|---|
| What a token is | Signed claims, with the public keys in the topology | A list of token hashes revokes at once, but every wallet's token would have to reach every port. An HMAC would let any collator mint tokens |
| Where it is switched on | `topology.json`, which every process has | A setting per process leaves a forgotten port open |
| A million accounts | The hash of the set, valid only for its feed | A Merkle path per request would serve their statements too, but needs the set in every client |
| Gateways | Their existing credential reads everything, and they check their own clients | Passing the token on would end the sharing of account reads and blocks |

**A wrong guess: that a payment's id could be its capability.** Ids cannot be guessed, but they can be enumerated. A status request may carry an unsigned payment with any sender and sequence number, and the answer
names the payment that took that number. So a status needs the sender's token unless the payment was executed.

**The second hole was in `Submit`,** which stays open to all. An expired payment is refused before its signature is checked, and the proof of its expiry is the sender's account with its balance.
Ports now remove such accounts from the evidence, unless the stream's token covers them.

**Left open.** An account's proof includes its neighbors' leaves, and a refusal tells whether a sender exists. Closing the first needs salted leaves, which cost every payment a hash. `docs/operations/privacy.md` lists both.

One test lists every gRPC method and HTTP path as public or private, so a new one fails until it is classified.
