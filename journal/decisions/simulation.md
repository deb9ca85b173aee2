# Deterministic simulation

## Problem

The dangerous states of a split, a takeover or a seal last microseconds and need two or three
coinciding faults. Real processes reach them rarely and never twice.

## Design

The production servers and client run on one thread against simulated time, network, coordination
store and disks. Messages pass through the real codecs. The seed also chooses the cluster size, the
latencies, tiny file and segment sizes, and a subset of the 20 kinds of fault, because a run with
every kind at once keeps the cluster down and tests little.

A kill at a failpoint could throw an exception to unwind the task, but futures catch it and run their
failure paths, which a dead process does not. So the task runs on, and everything that it sends or
schedules afterwards is discarded, or held until a paused process resumes.

Futures also swallow the exceptions of their callbacks. A logged exception that is not an operating
error therefore fails the run, like one that escapes a task.

After its faults, every run must settle within 30 s, and its file catalog must become equal to what
the metadata mentions. Then all machines lose power, the table is read from the disks alone, and the
history checker judges every operation.

[Testing](../../docs/internals/testing.md#simulation) tells how to replay a failure.

## Bugs found

| symptom | cause | fix |
| --- | --- | --- |
| Unmentioned store files stayed in 22 of 300 random runs | A catalog create with an unknown outcome was repeated under a new id, and a failed deletion was not repeated. Only the creator's death would have freed them | `DeferredDeletions` |
| Unlisted log segments stayed for the sweep interval of 10 minutes, in 112 of 400 runs | The sweep ran before the dead process's log was fenced, and had to skip its segments | The deletion of a log requests a sweep |
| Operations took over 2 s, seconds after a master failover had finished, in 3 of 15 runs | The deposed master was cut off from the cluster but not from the coordinators. It found its successor silent, claimed the next term, fenced the successor, and could not activate. Each round doubled the outage | A standby claims after silence only if two file servers answer it |

No run has shown a lost write, a stale read, a gap or overlap, or a deleted file that was in use.

## Mistakes in the simulation itself

- A dropped message left its connection open, so a flush request waited for its timeout of hours, in
  4 of 210 runs. TCP loses a message only with its connection, which is now reset after 10 s.
- With regions of 4 KiB, the 200 keys were all split apart within seconds, and later faults met no
  split. The smallest size is now 16 KiB.

## The limit of 100 ms after a file server failure

It was exceeded in 4 of 45 runs, and raised to 500 ms. The first guess was that moves were the cause. The slow
operations of three traced runs were all reads, of which few met a move. There were two causes.

1. A bug: one slow answer gave a live file server the same read penalty as the silent one. Until a probe timed
   out, each of a request's dependent block reads could start at the silent server and wait for the hedge. A
   server that has answered nothing since its penalty now ranks below the others.
2. The slowest network, with 1 ms one way and up to 20 ms for one message in 50, exceeds 100 ms with no fault.

The longest operation of a run, in 120 runs per column, as mean / maximum in ms:

| network | block cache | runs | before the fix | after | no fault |
| --- | --- | --- | --- | --- | --- |
| 0.03 ms | either | 40 | 19 / 73 | 19 / 73 | 20 / 73 |
| 0.1 ms | either | 41 | 23 / 74 | 23 / 74 | 23 / 66 |
| 1 ms | 4 MiB | 27 | 76 / 122 | 72 / 108 | 67 / 116 |
| 1 ms | 16 KiB | 12 | 138 / 262 | 117 / 200 | 105 / 167 |

`hidesFileServerFailureWithin100Milliseconds` requires 100 ms on the network of 0.1 ms. The limit of 500 ms
remains for all networks.

In 90 further seeds it failed once (5087), with 116 ms. A move was offline for a flush of 87 ms, where other flushes
took 17 to 26 ms. The likely cause is the tail of the flush's calls to the coordinators, which a move, unlike a
split, makes while it is offline.

A move now creates its file before it goes offline. Of 450 later seeds, two failed, with offline flushes of 205 and 160 ms. Both
had the simulation's smallest file size, 4 KiB, so the flush wrote many files, each with two calls to the coordinators. A move now
flushes online first if its rows exceed one file. One of the 450 still fails (5411), with 103 ms, of which 85 ms are the offline
flush. No trace shows a wait for the failed file server; a simulated coordinator takes up to 40 ms each way in one call of 50.

That diagnosis was incomplete. In a trace of 5411, the online flush wrote eleven files in 148 ms, and the rows that arrived meanwhile
again needed several files, now offline. A move now hands those rows to its target and flushes offline only as a last resort. Seeds 5300 to 5524 pass.

## Full disks and several wrong clocks

Both were added later. Of 400 schedules, one failed: a file server with a wiped and full disk could not write its
identity, and refused to start. That is correct, so the simulation now restarts such a process.

## Can the checks fail?

Each rule was removed by itself. `testing/mutants/run` repeats such removals, with a test for each.

| removed | result |
| --- | --- |
| The fsync of replicas | 13 of 13 finished random runs fail |
| Regions pinning the log | 15 of 19 fail, 7 of them as linearizability violations |
| Sealing the segments in `fenceLog` | 0 of 17 fail. Replay seals the segments too, before the new owner serves |
| The read barrier | 0 of 21 random runs fail: every client also writes, stalls, and learns the new owner before it reads. `servesNoStaleReadFromDeposedServer` was added for this, and fails in 6 of 8 runs |

## Volume

One soak of 1,632 random schedules (seeds from 1000) passed with 90,367 faults, 41,535 splits and
6.9 million acknowledged operations. It took 150 s on 14 threads of a machine that had other load.
