# Hard traffic on real processes

The limits on floods, new accounts and single senders had been tuned only in the simulation. `scripts/measure_saturation.py` now runs each shape on 8 shards and 4 validators that share four cores.

## The first measurement

392ac8b6 on a quiet Zen 3 without AVX-512, three runs, with 250,000 payments/s offered. Every audit was clean.

| Shape | Goodput per second | Ratio to ordinary payments (target) | p99 of another connection, ms |
|---|---|---|---|
| Ordinary | 68,800; 81,600; 88,700 | | 2,301; 2,145; 2,053 |
| All recipients new | 58,200; 60,400; 68,200 | 0.85; 0.74; 0.77 (0.8) | 2,507; 2,141; 1,998 |
| All into one shard | 62,100; 61,500; 72,700 | 0.90; 0.75; 0.82 (0.8) | Not valid: an eighth of them paid that shard |
| 2% bad signatures | 55,500; 61,200; 65,200 | 0.81; 0.75; 0.73 (0.85) | 1,894; 1,813; 1,756 |
| One sender, 255,000 transfers/s offered | All | | 1,283; 1,276; 1,269 |
| Two cores, 13 times their capacity, against 2.6 times | 28,600; 35,800; 35,900 | 0.81; 0.96; 0.89 | 2,607; 2,503; 2,287 |
