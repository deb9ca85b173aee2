# One client's unread streams make other clients' scans fail

**This bug is open.** No fix was attempted. To avoid it, read or cancel each stream.

**Trigger.** An independent model tester opened scans through the gateway and stopped reading them, while another client scanned a different table of 100 KB. Each case occurred in 2 of 2 runs.

- With 40 unread streams on values of 10 MB, a small scan that started 25 s later reached its deadline of 100 s. With the streams cancelled, it succeeded at once.
- With 400 unread streams on values of 1 MB, every small scan failed at once with `DEADLINE_EXCEEDED`, still after 225 s.

**Cause.** It was found by reading the code. In the first case, `MemoryPool.grantWaiters` is FIFO, and `ReadRowsCall.checkStall` ends only the few admitted streams every 30 s.
In the second, `BoundedCall.close` keeps the reservation for unsent responses until the caller reads them. No timeout resets the stream, and `GatewayMemory.hasWaitingReads` ignores that pool.

**Likely fix.** Let a page that fits bypass larger waiters, with a bound so that they do not starve, or queue per connection.
Report an exhausted pool of unsent responses to the stall check, and reset stalled streams so that the transport frees their buffers.

**Test.** The two cases of `UnreadStreamStarvationTest` are expected failures: a page of 100 KB waits although it fits, and a rejected response is not reported to the stall check.
They use only the reservations, and cover neither the transport nor the stall timer.
