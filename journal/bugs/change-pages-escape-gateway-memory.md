# Stalled change consumers ended the gateway, and a catch-up failed partitions

An independent model tester stalled 100 `ReadChangeStream` calls on a partition with a value of 16 MB, and the gateway ran out of heap. With one call for each of 400 partitions, dozens of calls used up their retries on `UNAVAILABLE`.

**Cause.** A page was charged when the call took it. The slower of two pages waited in `ChangePoller` without a charge. A page that did not fit failed its call.

**Fix.** `ChangePageMemory` charges a page on arrival. One that does not fit is discarded, and the call waits for its size, holding nothing, before it reads it again.
The call keeps those bytes for that page, since otherwise a faster region's pages would end each read first and release them. Changes are decoded one at a time, and `PageBuffer` no longer retains the page that it delivered last.

**Cost.** Under memory pressure a page is read twice. Not measured.

**Tests.** `ChangePageMemoryTest` and `ChangeStreamCallTest.completesConcurrentCatchUpsOfLargePages`. The tester's 100 stalled calls ended a gateway of 0.4.0, and not the fixed one.
Three attempts at the same case in the tests' cluster of one region server passed without the fix too, so none was kept.
