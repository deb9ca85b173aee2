# One client's unread streams make other clients' scans fail

**Trigger.** An independent model tester opened scans through the gateway and stopped reading them, while another client scanned a different table of 100 KB. Each case occurred in 2 of 2 runs.

- With 40 unread streams on values of 10 MB, a small scan that started 25 s later reached its deadline of 100 s. With the streams cancelled, it succeeded at once.
- With 400 unread streams on values of 1 MB, every small scan failed at once with `DEADLINE_EXCEEDED`, still after 225 s.

**Cause.** Reads waited for pages in one FIFO queue, and the stall check ended only the few admitted streams every 30 s. A stream that had ended kept its last response in
the transport until its caller read it, since gRPC queues the status behind the data. Reading the code showed the same for permits: their waiters did not count in the stall check at all.

**Fix.**

- Waiters for pages, permits and parsed reads are served round-robin by connection.
- A spare pool of 1/32 of the heap, and the last eighth of the permits, go only to connections that hold little. Their scans do not wait at all.
- Waiters for permits count in the stall check.
- A failed call whose caller is not reading is reset once an eighth of the pool of unsent responses is in use. Any ended call is reset after `gateway.client-timeout` if three quarters are.

**Rejected designs.** A page that fits could bypass the queue, but unread pages of 1 MB leave no gap. Round-robin alone makes a scan wait 30 s for each of its pages, because
the page that it releases goes to the stalled connection. A cap per connection would halve what one client can read, and could deadlock with prefetched pages.

**Second round.** Another independent model tester broke the first fix in three ways.

- The last eighth of the permits was a threshold, so a backlog of connections with few permits starved one that held three. Spare permits are now counted separately, and the regular ones go round-robin to all.
- Waiting pages counted against their connection's share of the spare pool, and never tried it again, so 16 concurrent scans all waited. Only held pages count now, and each release retries.
- 900 unread row sets filled the pool of calls, which has no queue. Row sets now get half of it and then wait. A nearly full pool of calls or responses counts in the stall check.

Each has a test in `ReadPermitsTest` or `UnreadStreamStarvationTest` that failed first. Resets also logged a stack trace per unsent frame, which is now filtered.

**Wrong guess.** The first test waited for the client to see the reset. gRPC's client reports it only after the caller has asked for the buffered messages.

**Cost.** The gateway can use 1/32 of its heap more, and one connection gets seven eighths of a shard's permits. A reset stream reports `INTERNAL` in place of its status.
Unread streams on very many connections can still fill the spare pool. Other scans then wait for the stall check.

**Tests.** The four cases of `UnreadStreamTest` use a real gateway, and failed before the fix.
`UnreadStreamStarvationTest`, `ReadPermitsTest` and `BoundedCallTest` cover the order of grants and the reset after the timeout. The tester's script was not kept, so it was not rerun.
