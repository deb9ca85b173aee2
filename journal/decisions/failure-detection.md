# Failure detection, election and balancing

**Problem.** A killed server's ranges must serve within 1 s, and a paused server or master must be
replaced within 2 s, without a cascade when everything is slow at once.

**Design.** The master sends the heartbeats, so a refused connection is evidence at once. Each step of
recovery starts from the durable change before it; the periodic reports only repair lost messages.

Simulated time until 60 rows in 6 regions were located and read again, 20 seeds each, 3 servers. It
includes the test client's 100 ms timeout and its backoff of up to 200 ms, and no CPU time.

| fault | fastest | median | slowest |
| --- | --- | --- | --- |
| server killed | 65 ms | 125 ms | 220 ms |
| server paused | 1,201 ms | 1,224 ms | 1,347 ms |
| master killed | 37 ms | 123 ms | 239 ms |
| master paused | 1,206 ms | 1,226 ms | 1,369 ms |

With 200 simulated servers and 13,000 regions, killing the master and 10 servers together took 141 ms of
simulated time until every region was online (one run).

One run of real processes on a busy machine, under `bench fleet --rate 10000`: a killed server was
declared dead after 74 ms and its regions were reassigned after 135 ms. After a kill of the master, the
standby claimed the term in 105 ms and was active after 700 ms. That activation has not been profiled.

**Options that were rejected on argument.**

- *The standby probes through a read barrier.* While the file service is down, every master would fail
  the probe and the term would change every second. The probe now shows only that the holder runs, and
  the holder judges its own log against the servers' logs.
- *A fixed timeout for a deposed master.* Two masters that reach everything but each other would
  alternate every second. The timeout doubles after each own term, and resets when a holder answers, so
  repeated real failures are still detected in 1 s.
- *Sending the cluster time in the first heartbeat.* A new master has then read no clock but its own,
  and one wrong clock would reach every server. Time and map now wait for two servers' clocks.
- *One vote per process.* The fault tests step the clock of one process, so they missed that processes share their
  machine's clock. A machine with a master and two of three region servers held the majority, and its clock a year ahead
  became the cluster time, at which compaction discards every cell with a shorter age limit. Each host now has one vote.

**Balancer cooldown.** The first version kept a moved region in place for 60 s. Twelve new daughters on
one server, with a fourth server joining, stayed at 2, 4, 4, 2 for that long, because the early moves
had pinned the regions that had to move on. The planner converges without any cooldown (a property test
checks that), so the cooldown only has to absorb noise in the rates. It is now 20 s.
