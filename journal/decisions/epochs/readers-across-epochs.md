# Readers across epochs

**Subject:** The archive, checkpoints and retired keys

**Status:** Current

Until members could change, every new epoch was a recovery or an upgrade, and readers assumed that it had dropped blocks. An archiver rewound its marker,
opened new streams and took a snapshot of every shard. The SDK proved every pending debit again. Replicas ignored acknowledgements of another epoch.
Replacing 150 validators takes at least four epochs, and a redraw may happen daily.

## Restart epochs

| Option | Cost |
|---|---|
| A directory per epoch, with the progress carried over | A lookup that misses tries every directory. Archivers that learn a start at different times name objects differently |
| Key everything on the last epoch that is not a reconfiguration (chosen) | One method on the verifier. The archive's format stays |

Two consequences were not obvious:

- A recovery never goes below a known start. An archiver that stored starts as it learned them, hours ahead of its blocks, would leave an archive
  from which nothing can be recovered. So it writes the blocks up to the boundary, then the start, then later blocks. With several archivers, one can still store
  the start before another has reached it. `docs/operations/recovery.md` has a manual remedy. Running it on a devnet exposed an older fault: after any recovery that
  dropped archived blocks, `devnet` refused to start, because it read the archive's markers without the recovery's start.
- A block counts as lost when a quorum of voters lacks it. Old voters that have dropped a shard would give that answer, so it now needs the latest epoch's members.

## The checkpoint

| Option | Result |
|---|---|
| An epoch id on the command line | Short, but an old receipt cannot be linked to it offline. The verifier would also need a state in which it trusts no start yet |
| A file with the starts (chosen) | Trusting it is `add_epoch_starts`. It grows by about 55 KB per epoch at 150 validators, by calculation |

A command runs for a second, so it would never *know* a later epoch. It therefore keeps the file beside its pinned chain id.

## What retired keys can do

The first guess was that refusing blocks above an epoch's last height suffices. It does not: the old quorum signs a block at a low height with any content.
Three readings found these forgeries, each now with a test in `rubicon-client/tests/failover/retired_keys.rs`:

| Forgery | Rule |
|---|---|
| A low block with today's time | No block of a retired epoch is later than its end |
| A low block whose state names the latest epoch | Only that epoch's parent may do so |
| A balance at a huge shard height | Evidence from an earlier epoch must be the header in the current state |
| `debited` or `superseded` for today's payment | The payment must have been valid at the block's time. The first version forgot `superseded`, after which a client pays again |
| `settled` or `bounced` for a true debit | The credit's master block must be above the debit's |

Applying the time rule to every ended epoch failed a fork test: a restored quorum of *current* validators makes just such a block, and it must stay valid as evidence.

Forged old history remains. An accumulator of block hashes in each epoch's last block would exclude it, but a receipt issued before that block has no path to it, and would
stop verifying. It was not built. `rubicon verify` warns instead.
