# known-11: a cursor of release 0.4.0 from an abandoned branch was accepted

**Found by** an independent model that read the residual risks.

**How it showed.** After a recovery that saw only one branch, a statement continued from the other branch's cursor, and omitted the kept branch's entries below it.

**Cause.** Such a cursor is only a position. The indexer took every position below the recovery's parent for a kept one, unless the start listed a fork.

**Fix.** Both branches' cursors have the same bytes, so each that can precede a recovery fails with `history_dropped`.

**Cost.** A reader that still has such a cursor at a recovery reads its statement again, once.

**Test.** `old_cursor_of_an_unlisted_branch_is_refused`.
