# One read of many large rows killed the gateway

An independent model tester named 200 keys of 4 MiB rows in one `ReadRows`, and the gateway exited with an `OutOfMemoryError`.

**Cause.** Reads were bounded by a count of pages. A page could hold 32 rows of any size, which the client collected before it returned one.
A row was also encoded whole, and the chunks of small cells take many times the row's size.

**Fix.** `RowSetReader` passes on each result as it arrives, and retains none. The gateway charges it to a pool. A page's size is unknown in advance, so one that
does not fit is discarded, and read again when it is next and its size is reserved. Prefetched pages get half of a pool, so a waiting call cannot be blocked by them.
`ChunkEncoder` encodes one response at a time. A stream that is not read for 30 s fails with `UNAVAILABLE` if other reads wait for memory.

**Result.** Ten concurrent calls of the tester's kind returned all 2,000 rows in the same heap.

**Cost.** Under memory pressure a row is read twice, and the rest of its batch in separate requests. The effect on throughput was not measured.

**What remains.** Each shard decodes one response before it is charged. A filter can make that 128 MiB, which [did not exhaust the heap](change-with-many-cells-exhausts-gateway-heap.md) of a gateway with eight shards.

**Tests.** `readsRowSetLargerThanHeap` and `servesConcurrentReadsOfWideRow` of `GatewayMemoryTest`, and
`GatewayTimeoutTest.failsStalledReadWhileOthersWaitForMemory`, failed without the fix. `servesConcurrentReadsOfLargeRows` passed without it too.
