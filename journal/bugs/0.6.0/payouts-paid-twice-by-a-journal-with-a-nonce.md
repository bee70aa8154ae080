# tills-4: a batch paid twice after release 0.5.0 had run a journal with a nonce

**Found by** an independent model that tested the paying commands.

**How it showed.** A chain in protocol version 4 paid a batch, and was recovered from a backup of version 3. Release 0.5.0 ran the file again, and then the new release did. The row was paid twice.

**Cause.** The journal gained the field `nonce` without a new format version. Release 0.5.0 ignored it, and paid under another id. The new release found its own id superseded, and signed the row again.

**Fix.** A header with format version 4 precedes the first signing that has a nonce, so 0.5.0 refuses the file. Other journals stay in version 3. It already refused an idempotency key's record with a nonce.

**Test.** `first_nonce_raises_the_format_version_beyond_that_of_release_0_5_0`.
