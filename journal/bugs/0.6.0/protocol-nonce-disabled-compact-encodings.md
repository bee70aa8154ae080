# version-2: the nonce disabled the compact encodings

**Found by** an independent model that tested the fixes.

**How it showed.** Per payment of the real clients, the log grew from 94 to 175 bytes, and the sent bytes from 452 to 867.

**Cause.** The fix of clients-4 sent such payments as plain rows, and the benchmark signs no nonce.

**Fix.** A compact row has a flag for the nonce, under the batch tag 0x84.

**Test.** `nonce_adds_only_its_own_bytes_to_a_compact_batch`, which failed before the fix.
