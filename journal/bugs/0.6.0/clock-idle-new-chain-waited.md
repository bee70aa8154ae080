# known-25: an idle new chain waited for an operator after a long stop

**Found by** a developer, once.

**How it showed.** The validators waited for the archiver to witness a block, although it was running.

**Cause.** An archiver wrote nothing for an idle chain's first 512 master blocks, and an empty archive witnesses nothing.

**Fix.** An empty archive gets its first blocks after 5 s.

**Cost.** One more object. The test of an idle chain's size now adds up two objects, against the same limit.

**Test.** `idle_new_chain_resumes_after_a_long_stop`.
