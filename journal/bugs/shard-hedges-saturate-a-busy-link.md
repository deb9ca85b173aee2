# Hedges of shard reads made gets time out on a busy link

An independent model tester read rows of 250 kB from an erasure-coded file with 512 threads, over a link of 200 Mbit/s and without any fault. Up to 512 gets failed at their timeout, and the link carried up to 8.3 bytes per returned byte.

**Cause.** Reads queued for 1.3 s. `ShardReader` hedged each after 300 ms, whether or not its server was delivering other responses. A hedge adds six reads to the same link, so they exceeded their timeout of 3 s, which started further degraded reads.

**Fix.** A server that delivers responses is not treated as slow or failed.

- A bulk read is not hedged in its first 3 s while its server delivers others.
- At most two reads are hedged at a time. That delays little if the network is idle, because a hedge then ends at once.
- A call fails after 3 s without any response of its server, or after 20 s.
- A server that delivers responses does not become suspect through a hedge or a failed probe. Reads of a suspect server begin as degraded reads.

**Failed attempt.** The first two rules alone passed the tester's case. At 100 Mbit/s the queue reached the fixed timeout, and the link collapsed again.

These are single runs on real processes, on a busy machine:

| link | rules | successful gets | failed gets | link bytes per returned byte |
| --- | --- | --- | --- | --- |
| 200 Mbit/s | The first two | 5,518 | 0 | 0.6 |
| 100 Mbit/s | The first two | 574 | 507 | 4.4 |
| 100 Mbit/s | All | 2,711 | 0 | 0.6 |

**Cost.** Each call has one more timer, which was not measured. A bulk read that is stuck on one sector is hedged after 3 s instead of 300 ms, if its server responds to other reads.

**Tests.** `DegradedReadTest#addsFewCallsOnSaturatedLink`, with queues of 1.3 and 8 s. `#hedgesAllReadsOfPausedServerBeforeTheirTimeout` covers the limit on hedges.
