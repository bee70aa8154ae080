# Full-size runs

## Questions

Twenty validators cannot answer these:

1. What do 150 validators add to each one's cost: 150 tick votes, two rounds of consensus votes, and relay trees of that size?
2. Does the long tail of 150 machines, of which 101 must sign, lower the rate that holds?
3. Do the leader schedule and the collectors meet the targets for five sites with 30 validators in each?
4. Can a consensus process with one core serve 150 validators of six processes each? That must hold before 1,000 machines are borrowed.
5. Does a chain of a billion accounts hold 1.2 million payments/s, and how long do a sync and a restart take there? Its 384 replicas need about 200 GB of memory.
6. Does the brief's own environment, with one core per machine, hold 150,000 and then 750,000 payments/s? The rehearsal shares four cores among six processes, so it cannot show one core's limit, or 964 separate hosts' tail.
   The pool refused more than 500 machines, so this runs with 70 validators. Each machine has the same shards and load as with 150.
