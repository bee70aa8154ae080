# cluster-4: after a long partition, the chain clocks of two sites never reconverged

**Found by** an independent model that tested the whole cluster. The fix of [suspected-3](clock-set-by-half-of-the-clocks.md) caused it.

**How it showed.** Two sites whose wall clocks were 4 s apart were partitioned for 18 minutes. Afterwards the chain missed two thirds of its ticks, and the clocks kept diverging.

**Cause.** Each side slewed toward its own wall clocks. After the heal, its two chain clocks and the local wall clock were a quorum for staying.

**Fix.** A clock slews only while the master chain advances. In a split of up to 10 s, which opposite slews explain, the earlier side steps forward whatever its wall clock says.

**Cost.** One Byzantine validator can move the others to the latest honest clock, if that is up to 10 s ahead.

**Tests.** `sides_of_a_partition_do_not_follow_their_wall_clocks_apart` and `earlier_side_of_a_small_split_steps_forward_whatever_the_wall_clocks_say`.
