# tills-3: the rerun of a batch synced once per row, and ignored SIGINT

**Found by** an independent model that tested the paying commands.

**How it showed.** A killed batch of 10,000 rows ran again 100 s later, on a disk with syncs of 20 ms. It took minutes, and could not be interrupted.

**Cause.** Results older than the collators' window are looked up and delivered singly, and the journal is synced for each delivery. That loop always had work,
so it used up the task's cooperative budget in every poll, and the signal's receiver never became ready.

**Fix.** A stream's `recv` merges the waiting results, and the signals are polled outside that budget.

**Tests.** `waiting_results_are_received_together` and `busy_future_is_interrupted`.
