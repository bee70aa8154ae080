# Application size bounds

**Subject:** Deriving block size bounds from the application

**Status:** Current

## Problem

The check of block limits assumed the sizes of payments. By calculation, default limits allowed the escrow example a commit record of 90 MB,
and 255-byte payloads a slice of 74 MB. Peers accept 63 and 55 MiB, and a slice that cannot be sent stops its destination for good.

## Options

| Option | Verdict |
|---|---|
| Pass the bounds to `EpochConfig::validate` | Clients, followers and offline signers validate configurations, and have no application |
| Put the bounds in the genesis | A new format, and nothing ties the numbers to the code |
| Check when a node starts | A revision arrives later, and refusing it then would halt the shard |
| `Engine::new` fits the limits to the executor's bounds | Chosen. Every genesis, epoch and revision passes through it, also in replay |

It lowers `max_external_work` and raises `message_overhead_work`. Scaling `max_block_work` would have been simpler, but the owner derives the
queue's budget from the configured value, and trailing externals would then exceed what is left.
The method has no default: without the least work of an external, a safe default would allow almost nothing.

## Payments needed it too

With `execution_rounds`, each account change repeats the 16 bytes of a key sequence. At one round, default limits then allow a record of
71 MB (333,333 credits of 213 bytes). A stricter check of configurations would have made such a chain invalid at its upgrade. Now its
overhead is raised in version 3, and limits that were valid in version 2 are never changed in that version.
