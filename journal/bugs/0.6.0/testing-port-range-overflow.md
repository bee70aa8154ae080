# ports-1: a test fails when its port range starts near 65,535

**Found by** the founding engineers, in repeated runs of the test suite.

**How it showed.** `archive_alone_recovers_a_chain_whose_only_validator_was_replaced` failed once with an arithmetic overflow.

**Cause.** `PortReservations::reserve_range`, which only tests call, added offsets to a random first port.

**Fix.** A range that would pass the highest port is skipped.

**Test.** `range_does_not_pass_the_highest_port`.
