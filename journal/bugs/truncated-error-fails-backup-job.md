# A truncated 404 fails a backup job

**Found by** an independent model tester, on real processes.

**How it showed.** The connection closed after the headers of the 404 for `lock`, and the job failed without a retry.

**Cause.** The code `NoSuchKey` is in the body, and a status of 4xx without a known code counted as final.

**Fix.** Such a status without any code is retryable, apart from 403.

**Cost.** An endpoint that is no object store fails a new job after 15 s instead of at once.

**Test.** `S3StorageTest#reportsTruncatedErrorAsRetryable`.
