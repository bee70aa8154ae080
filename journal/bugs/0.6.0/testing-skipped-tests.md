# check-5: tests pass without running

**Found by** a model that reviewed the checks.

**How it showed.** CI passed without the browser tests, and would have without the Python checks or the full-disk test.

**Cause.** Each skipped itself if a program or permission was missing.

**Fix.** CI installs the missing programs, and each test fails without them.

**Test.** None: the change is to the tests themselves.
