# The rates of the payers, the feed and the relay

**Subject:** The Python and TypeScript payers, and each reader of the feed

Measured during the development of 0.7.0.

## The Python and TypeScript payers

One process paid orders of 8 senders, with random keys, through a devnet on the same 32-core AMD EPYC virtual machine. A rate covers the whole run, until the last payment is settled and stored.
The first row has three runs on an otherwise idle machine. The others have one, **while other work kept the load average at 45 to 125.**

| Orders | Python, per second | CPU per order | TypeScript, per second | CPU per order |
|---|---|---|---|---|
| 200,000, to 1,000 recipients | 11,100 to 12,400 | 92 to 104 µs | 13,800 to 15,600 | 98 to 111 µs |
| 100,000, to 50,000 recipients | 7,100 | 117 µs | 8,000 | 111 µs |
| 100,000, with 2 million keys in the store | 5,200 | 135 µs | 8,100 | 131 µs |
| 2,000, of 255 transfers each | 530 | 560 µs | 380 | 1,420 µs |
| 30,000 from each of two processes, with one store and one sender | 3,700 each | 89 and 106 µs | 3,100 each | 140 and 162 µs |

Those Python runs use `AsyncPayer`. Three runs of the first row with `Payer`, at a load average of 50, paid 9,900 to 10,900 per second, at 110 to 115 µs.
The whole process used at most 170 MiB in Python, and 390 MiB in Node.js.

```sh
python clients/python/benchmark.py rubicon-data/accounts --api http://127.0.0.1:7700 --payments 200000
node clients/typescript/dist/benchmark.js rubicon-data/accounts --api http://127.0.0.1:7700 --payments 200000
```

Behind a default nginx, a payer reaches only about 3,500 payments per second; [remove the body limit](../../docs/operations/load-balancers.md#limits-of-a-proxy).

## The feed and the relay

The first two rows are one run of `scripts/measure_history.py --rate 180000 --duration-scale 0.6`, over 2.6 million entries without references, with all processes on 12 cores of an AMD EPYC virtual machine.
The others are one run of dev builds, **while other work kept the load average at 50 to 80.**

| Reader | Entries/s | CPU per entry |
|---|---|---|
| `POST /v1/feed`, all accounts, recent blocks | 1,300,000 | |
| The same, from the genesis, with logs of 256 MiB | 1,010,000 | |
| Relay to one webhook on loopback | 108,000 | Relay 11 µs |
| Relay to one PostgreSQL 15 table | 22,000 | Relay 9 µs. One connection inserts a row in about 32 µs, so divide a higher rate among receivers |
| One account with 217 entries | All in 1.0 s | 2.6 s in all |

A gateway or relay used up to 820 MiB.
The feeds of one gateway or relay share recent blocks, in up to 512 MiB, and each loads up to 400,000 messages ahead.
