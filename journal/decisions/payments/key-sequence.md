# Key sequence

**Subject:** A separate counter for key changes

**Status:** Current. [Account extensions and named counters](account-extensions.md) generalizes it

## Problem

While a leaked key sent 20 payments per second, `set-keys` lost every race for the next sequence number, for 60 s.

## Options

| Option | Verdict |
|---|---|
| Sign the change far ahead, with `allow_gaps` | The leaked key can jump too, and the change waits behind its backlog |
| Let a key change displace pending payments in the mempool | The number may be in a block already |
| No number; rely on the expiry | Replayable while the signers stay authorized |
| A counter of its own | Chosen |

The mempool, the fair queues, the outcome window, the SDK's send queue and every proof are keyed by sender and sequence number.
A second counter seemed to need a new field in each, and in the outcome leaf. Instead a key change gets a *sequence owner*: an address
in the same shard, derived by hashing. Those structures then treat it as another sender, unchanged. That also gives it its own share of each
queue and its own work budget, so no separate reservation was needed.

## Two holes that the counter left

**The fee.** The leaked key can sweep every top-up, and the change is then refused as unfunded. Free changes would let every empty account
fill blocks. So a change may underpay only if the account has used an ordinary sequence number since its last change. There is then
at most one underpaid change per payment. The account stores 16 more bytes after its first change.

**Free block space.** The mempool holds up to 12 ticks of one sender's payments. Overtaken by a key change, they would all enter blocks
as `unauthorized`, without a fee. So accepting the change rejects the held payments, and new ones are refused until it is final.
Those that were already released run before it.

## What remains

Whoever has the leaked key can send a key change of their own. The chain cannot tell the two holders apart; only a threshold of several keys helps.
