# SDKs that store each payment and stream it

**Subject:** Storing each payment before it is streamed, in Python and TypeScript

**Status:** Current

**Problem.** The Python client paid 110 to 370 per second, because each payment made up to four HTTP requests on new connections. A plain gRPC stream
from Python did 13,000. Killing it and retrying an order paid twice. There was no TypeScript SDK.

**Rule.** A key has one payment that can still run. It is durable before it is sent. It is replaced only in a write transaction that still finds its id,
after the gateway has called it expired or superseded. So no process needs a lease, and a killed one leaves nothing to clean up.
A void payment is never reported as "not debited", because another process may replace it. Only `cancel`, which records its decision in the same way, says that.

| Question | Choice | Rejected, and why |
|---|---|---|
| The store | SQLite in WAL mode with full syncs, and one commit for whatever has queued | An own log needs locking, an index and compaction in each language |
| Order among payments | `allow_gaps` and no `min_next_sequences`; a superseded order is signed again | With consecutive numbers, one refused payment, or one that a killed process stored and never sent, blocks its successors until it expires |
| The next sequence number | The higher of the store's counter and a read that is at most 30 s old | With the counter alone, a number that another program used long ago gives `pruned` without an indexer, and the key stays undecided |
| A fee above the default `max_fee` | Wait until the payment is void | A second copy with the same number is faster, but a key would have two live ids |
| Python's concurrency | One event loop; `Payer` wraps it in a thread | Each signature and each row of `executemany` releases the GIL, and may wait 5 ms to get it back from a busy thread |

**Python's time.** 100,000 payments with random UUIDs as keys, 8 senders and a devnet on the same 32 cores, at a load average of 30 to 90 from other work. Single runs, so only large differences count.

| Step | Payments/s | CPU per payment |
|---|---|---|
| Sign and write inside the transaction, then commit (50,000 payments) | 5,600 | 124 µs |
| No `getpid` or `getrandom` per payment (7% of the samples), and multi-row statements | 7,400 | 116 µs |
| Write and commit in a thread while the next batch is signed; store results without reading their rows | 9,100 and 9,700 | 119 and 111 µs |

The early signatures are *drafts*: the next transaction checks each against the store, and signs again if another process took the number.
libsodium signs in 28 µs, and OpenSSL in 45. The signature is now 37% of the event loop's time, garbage collection about 15%, and nothing else over 7%.
The store's thread takes 29 µs. A new recipient's checksum comes from tables, in about 6 µs. Its curve check is GMP's Jacobi symbol, about 4 µs; a libsodium addition took 20.
A native extension could sign a batch on other cores, at the price of a wheel for each platform.

**TypeScript** has the same modules and store, and a test runs both SDKs on one store. Its SQLite connection is in a worker thread, which gets each batch as one JSON string.

| Job | Choice | Alternatives |
|---|---|---|
| Signing | `sodium-native` 5.0, 27 µs | `node:crypto` 54 µs; libsodium in WebAssembly 67 µs. `sodium-native` 5.3.0 crashed Node.js 20 on import, so the range stops at 5.0 |
| BLAKE3 | `hash-wasm`, 2 µs | `@noble/hashes` 6 µs |
| SQLite | `libsql`, whose binaries are ordinary npm packages | `node:sqlite` needs Node.js 22; `better-sqlite3` needs an install script |

The test behind nginx found that grpc-js's `createSsl` prefers `GRPC_DEFAULT_SSL_ROOTS_FILE_PATH`, so reads worked while payments timed out. Both now use Node's roots.

**Against the target of 10,000/s.** Alternating runs of 200,000 payments; `docs/integration/idempotency.md` has other inputs.

| Load average of 32 cores | Python | TypeScript |
|---|---|---|
| 110 to 125 | 6,773 and 7,002 | 7,951 and 9,769 |
| 74 to 93 | 8,753 and 9,605 | 10,481 and 11,198 |
| 55 to 65 | 9,620 and 10,185 | 10,317 and 12,958 |

Python's event loop takes about 80 µs per payment here, so its limit is about 12,000/s, and one run in six met the target. With `--blocking`, at a load of 44 to 50, it paid 10,895, 10,330 and 9,881. The limit of one thread that only signs is 36,000/s.
On an idle machine, three runs paid 11,116 to 12,353 in Python and 13,817 to 15,639 in TypeScript, with the same code.
A wrong guess: I expected two processes on one account to supersede most of each other's payments. Their CPU per payment rose little, and together they paid about as fast as one process with one sender (6,300 and 7,300/s).

**Tests.** With the resend of a stored payment replaced by a new signature, the kill and shared-store tests fail in both SDKs. So do the tests of capacity, conflicts and fee changes without their rules.

## Second reading

A reader who did not write the SDKs traced both pipelines, stores, streams and encoders, and compared the address decoders with `address.rs`.

| Question | Finding |
|---|---|
| Can a key get a second payment while the first can run? | No path found. Only the gateway's `expired` or `superseded` for the stored id replaces it. The client's clock only sets expiries. `refused`, `dropped`, `pruned` and a fee change resend or stay undecided |
| Is a commit durable? | Under `strace`, `libsql` synced the directory when it created the WAL, and the WAL before each commit returned. Python's settings are the same, and were only read. No power loss was tested |
| Does JavaScript round? | No. Amounts and fees are `bigint`, a number from 2^53 on is an error, and a counter of 2^63 - 5 survived the store |
| Do keys survive the JSON that carries them to SQLite? | Yes, in TypeScript: 13 keys such as `007`, `null`, `["a"]` and a byte order mark stayed distinct |
| Do the decoders differ from Rust's? | None found in case, padding, length or checksum variant |

It found three faults in the validation of orders. Each has a test that failed before its fix.

- Python's `SetKeys` accepted one key in both cases, and TypeScript a sparse array of transfers. Both stored a `malformed` payment. The gateway cannot decode that, so it never calls it expired:
  `cancel` timed out, and the key stayed undecided for ever. **An encoder must refuse whatever the chain cannot decode.** Payments refused as `unsafe_address` or `bad_signature` could be cancelled.
- TypeScript signed U+FFFD for a lone surrogate in `reference`, so distinct references had one digest.

Two limits remain. A key that is `pruned` stays undecided until an indexer has its block, even for `cancel`. `delete_decided_keys` fails, and must be called again, if another process holds the lock for 250 ms.
