# exports-3: a unique copy hid a damaged object from the scrubber

**Found by** an independent model that tested the fix of [restore-2](indexer-old-readers-of-new-objects.md), which caused it.

**How it showed.** The object stayed damaged, and the export of 0.5.0, which reads no copy, failed.

**Cause.** The scrubber looks up blocks, and found them in the copy.

**Fix.** After each pass it rewrites the missing or damaged objects that have a copy.

**Cost.** It reads the objects that have a copy twice.

**Test.** `damaged_object_is_repaired_from_its_unique_copy`.
