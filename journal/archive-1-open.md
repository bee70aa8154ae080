# archive-1: with a damaged recovery start, the Parquet export contains dropped payments

**Found by** an independent model that tested the fixes. It is open, and has no test yet.

**Breaks** H10. **Caused by e1cd003**; 0.5.0 refuses with "epoch-2/start is invalid" and exports no rows.
**Steps.** A recovery drops archived blocks. Flip one bit of `epoch-2/start` while no archiver runs. Run `export --parquet`.
**Result.** The file has 56 and 20 dropped payments (2 of 2 runs) and no payment of epoch 2. It exits with 1, but says only "rows may be missing" and does not name the damaged start. `--control` passes.
**Cause.** `ArchiveScanner::open` calls `with_damage_policy(true)`, which also skips damaged epoch starts, so epoch 1's dropped blocks verify.
**Fix.** Keep a damaged start fatal for exports, and fail if a marker's epoch is above the latest known epoch (for a deleted start).
