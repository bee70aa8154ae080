# upgrade-own-directory-lock: an upgrade failed on the lock of a store that it had just closed

- **Found by** a test of another fix, once in two runs on a busy machine.
- **Symptom.** `devnet` failed to upgrade a 0.4.0 chain: "verifier-3-0 must be stopped during a recovery".
- **Cause.** By reading, the tasks of a closed store hold its directory until they end, and `apply` locked it again before that.
- **Fix.** The upgrade waits until nothing else holds the directory.
- **Cost.** None.
- **Test.** `directory_is_unlocked_only_after_its_last_user_ends`. The race itself was not reproduced.
