# Sites in a deployment

**Subject:** Where labels are stored, and how placement and redraws use them

**Status:** Current

## Problem

When one of five regions was cut off, every shard stopped for 5 to 11 s. Nothing kept a shard's two collators, or a third of a committee, out of one region, and no command said
whether a chain would survive such a loss.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where the labels are | In `topology.json`, and in the master state only for processes that join | In the epoch's configuration: an existing chain could get labels only by a vote, and validity would seem to depend on them |
| How a joined process's site is encoded | As a second bit in the byte that said whether an API URL follows | A new field, which needs a frozen copy of every type that holds a process, for versions 3 and 4 |
| Hosts with and without a label in one list | An error | A default site: a forgotten label would look like another failure domain |
| Validators over unequal sites | Evenly, as far as each site has hosts | By cores, which gives a large site a third of the votes |
| Committees | The earlier draw, passing over a validator whose site already has as many members as the committee can lose | Drawing again until one fits, which rarely happens for small committees and has no bound |
| A change that makes a site critical | Printed | Refused: after the permanent loss of one of four sites, every possible change does |

**The labels of a redraw are signed.** The first design had the proposer list the validators' sites in the change. A proposer knows the seed by then, and could label the honest
validators so that the draw passes over them. Each seed share now covers the list.

## One-core machines

The model of the finality path attributes 40 ms to keeping shards off a one-core consensus process. That was not measured here. It costs a validator one of its hosts, so
it applies only with four or more. A shard that the validator gains later still goes to the process at its number modulo the process count: changing that rule would move the
shards of existing chains between processes, on all validators at once.

## Open

All standbys of one site's shards are in one other site, whose uplink then carries twice its share of batches. Each collator still stands by only once.

## Placement in 0.7.0

[The manual](../../../docs/operations/deployment.md#host-list) has what its reader acts on. These are the details behind it.

Unlisted processes go to the eligible host with the fewest of their role per core. A shard's owner and
standby share a host only if all collators do. With at least as many eligible hosts as validators, no host gets two validators' keys, and each
validator gets cores in proportion to its load. Its shards then spread over its processes by their hosts' cores and by `--shard-weights`,
which `--workload` estimates. If a validator has at least four hosts, and that of its consensus process has `cores = 1`, that process gets no shards in the genesis.
With fewer hosts, validators share them; no host should hold a third of them.
Archivers go to the first host that lists them or their role, or else to the host of `indexer-0`. Those of the second copy go to
another host, and another site if there is one, even if no such host has the role. One copy's archivers spread over hosts only if the host list has an `[archive]` table.

`--indexer-shard-groups G` and `--archiver-shard-groups G` split those roles by shard: process N takes the shards that
equal N modulo G. Twice as many processes as groups give each group a spare. With two copies of the archive, the archivers
are split evenly between them, and each copy gets at least G.

A *site* is a failure domain, such as a data centre or a region. Its name has up to 32 letters, digits, `-`, `_` and `.`, and is stored with each process in `topology.json`.
Sites decide placement and routing, never validity. With a `site` on each host, `rubicon genesis` places the processes as follows:

| What | Rule |
|---|---|
| Validators | Unlisted ones go to the site with the fewest, among those that have a host for another. A validator's processes stay in one site |
| Standbys | Each is in another site than its shard's owner |
| Committees | Each keeps a quorum without any one site, if the sites' validators allow it. The validators of a small site then get more shards |
| Archive | Its two copies are in different sites |

With `--workload`, the workload's sites label the processes, and select their hosts if those have a `site`.
