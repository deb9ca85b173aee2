# One health policy

## Problem

A machine that paused, lost power or was cut off stalled requests for [1.8 to 5.5 s](../measurements/failover-measurement.md). One second of that was detection, and the target for the whole stall is 500 ms.
The timeout could not simply fall: heartbeats ran on the event loops that serve requests, so a replay or a large row looked like a dead machine.
Eight detectors had grown around that, each with exceptions for the others. Heartbeats and location maps were per shard.

[master.md](../../docs/internals/master.md#failure-detection) has the five rules that replace them.

## Design

**Silence and slowness are different observations.** Each master and region server has a thread that only responds to probes. The master probes a process only once its heartbeat is 25 ms late,
and every 20 s to keep the connection. After 25 ms of silence it asks three region servers to probe too, after 50 ms the followers prepare, and after 125 ms one confirmation suffices.
With the heartbeat interval, that is 150 to 250 ms after the fault. A blocked event loop now has 3 s, which made the extensions for replays and large map updates unnecessary.

**The standby has the same detector, and its term inherits that object.** This replaces the unresponsive times that the active master used to send.

**Everything else is a symptom with a timeout,** which counts only while a new owner would not have it. For a stalled log, the evidence is an append of the master's own.
That replaces the detector of slow disks, and covers congested links, where idle logs had counted as progress.
The master's own resignation compares fresh probes of the file servers with the standby's. An old report had made it resign for a standby with the same partition.

**One heartbeat and one map per process.** Shard 0 passes the heartbeat to each shard's loop, and responds when all have run it. Each shard takes its schemas in that task, so they never change within a request.
Locations are hints, and the shards share them under a lock. Only the 64 advertised lookup servers get them. Any other old owner remembers the target of a move for up to 2 s.

## Options that were rejected on argument

| option | reason |
| --- | --- |
| Heartbeats every 25 ms | Four times the master's cost, and a busy loop would still look dead |
| Heartbeats and map updates on the probes' thread | On saturated CPUs, only a thread that mostly sleeps runs promptly |
| Clients as observers | There are 50,000, and their own links fail. They look for a new owner after 100 ms instead |
| A call that stays open, to notice an exit between heartbeats | A killed JVM's sockets stay open for about 100 ms, so a heartbeat is mostly in flight anyway. That is now resent at once after a reset |

## Measurements

The machine was a virtual one with 32 CPUs, most of them busy with other work. Each figure is one run, with five region servers and five file servers. No check of reads or audit found a violation.

At 168,000 rows/s, with the servers on 8 CPUs and the generator on 4, before the rule on late heartbeats below:

| scenario | 7cceb033, from its own series | this change, with followers and the backlog's new order | stolen s |
| --- | --- | --- | --- |
| `machine-pause`: longest stall | 2,318 to 5,512 ms | 405 ms | 1 |
| `slow-server`: until the p99 stays within 50 ms | 5 to 18 s | 1 s | 6 |

With the final rules, `power-loss` stalled for 623 ms (6 s stolen) and `partition` for 506 ms (1 s), so both **missed** the 500 ms. In both, the verdict came after the minimum silence,
and the regions were reassigned under 40 ms later. No alternating series was run.

This change's own part is the time until the verdict. With all processes and a generator of 3,000 rows/s on 2 CPUs, in ms:

| fault, 10 s after the previous one | 7cceb033 | first version | with the rule on late heartbeats |
| --- | --- | --- | --- |
| Four region servers are stopped in turn | 1,786; 1,789; 3,060; 1,062 | 175; 201; 266; 616 | 252; 192; 636; 1,652 |
| One is stopped for 65 ms of every 90 | 6,874 | 2,468 | 2,604 |
| The active master is stopped, twice | 1,029; 971 | 268; 494 | 1,053; 379 |
| Two region servers are killed, 4 s apart | 822; 259 | 217; 271 | 246; 109 |

Each takeover saturates those CPUs, which is why later verdicts take longer. With TLS, the two stopped masters took 2.6 and 2.7 s there, and 249 and 240 ms in an idle cluster.

### False verdicts

**Wrong guess: a thread without work always responds within 125 ms.** In the first cold start on 2 CPUs, three servers were fenced within 5 s, after silences of 144, 246 and 692 ms.
The likely cause is a safepoint that waits for a starved thread of low priority; that was not verified. 7cceb033 fenced one server in the same start, as slow.

Three runs then logged every delay with the short timeout disabled, and rules were applied to those logs. Silences before the first successful probe are left out, since they get no short timeout.

| run | longest silence | false verdicts if only silences raise the timeout | if late heartbeats count half | if they count in full |
| --- | --- | --- | --- | --- |
| Cold start on 2 CPUs, 3,000 rows/s | 423 ms | 1 | 1 | 0 |
| The same with 20,000 rows/s | 578 ms | 4 | 0 | 0 |
| `cpu-contention` for 100 s at 168,000 rows/s | Under 100 ms | 0 | 0 | 0 |

So heartbeats that are 75 ms late now count in full. In the third run, the timeout stayed at 125 ms at the sampled times after the warm-up. In the other two it rose to between 0.3 and 2.9 s.

With that rule, three cold starts on 2 CPUs, at 3,000 to 10,000 rows/s, fenced no server. A fourth, at 20,000 rows/s, fenced one after a silence of 159 ms, with no second verdict and no failed request.
In the last column's run, a new owner was also fenced 0.5 s after a true verdict, for a silence of 133 ms. A silence that begins within 5 s of a takeover therefore has 500 ms.

## Tests

A simulated pause stops the probes' thread too. Tests that used it for a busy process, and asserted that no failover follows, now block the event loop, with unchanged durations.
`HealthPolicyTest` replaces the unit tests of two deleted detectors, on a whole simulated cluster.

## Limits

- A real pause of over 150 ms can now cost a failover, where it used to cost only its duration.
- A machine that fails within 10 s of an overload or of its own earlier pause is detected later, after up to 6 s. [A later change](../bugs/stalls-in-long-fault-tests.md) limits that to the first 2 s, and to 1 s afterwards. `SuccessivePausesTest.recoversWithin2SecondsFromEightPauses` takes 2.9 s, down from 5.9 s, and is expected to fail.
- The first verdict has no earlier delay to learn from, and a process without a second observer has the full timeout.
- Above 160 processes, each gets its heartbeat only in every second round or later, which adds up to 300 ms at 600.
- One blocked event loop gets all shards of its process fenced.
- The master's append is small. On congested links it can pass while large ones stall, and only the doubling of the timeout then limits the fences. No real link was throttled to test that.
- Repeated pauses of under 45 ms are not measured. The balancer's [weights](slow-servers.md) still handle servers that are slow without pauses, with thresholds of their own.
