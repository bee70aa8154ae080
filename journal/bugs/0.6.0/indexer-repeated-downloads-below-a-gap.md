# exports-4: an indexer downloaded every object below a gap every 10 s

**Found by** an independent model that tested the fix of [restore-2](indexer-old-readers-of-new-objects.md), which caused it.

**How it showed.** All 7 objects below a lost one were read 4 times in 35 s.

**Cause.** Any of them could overlap the gap, and each check used a new cache. The scrubber's passes did the same.

**Fix.** A process remembers where those objects end, and reads only the nearest one again.

**Cost.** If a plain copy replaces one of them with a longer object, that is noticed only after a restart.

**Test.** `repeated_look_up_of_a_gap_does_not_read_the_earlier_objects_again`.
