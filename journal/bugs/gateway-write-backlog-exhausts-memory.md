# Concurrent batches, or a backlog during an outage, killed or hung the gateway

Independent model testers saw `OutOfMemoryError` with 10 bulk loaders, and endless full collections after 25 s of outage at 40,000 rows a second.

**Cause.** Each connection could buffer 1,000 requests of 64 MiB. The only limit in bytes was 256 MiB per shard, in a heap of 768 MiB, and it applied after parsing.

**Fix.** `GatewayMemory` divides the heap into [pools](../../docs/guides/bigtable.md#memory) that all shards share. `BoundedCall` charges a request as its bytes arrive, and
rejects it with `UNAVAILABLE` if they do not fit. gRPC does not reveal a message's size in advance, and partial requests that waited would deadlock. A complete request
waits, unparsed, for the memory of its parsed form. One reservation counts as at most a part of its pool, so any legal request fits.
The operations of a cancelled call can stay in the client's queues, so writes are also rejected while all operations exceed a fifth of the heap.

**Result.** Each load ran at ten times the testers' in the same heap, with cluster and clients on 4 shared CPUs. The gateway logged no memory error.

| load | outcome |
| --- | --- |
| 500 outstanding batches of 20 MB | In two runs, 5 and 2 applied, about 800 `UNAVAILABLE`, and 41 and 23 reached their deadline of 60 s. In a third, the generator did not end within 170 s. Whether it or the gateway was slow is not established |
| 300 simultaneous batches of 18 MiB, with TLS | 7 applied, 293 `UNAVAILABLE` |
| 400,000 rows a second requested, through an outage | The generator reached about half of that. Most calls got `UNAVAILABLE`, and the gateway served afterwards |

**Cost.** The estimates are conservative: of 30 simultaneous batches of 18 MiB, 24 were rejected.

**What remains.** Writes that an overloaded or unresponsive server delays can fill the pools, and then other writes wait or are rejected too. The pools hold estimates, and the largest
requests count as less than they use, so the largest write, row set and filtered rows all at once are not shown to fit.

**Test.** `BoundedCallTest.boundsWriteBacklogAndServesOtherCalls` saw no rejection with the limits of the pools disabled.

**One unavailable region.** Its writes filled the pools for up to 2 minutes, and blocked those of other regions. `WriteShedder` now refuses a write that has had no effect
once its region has been unavailable for 250 ms and the pool of calls is three quarters full, or for 2 s and other writes wait for memory.
**Cost:** under such a load, some writes that would have outlasted a failover get `UNAVAILABLE`. `UnavailableRegionTest` failed without the fix.

**Every upload rejected.** `boundsWriteBacklogAndServesOtherCalls` once saw all of its 67 uploads rejected, on a busy machine. By the code, a rejected call kept the start of its
request reserved until its stream had closed. It now releases that at the rejection, which `releasesUploadedBytesBeforeStreamCloses` checks.
