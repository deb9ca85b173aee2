# Large values on a saturated link exhaust direct memory, and servers are declared dead in turn

**Found by** an independent model tester: 300 clients, each with one get of an 8 MB value, shared 1 Gbit/s. In 60 s, region servers logged over 50
`OutOfMemoryError`s and were declared dead 6 times. 130 clients with puts of 15 MB also got servers declared dead.

**Cause.** Unsent responses were bounded per connection only, and partial frames by their own size only. The JDK blocks the event loop before it throws that error.
An oversized or denied request was also buffered whole before its rejection.

**Fix.** All connections of a process share the [budgets](../../docs/limits.md#overload) of `TransportMemory`. A request's method and size are checked at its header.

**Measurements.** 60 s each, with the same heaps, and the cluster, clients and proxies on 3 CPUs. No run logged an `OutOfMemoryError`.

| load | version | completed | servers declared dead |
| --- | --- | --- | --- |
| 300 gets of 8 MB | Rejections delayed by 250 ms | 854 | 0 |
| 3,000 gets of 8 MB | Rejections delayed by 250 ms | Not recorded for all clients | 2 |
| 3,000 gets of 8 MB | The delay doubles, up to 4 s | 455 | 0 |
| 130 puts of 15 MB | A request that does not fit is skipped | 18 | 0 |
| 130 puts of 15 MB | It first waits, unread | 64 and 168 | 0 |

**Failed attempts.** Skipped requests still cross the link, so they now wait first. A retry of a dropped response repeats the whole read, and with a fixed delay the master
fenced a server as stalled. Each delay was run once, so the growing one is not proven to be what ended that.

**Cost.** Overload errors arrive 0.25 to 4 s late. A connection that stalls for 5 s can be closed. Throughput without overload was not measured.

**Remaining.** A response is dropped only after it has been computed. Waiting requests are not admitted in order. Rights on a table are checked after buffering,
within the budget, because the table is named in the body. Errors, and a connection's first 4 KiB of responses, are counted but never dropped.

**Tests.** `ServerConnectionTest`, and `TransferProgressTest#skipsResponseBeyondBudgetAndReceivesNextOne`.
