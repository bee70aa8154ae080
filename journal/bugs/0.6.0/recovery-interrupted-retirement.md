# known-8: an interrupted retirement left old files in use

**Found by** a model that read the source. The test below reproduced it.

**Symptom.** After a crash while a store was moved to `retired-TIME/`, the remaining segments opened as a current log, possibly without the epoch
start that made them obsolete.

**Cause.** The files move one at a time, and nothing recorded that the move had begun.

**Fix.** A durable empty file names the target first. Opening the store, or retiring it again, completes the move. A read-only tool still sees the
remaining files until then.

**Cost.** Two more directory syncs per retirement.

**Test.** `opening_completes_an_interrupted_retirement`.
