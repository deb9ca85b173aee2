# A region server backdates puts after a pause of its virtual machine

An independent model tester paused the machine of the only region server for 20 s, under an age limit of 18 s. After the resume, 198 of 631 acknowledged puts were missing. 0.4.0 lost none.

A master that reaches no region server [fences none](partitioned-masters-depose-each-other-and-fence-all-servers.md). So the server kept its log, and assigned timestamps before the first heartbeat. None of its clocks had counted the pause.

## First fix: a fence

The master fenced a server whose silence exceeded 1% of the shortest age limit, and [later](paused-region-server-backdates-changes.md) any silent server of a cluster with a change stream.
That needs a running master. The tester's random checker still lost puts when a host with a master and a region server paused while the other master was stopped. Smaller pauses still backdated timestamps, which 0.4.0 had prevented.

## Second fix: a clock reading after each arrival

A pause can begin at any moment, and leaves no local trace. So only a message that is sent after a request's arrival can exclude one.
A barrier's response now has the file server's wall clock. A write waits for such a barrier before it is applied, and a read under an age limit is repeated if its barrier shows that its time was behind (`ClockCheck`).
A clock that has jumped ahead is a lag until the master has voted on later readings, like a jump of the server's own clock. After that vote, its lead counts as its error, so one wrong clock stops writes for one vote (`PeerClockJumps`).
For 10 s, every write waits for that vote. Afterwards the rule of 1% applies, so tables without an age limit take writes without a master. Both fence rules are deleted.

A server that starts just after its master's resume, and takes that master's stale time, is covered too: a clock without an earlier reading counts as correct. Only `ClockReplicaTest` shows that.

Two rules of the master had to follow, or its vote would have dismissed the evidence. Without a majority, half of the responding hosts now report a lag. And a heartbeat dates its vote no later than the server's last response, because one that was sent during the pause can arrive after it.

| rejected by reading | reason |
| --- | --- |
| A lease on the time, or a comparison of the wall and monotonic clocks | Both clocks stop, so the lease is still valid at the resume |
| The clock in the acknowledgement of the append | The entry is stored by then, and a replay or a retry would keep its timestamp |
| The replicas refuse an append with a stale time | A replica on the paused machine accepts it, and a recovery may use that replica |
| The time in the client's operation id | A gateway can pause with the server, and a new client takes its time from a paused process |
| The file servers' monotonic clocks | They omit a suspend or reboot of their own hosts during the pause |
| The existing read barrier | Under load an append carries it, so each write would wait for two commits |

On real processes, none of 2,440 puts was missing after four pauses of two servers. The random checker found no backdated or missing put with the earlier seed, but [a late expiry](master-pause-during-suspend-extends-lifetimes.md), and nothing after that fix.

The rule for the readings has since been [replaced by one on boot clocks](wrong-clock-beside-pause-backdates-puts.md).

## Cost

Each write waits for one more round trip to the file servers, which concurrent requests share.
One run of each build took 10,000 rows/s for 30 s, on 3 CPUs of a busy machine, so the differences may be noise. The builds also differ by other fixes. The peak rate was not measured.

| | before | after |
| --- | --- | --- |
| Write p50 and p99 | 3.3 and 21 ms | 3.6 and 37 ms |
| Read p50 and p99 | 2.3 and 19 ms | 1.2 and 23 ms |
| Server CPU time per row | 151 µs | 161 µs |

A file server's clock that jumps ahead stops the writes of its logs until the next vote. While no master runs, it stopped those without a timestamp under an age limit until one did. [That was fixed](one-wrong-clock-stops-requests.md).

## What remains

If two of the log's three file servers pause too, the server and its quorum observe the same as without a pause. The third [proves the pause](wrong-clock-beside-pause-backdates-puts.md) with its first response, and the requests before it are exposed.
Waiting for all three would stop writes whenever one file server is slow or down. File servers of 0.4.0 report no clock, and region servers of 0.4.0 read none, so a rolling upgrade is exposed until both roles have the new build.

Tests in `PausedHostTest`: `putKeepsItsLifetimeAfterPause`, `requestsUseNoExpiredCellAfterPause`, `pausedRegionServersBackdateNoPut`, and the expected failure `putExpiresEarlyAfterPauseTogetherWithLogReplicas`.
