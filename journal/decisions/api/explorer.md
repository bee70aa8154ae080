# Explorer

**Subject:** Pages that mark what they do not know

**Status:** Current

The pages of 0.4.0 loaded once, so a green "ok" outlived its shard and an error outlived its cause. They showed amounts without a unit,
passed the gateway's errors through, and cut a block off after 500 messages.

## Updating a page

| Option | Result |
|---|---|
| Rebuild the elements at each update, as the tiles did | A trial lost 4 of 40 clicks, and the focus |
| A framework | Needs a build step or a vendored bundle in the gateway's binary. Not built |
| Reuse the nodes whose key is equal | Chosen: 25 lines. Rows still move as blocks arrive, so an update also waits up to 3 s for a pressed link |

Each section of a page polls by itself, so a missing indexer does not hide a balance. A section whose update fails or takes over 3 s turns grey
under a notice. Removing its content instead would take a settled result off the screen at each network error. A shard's state is the
exception: it claims to be current, so it becomes `unknown`.

Errors are worded by their code. The gateway's messages name flags and server URLs, which help a programmer but not a reader of the page.

## Expired or mistyped

An id is a hash, and no block has a payment that expired in a queue. So no server could tell it from a typo, or name its recipient.
With the payment's bytes, the existing status call proves `expired` and `superseded`.

| Option | Result |
|---|---|
| Index unexecuted payments | They cost their senders nothing, so anyone could fill the indexer's disk |
| Ask the user to paste the signed payment | A support engineer has only the id |
| The gateway keeps its unexecuted single submissions in memory | Chosen. Two generations of 8 MiB; executed payments leave at once, so normal traffic evicts nothing |

It is only a hint: the result is proved as before, and after a restart or on another gateway the page says "not found" and lists the causes.
Streams are left out, because they carry the bulk of the load and their clients hold the bytes. The response omits the signatures, since
whoever knows the id of a refused payment could otherwise submit it. The cost per submission, one copy and two map operations, was not measured.

## Wrong guesses

- A screenshot of a steady load began with a dip to half the rate: a gateway's first sample lacks the blocks before its start. It is now left out.
- Pausing every verifier was expected to leave an old balance. A collator then cannot confirm its state, so the balance is unavailable
  even with `allow_stale`. With half of them paused, it is shown as out of date.
- Three payments that were submitted during a pause did not enter one block. The test of a large block now sends them from three accounts at once.
