# plans-2: an undone reconfiguration still ended its epoch by time

- **Found by** an independent model that tested the fix of [known-23](archive-epoch-start-ahead-of-the-blocks.md), which caused it.
- **Symptom.** A recovery kept a fork below a reconfiguration's height. That fork's receipts then failed with "epoch 1 had ended by".
- **Cause.** The time bound against retired keys came from the first later reconfiguration, even if a recovery had undone it.
- **Fix.** Undone epochs give no bound. The recovery's parent and ancestor times bound those blocks.
- **Cost.** None.
- **Test.** `undone_reconfiguration_does_not_end_its_epoch_by_time`.
