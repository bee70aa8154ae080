# The limit on one sender

**Subject:** Why one sender can make 277,000 transfers/s

**Status:** Current

## Problem

One sender could make 83,333 transfers/s on any hardware, with cores idle. The mempool limited its declared work per tick to `max_account_work`, at 20 per transfer.
That limit exists to bound one slot, which is serial. But most of a debit's work is the hashing, sorting and storing of its credit, outside the slot.

## Options

| Option | Verdict |
|---|---|
| Raise `max_account_work` | A hot recipient's slot would take 300 ms |
| A new field `max_sender_work`, of 3,300,000 | With execution rounds all of that work is serial, so no one default is right. Every stored configuration would also need two layouts |
| Count only the slot's work against `max_account_work` | Chosen. A transfer counts 6, and execution rounds count in full |

Six is above the true serial work. It keeps one sender at two thirds of `max_external_work`, so that others always have room.

## Result

One sender paid 255 uniform recipients 1,000 times per second for 9 s, beside 200 other payments/s, on two shards with one validator. One run each, on a shared machine:

| | Settled transfers/s | Refused | p99 | Bystanders' p99 |
|---|---|---|---|---|
| 0.6.0 | 83,700 | 67% | 8.4 s, of those that settled | 1,222 ms |
| Now, in a development build | 254,600 | None | 1,245 ms | 1,238 ms |
