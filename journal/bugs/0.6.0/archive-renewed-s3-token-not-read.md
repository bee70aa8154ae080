# public-8: a renewed S3 session token was never read

**Found by** an independent model that tested library assumptions.

**How it showed.** After the old token expired, every request failed until a restart.

**Cause.** `credentials_file` was read once.

**Fix.** It is read for each request. While it is unreadable, the last credentials apply.

**Cost.** One read of a small file per request.

**Test.** `request_uses_the_renewed_session_token`, which failed without the fix.
