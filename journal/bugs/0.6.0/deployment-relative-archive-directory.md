# operations-4: a relative archive directory differs per process

**Found by** an independent model that tested the operator's tools.

**How it showed.** The archiver wrote one directory, and the indexer and `recover` read another.

**Cause.** `genesis` copied the path into each `config.toml`, relative to which it is resolved.

**Fix.** `genesis` refuses a path inside the directory of a process.

**Test.** `archive_inside_each_process_directory_is_refused` in crates/rubicon/tests/unworkable_input.rs, which failed before the fix.
