# wallets-1, wallets-4, wallets-5: readers and a recovery that they have verified

**Found by** an independent model that tested the clients.

**How it showed.** The command line forgot a recovery unless the members had changed, so servers that missed the plan made it report a dropped payment as `settled` (wallets-4). Where it did remember one, a second recovery from the same backup made every command fail with `invalid proof` (wallets-1, caused by the saved checkpoints). A running gateway failed the same way (wallets-5).

**Cause.** Only changes of members were saved. Readers ask only for epochs above their own number, so they never saw the other start with that number.

**Fix.** The command line saves every epoch. With a saved file it first compares the server's starts, and names the conflict and the file. A gateway without master blocks does the same for `/ready` and its log. Neither follows by itself: it cannot tell which recovery is the later one, and has reported payments that the other lacks (P9).

**Test.** `readers_name_the_conflict_after_a_second_recovery_from_one_backup`.

**Cost.** After a second recovery from one backup, each such user and gateway operator deletes a file. The scripts of wallets-1 and -5 expect the reader to follow by itself, and so still report a bug.

A gateway forgot a recovery at its restart in the same way. It keeps its epochs in a file of its own, because replicas share the host's `checkpoint.json` and must not refuse the second recovery.

An independent model then showed (branches-1) that one read of a recovery drill made the command line refuse the real chain, with no word of the file. A server that lacks a saved epoch
now gets a warning that names it, since that server may only be late (`command_names_its_checkpoint_after_a_recovery_drill`).
