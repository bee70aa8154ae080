# Hot forwarder

**Subject:** A hot account that forwards its credits

**Status:** Current

No workload could set a forwarding rule, so back-pressure through forwarders had run only in simulation.
`[[forwarding]]` sets rules with signed payments before the load. Rules in the genesis would have needed
another opening-state format, and would not work on a running chain.

## What the first run showed

In `hot_forwarder_costly.toml` three accounts, each with its own backlog, forward into one. A forwarder
inherited its target's allowance only if it had none of its own, and only from the first backlog on its
path. So the three kept forwarding three times what the target executes. It now inherits every backlog on
the path. One run each, on 12 shared cores; the first was short of CPU:

| Version | Largest backlog | Phase `lifted`, 10 s after the load |
|---|---|---|
| Own allowance only | 152,000, and rising until the load ended | All 4,951 refused |
| Every backlog on the path | 33,000 at the onset, then 7,000 | All settle, p99 1,306 ms |

## Figures

p99 in ms of payments into the hot shard, out of it and elsewhere. None of them was refused, and both audits
were clean. The runs predate execution ahead of the tick.

| Workload | Hot class | Baseline | Hot phase |
|---|---|---|---|
| `hot_forwarder.toml` | All 40,000/s settle, p99 1,293 | 1,216, 1,217, 1,217 | 1,292, 1,274, 1,274 |
| `hot_forwarder_costly.toml` | 5,430/s of 21,000/s settle, p99 1,480; the rest get `destination_congested` | 1,324, 1,317, 1,326 | 1,458, 1,444, 1,445; in the first 12 s 2,028, 1,973, 1,722 |

In two other costly runs, with the cores taken by builds, shards stalled for 4 to 9 s and refused others'
payments. Their backlogs stayed under 58,000.

## Details as of 0.7.0

The manual keeps the invariants and leaves out these details. The code has the current values.

A payment to an account that forwards counts against the account's own `admit_count`, and against that of every
congested account on its forwarding path. Sources learn the paths from the headers' `forwarding_edges`, 128 per block. The master state keeps 2,048 forwarders,
and each collator remembers 7.3 million more, in up to 170 MiB. An account leaves the path when it closes, or removes or redirects its rule.
If most of a congested account's messages in its shard's last block were bounces of its own payments, each transfer that it sends counts against its `admit_count` too.
