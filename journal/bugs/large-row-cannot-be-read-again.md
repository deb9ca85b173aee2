# A legal large row cannot be read again, or updated

Independent model testers stored two values of over 8 MiB of one row in two files. After one read, every get and scan timed out with
"the request has loaded too many large rows to load another". An append to such a row failed likewise.

**Cause.** A request that held 8 MiB of large values was refused any further value, even of the same row. It needed one when loading the second value had evicted the
first from the cache, or when the check of the row's size read other columns than the update.

**Fix.** The engine refuses no value. The handlers, which know where a row ends, start no further row at 8 MiB.
[The budget for blocks](write-batch-exhausts-heap.md) bounds all requests together.

**Test.** `LargeRowTest#rereadsARowOfWhoseValuesTheCacheHoldsOnlyOne`.
