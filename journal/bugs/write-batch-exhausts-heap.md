# One batch of small mutations exhausts the heap of every region server

An independent model tester sent one batch of time-range deletes for 10,000 flushed rows of 240 KB. Its retries ended all three region servers within 8 s.
Puts did the same to one server when the region's writes had to check the row size limit.

**Cause.** Such a write reads its row. A request retained every block that it loaded or decoded until its response, and nothing bounded them.

**Fix.**

- The blocks of all requests of a shard share a budget, beyond which loads wait (`ReadBudget`). The oldest request is exempt, so one always makes progress.
- A request retains blocks in their stored form, whose size is known before the load. It keeps about 4 MiB of decoded blocks, if the budget has space.
- At 8 MiB, a multi-get or multi-scan starts no further row. A batch of writes completes the rows so far, releases their blocks, and continues.
- The requests that wait for blocks are bounded like the queued ones, and are rejected retryably beyond that.
- A repeated time-range delete no longer reads its row, so the retry of a batch that timed out does not repeat its work.

This fix first left the limit of 8 MiB to the handlers alone, and weakened `LargeRowTest.oneRequestLoadsABoundedNumberOfLargeRows`. After a model-written review,
the engine again rejects the read of a further large row, and the original test is restored.

**Result.** The batch of deletes took 2.9 s, and that of puts 1.6 s. A batch of deletes for 100,000 such rows took 14 s in the same heap.

**Cost.** A multi-get of many large uncached rows takes more round trips, and a request may decode a block again.

**Tests.** `RequestMemoryTest`, `RequestRunnerTest`.
