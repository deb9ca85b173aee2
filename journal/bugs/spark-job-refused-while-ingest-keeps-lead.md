# Spark jobs stay refused while ingest keeps a table's timestamps ahead

**Open. Found by** an independent model tester, on real processes. It is a regression of [the check of a job's timestamp](spark-write-lost-after-corrected-clock-jump.md), which stays, because the old bug lost writes.

**How it showed.** A table with millisecond timestamps took 10,000 puts/s. The clocks jumped 60 s ahead, and were corrected. A job without a `timestamp` column was told to wait 59 s. After 111 s, the timestamps were still 54 s ahead. With microsecond timestamps, the job succeeded after the stated wait.

**Cause.** Writes in different milliseconds must be different versions, so `TimestampSource` adds 1 ms for each millisecond that has a write. The lead shrinks only in the others.

**Not fixed.** A sequence that advances more slowly would merge versions. The error now says to stop the table's writers during the wait.

**Test.** `JobTimestampTest#acceptsJobAfterLeadHasElapsedUnderIngestWithMillisecondTimestamps` is the expected failure.
