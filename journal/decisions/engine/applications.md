# Applications

**Subject:** Running an executor other than payments

**Status:** Current

## Problem

`Executor` stopped at the engine. Payment types appeared in the replica, admission, the archive and the genesis tools,
and the node depended on the gateway, the indexer and the deployment tools. A new crate that depended on the SDK did not
even compile: `commonware-codec-macros` resolved to a later release than the commonware crates that we pin.

## The trait

| Option | Result |
|---|---|
| A trait object over encoded messages | Not built. It would decode twice or box each external, on a path that handles millions per second |
| Generics (chosen) | No dynamic dispatch per message. Only `create_executor` takes `&self`; formats are associated functions, so decoders need no instance |

The admin endpoints are the exception: they see a node through a trait object, so that a gateway or indexer needs no type parameter.

Signatures are verified without state, and `is_authorized` is a separate question to the sender's account. An account can
therefore change its keys while signatures are still checked ahead of the block.

A snapshot download was limited to 256 bytes per account plus 16 MiB, so larger accounts could never synchronize. The limit
now follows `MAX_ACCOUNT_BYTES`. The escrow test wipes both collators of a shard with 6,000 accounts of 3.6 KB, which exceeds the old limit.

Our release profile aborts on a panic, but a user's profile is not ours, and a node that unwinds would run on without
the failed task. `NodeBuilder` therefore installs a panic hook that aborts.

## Building without our lock file

The transitive commonware crates are pinned under `[target.'cfg(any())'.dependencies]`, which constrains their versions
and adds nothing to a build.

We expected a shared target directory to make CI's build of the examples cheap. It does not: without the lock file,
`log` and `slab` were one patch release ahead, which invalidates most artifacts.

| Option | CPU time, on a busy machine |
|---|---|
| Build the examples' tests without the lock file, unoptimized | 735 s |
| Check the examples and the fuzz targets without it, in one temporary workspace, and run the escrow test through a second manifest in our workspace (chosen) | 520 s |

The second manifest also makes every ordinary build notice a change that breaks the example.
