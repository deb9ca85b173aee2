# Fault testing on real processes

**Problem.** The simulation has no JVM start, no ZooKeeper, no sockets and no CPU contention. A second harness
has to cover those, with the same workload and checker.

## Choices

- **Linearizability per row, just in time.** The checker keeps the set of configurations that explain the results
  so far. A write with an unknown outcome stays open forever, so the workload allows four open writes per key.
  A backtracking search was rejected on argument: it is fastest on correct histories and may not end on a wrong one.
- **A scan is a read of every key that it covered.** One check then finds missing, stale and resurrected rows.
- **Faults are a file that every process polls.** A partition or a full disk then survives the target's restart,
  and a server has no extra endpoint.
- **A partition holds messages and delivers them late**, as TCP does. The simulation covers dropped ones.
- **Lost writes come from an undo log** in a wrapper around the disk. With the two `sync()` calls removed from
  `ReplicaPages`, the first power loss lost the table's creation, and the run failed.
- **A file without a reachable replica is a violation only in the last check.** While its servers are down, that
  report is true and harmless, and a lost file never returns.

## Findings

| symptom | cause | fix |
| --- | --- | --- |
| After a power loss, each region server registered three or four times before it joined | Calls to the master timed out after 400 ms, while heartbeats tolerate 1 s. With answers delayed by 600 ms in the simulation, a dead server's regions never opened | The timeout is 3 s, and a call ends as soon as a newer master is known. `RecoveryTest.recoversWhileEveryResponseOfTheMasterIsSlow` |
| Settling after a power loss took 37 s and 41 s | JVM starts took 13 s on saturated CPUs. Then the two masters deposed each other every 5 s: each stalled just after its activation, and a single answer had reset the other's doubled timeout | The timeout resets only after the successor has been active for 3 s. `RecoveryTest.deposedMasterToleratesOnePauseOfItsNewSuccessor` |
| Settling took 12.7 s after a coordinator was wiped | The owner's deletion of a journal record was lost, and the master waited for the record to be 10 s old | A record whose parent is gone is deleted at once. `RecoveryTest.deletesJournalRecordOfCommittedSplitWithoutWaitingForItsAge` |
| `check` took 2 to 6 s for a few hundred files | 256 catalog buckets, listed 8 at a time, and each step waits for a quorum write | 64 at a time. There is no regression test |
| ZooKeeper logged `First digest mismatch` about a second after a follower rejoined | Transactions [replayed onto a fuzzy snapshot](coordination-reads-and-failover.md#a-false-alarm-and-what-it-turned-up) | Every run now compares all records of all coordinators at its end. No difference has appeared |
| The harness crashed when it drew a target | It drew from all roles, and a new role had no process | It names its four roles |

## Open

- **The split p99 fails in some runs.** A run has one fault per ten splits, and one split is nearly always in flight.
  So each outage of over 2 s (a power loss, both masters down, three of four file servers down) costs one split,
  and three or four of them exceed 1% of a run. The limit and the workload were left as they are.
- **Slow first activations and replays** are the subject of [recovery-time.md](recovery-time.md).
- **A drain moves 32 regions at once through one serial commit queue.** On saturated CPUs, a rolling restart
  stalled some ranges for 3.5 s.
- **A move that is offline needs ZooKeeper** for its last flush, so a coordinator failover can stall that range.

## Runs

All on 10 cores that were shared with builds and tests, with three or four clusters at a time, at a load average of
55 to 170 on 32 cores. From seed 500 on, the JVMs had a class data sharing archive, and three clusters ran instead
of four. Both shorten restarts, so the later settling times do not show the effect of the fixes alone.

| seed | faults | splits | split p99, ms | p99 of splits that overlap a fault, ms | longest settling, s | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 25 | 288 | 1,724 | 2,299 | 12.7 | none |
| 2 | 22 | 242 | 4,680 | 13,121 | 25.1 | none |
| 3 | 26 | 291 | 1,209 | 1,279 | 13.0 | none |
| 100 | 30 | 464 | 2,295 | 2,470 | 7.5 | split p99 |
| 200 | 28 | 308 | 3,405 | 3,975 | 16.0 | split p99 |
| 300 | 31 | 232 | 9,226 | 28,593 | 30.0 | none |
| 400 | 34 | 266 | 5,484 | 5,484 | 41.3 | settling |
| 500 | 68 | 548 | 1,900 | 5,211 | 13.4 | none |
| 600 | 47 | 580 | 1,750 | 2,055 | 7.9 | none |
| 700 | 54 | 590 | 1,740 | 2,502 | 12.0 | none |
| 501 | 40 | 416 | 3,298 | 3,938 | 15.0 | split p99 |
| 601 | 48 | 515 | 1,826 | 1,921 | 9.8 | none |
| 701 | 38 | 421 | 2,430 | 4,880 | 17.2 | split p99 |
| 502 | 57 | 610 | 2,138 | 2,518 | 7.0 | split p99 |
| 602 | 35 | 615 | 2,063 | 3,170 | 16.0 | split p99 |
| 702 | 55 | 664 | 1,109 | 1,490 | 4.2 | none |
| 503 | 50 | 480 | 2,760 | 3,355 | 10.2 | split p99 |
| 603 | 52 | 669 | 1,476 | 2,267 | 6.9 | none |
| 703 | 54 | 555 | 1,646 | 2,319 | 13.8 | none |

In all: 794 faults, 8,754 splits and 1,552,328 acknowledged row operations, with no lost, repeated or misordered
row. Seeds 1 to 3 ran for 150 s and the others for 240 s. A run with fewer than 300 splits is not judged on its p99.
Seeds 502, 503, 602, 603, 702 and 703 ran with every fix above; the earlier ones also
counted a few faults whose target was down already. No run was repeated, except those that the harness's own crash had ended.

## Later runs, one cluster on each 8-core machine

| commit | seeds | minutes each | faults | splits | acknowledged operations | split p99, ms | longest settling, s | failed runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `8efce11` | 800 to 803 | 12 | 717 | 12,353 | 2,035,047 | 457 to 1,155 | 10.7 | 0 of 4 |
| `e2668d2` | 9100 to 9103, 9135 to 9138 | 11 | 1,113 | 18,767 | 3,198,980 | 180 to 1,025 | 13.3 | 4 of 8 |
| `3a720a2` | 9200 to 9203, 9235 to 9238 | 6 | 768 | 13,890 | 2,275,956 | 365 to 1,121 | 8.1 | 0 of 8 |

No history had a lost, repeated or misordered row. With a machine to itself, every run kept the split p99 under 2 s.

Three of the four failures were the harness's own: it chose ports up to 20,000, those machines' ephemeral ports start at
16,384, and a coordinator could not bind its port again. It now chooses lower ports.

## Files that stayed under-replicated

In the fourth, seed 9101, `under_replicated_files` or `garbage_files` stayed above 0 for 120 s after the last fault, and the harness
did not say which. It now prints both, with the files that `check` names.

The first guess was a file that the sweep after a failure missed. That sweep misses nothing that exists. But a server that is paused
for over 10 s resumes after it, finds its segment fenced, and creates a new one before it learns that its log is fenced. That
open file waited for the next sweep, 10 minutes later. A lost disk then made it under-replicated, and repair skipped open files.
In the simulation, a pause of 25 s and a wiped disk left such a file in 10 of 12 seeds
(`ScriptedRecoveryTest.collectsFileThatAReplacedServerCreatesAfterALongPause`). The random simulation had missed it, because it swept
every 45 s; it now uses the default. The logs of seed 9101 are gone, so this matches its symptom and is not proven to be its cause.

| fix | covers |
| --- | --- |
| Sweeps repeat every 30 s, plus 2 s per 1,000 files | Any file that a barred process creates, at any time |
| Repair seals an open file that has been degraded for 45 s | Any open file, also an orphan of a live process, which no sweep may touch |

With both, seeds 9101 to 9103 ran for 11 minutes each on machines of their own: 472 faults, 43 of them on links between coordinators,
6,416 splits and 1,266,315 acknowledged operations, with no violation. The split p99 was 480 to 1,394 ms, or up to 2,885 ms among the splits that
a fault overlapped, and the longest settling 16.6 s. The seeds now draw other faults than before, since coordinators are targets of more kinds.

## Partitions between coordinators

A proxy in front of each coordinator would need different peer addresses in each member's ZooKeeper configuration. Instead, the
harness installs a `ProxySelector` in each coordinator, so ZooKeeper's own sockets pass through a relay that obeys the plan. Four
minutes of partitions, slow links and kills (78 faults, 744 splits) had no violation. Lost unsynced writes of a coordinator would need
a replacement for ZooKeeper's file classes, so only the runs on [separate machines](../measurements/separate-machines.md) cover them.
