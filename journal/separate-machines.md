# Faults on separate machines

**Problem.** On one machine, power loss and partitions are wrappers, and loopback hides the cost of every byte.
This check, by a model that had not written the code, used real ones.

## Method

Five server VMs and a client VM, each with 4 AMD EPYC cores and 16 GB, were installed from the tarball as
[deployment.md](../docs/deployment.md) and [security.md](../docs/security.md) say, with TLS. A shell loop restarted
exited processes, so the systemd unit is untested. Each server ran a file server and a region server (2 GiB heap).
Three also ran a coordinator, two a master, and two a gateway. Traffic went through tunnels that use the VMs' cores,
with up to 18% steal time. CPU use was 50% to 95%, so the load was near the peak of these machines.

Each run had three checked loads, on new tables and with new seeds, and then dropped the tables:

- `fault-test --seeds`, with its history checker;
- `bench fleet --vehicles 20000`, with its audit;
- four gRPC clients on both gateways. Each incremented a counter, wrote batches with server timestamps, and scanned
  them in both directions. They checked for a missing row, a second version, and a count outside the possible range.

A power loss killed a machine's processes and dropped its unsynced writes.

| run | code | rows/s | faults | recorded operations | splits | split p99, ms: `fault-test` | `bench fleet` | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | before the fixes | 20,000 | 10 | 118,574 | 1,369 | 1,132 | 1,023 | none |
| B | before the fixes | 20,000 | 8 | 174,240 | 1,927 | 413 | 417 | none |
| C | with fix 1 | 20,000 | 9 | 96,943 | 1,126 | **2,119** | **2,460** | promise 4 |
| D | with fixes 1 to 5 | 20,000 | 9, as in C | 86,017 | 1,264 | 460 | 1,567 | none |
| E | `b80978c` | 30,000 | 11 | 92,766 | 1,064 | 729 | 1,147 | none |
| F | `b80978c` | 30,000 | 13 | 134,438 | 1,382 | 384 | 554 | none |
| G | `b80978c` | 30,000 | 8 | 123,048 | 1,375 | 383 | 1,644 | none |
| H | `b80978c` | 30,000 | 4 | 109,607 | 1,183 | 363 | **2,208** | promise 4, in the fleet's 253 probed splits |

E to H are one soak of 19 minutes. E and F drew their faults at random, and G and H followed a script. Its 36 faults
were 6 power losses of one machine and 1 of all, 4 pauses, 9 partitions (full, partial and one-way), 4 lossy links,
8 clock steps of a year or more, a slow disk, a full disk, a killed master, and the destruction of the machine with
the active master, a coordinator and a file server, which an empty one replaced. The fleet audits covered 29.2 million rows,
and the gateways answered 89,346 checked calls.

## Promises

| promise | evidence from the soak |
| --- | --- |
| 1, row linearizability, exactly once, refusals have no effect | No violation in any history, audit or gateway counter |
| 2, scan order | None in 16,629 scans and 1,493 listings |
| 3 | No partial split. No periodic `check` reported a journal record older than 30 s. Settling was timed only at each run's end: 4.1 s at most |
| 4 | 3,729 recorded splits had a p99 of at most 729 ms per run. H's probes missed the limit. The history does not know of outside faults, so splits that a fault hit are not reported separately |
| 5 | No `check` reported a missing file, and no read met one |
| Timestamps and expiry survive one wrong clock | The fleet's 100-day limit expired nothing while a machine was a year ahead |
| An empty disk catches up first | Both the coordinator and the file server logged it. Repair had finished about 35 s after the destruction |
| A full disk loses nothing | Also with the coordinator and file server restarted on it. The coordinator exits, and needs a supervisor |
| Repair and garbage collection finish | 21 files and no garbage remained 25 s after the last drop |
| SIGTERM hands regions over | Three drains, with stalls of up to 1.7 s |
| No manual step | None was needed |
| Not checked | Rolled-back and corrupt disks, the bulk writer, rights, Google's own clients, and lookups per split |

## Findings

| | symptom | cause | fix |
| --- | --- | --- | --- |
| 1 | Losing one machine stalled its ranges for 4 to 11 s | By reading the code: a replay has eight 4 MiB reads in flight, and each was hedged after 50 ms, so up to three replicas sent it | A bulk read waits for its transfer, and while its server answers others. `FileServiceTest.sendsBulkReadsOnceWhileTheirAnswersQueueOnSlowLink` |
| 2 | Run C was no better: 131 MB took 13 s on one server and 0.7 s on another | A server that had just restarted got 473 of 479 regions | Equal shares. `RecoveryTest.sharesReplayBetweenEmptyServerAndLoadedOne` |
| 3 | The same | Clients resent their backlog to the replaying server every 32 ms | The stated delay grows with the offline time. `ScriptedScenarioTest.aWriteIsResentRarelyDuringALongReplay` |
| 4 | After a power loss of all machines, replay took over 20 s | Four servers read each of five logs | The fan-out falls with the number of dead servers. `RecoveryTest.givesEachLogToOneServerAfterWholeClusterRestart` |
| 5 | A coordinator stayed down for 30 s after its disk was full, and a partition then removed the quorum | ZooKeeper called `System.exit`, and the shutdown hook timed out | It halts, and was gone within 0.4 s in run D. There is no regression test |
| 6 | With its clock 3 days behind, a machine started no process and accepted no connection | Certificates were valid from one day before their creation | They are valid from 1970. `TlsTransportTest.certificatesAreValidOnClockThatWasReset` |

The first guess was that fix 1 would suffice. Fixes 2 to 4 were measured only together, in one run each, and log compression
landed between C and D. The time in which some operation was stalled was:

| fault | C | D |
| --- | --- | --- |
| Power loss of three machines in turn | 3.4 s, 6.8 s, 19.0 s | 2.4 s, 3.3 s, 10.4 s |
| Power loss of all, restarted after 3 s | 58 s, including a pause that followed | 24 s |

## Resources in the soak

The largest value of any process of the role, sampled every 10 s. Each run ends at a similar size, so a leak would show as a rise.

| at the end of run | E | F | G | H |
| --- | --- | --- | --- | --- |
| Threads: coordinator, file server, region server | 73, 43, 27 | 72, 43, 27 | 73, 43, 27 | 72, 43, 27 |
| Descriptors: file server, region server | 2,275, 57 | 2,380, 55 | 2,397, 57 | 2,295, 54 |
| Direct memory in MB: file server, region server | 31, 24 | 36, 23 | 31, 20 | 40, 16 |
| Znodes | 1,970 | 2,106 | 2,190 | 2,120 |
| Disk use of all machines in GB | 8.0 | 8.5 | 8.7 | 7.5 |

With no table left, there were 342 znodes, 66 descriptors on a file server, and 2.8 GB, mostly recycled log segments.
The heap after a full collection was measured once, after 14 minutes: 285 to 719 MB on region servers, which
retained one `RegionHost` after up to six incarnations, and 17 MB on file servers. Nothing expired, and 19 minutes
cannot show a slow leak. At the end, all three coordinators held equal records.

## A second round

The soak left three misses: a machine's loss took 2 to 5 s and up to 17 s, a restart of all machines 34 s, and promise 4 failed twice.
The second round had the same machine sizes, TLS and 30,000 rows/s, without gateways. Run I already had the held refusals and the replay
lane of [recovery-time.md](recovery-time.md). A stall is the time in which some operation had waited for over 0.5 s. Each cell is one fault.

| fault | I | J | K | L |
| --- | --- | --- | --- | --- |
| code | | `ReplayWarmup`, lower compiler priority | fixes 7 to 11 | fixes 7 to 12 |
| Power loss of one machine, s | 1.5; 4.0; 4.3 | 4.2 | 2.1; 2.3 | 2.6; 3.2; 6.1 |
| Power loss of the active master's machine, 15 s after its standby's restart, s | 15.1 | 9.9 | 4.1 | 4.9 |
| Partition of one machine, s | 7.5 | 5.3; 5.4 | 4.2; 4.1 | 3.8; 4.4 |
| One-way partition of the active master's machine, s | | | | 5.4 |
| Destruction of a machine, s | | | | 4.2 |
| From the restart of all machines to the end of the stall, s | 26.8 | | 16.1 | 15.3 |
| Splits in the history, and their p99 in ms | 716; 686 | 612; 307 | 810; 371 | 1,478; 411 |
| Splits that the fleet probed, and their p99 in ms | 252; **2,712** | 210; 657 | 311; 795 | 539; 538 |

No run had a violation in its history or its audit. In L, an empty machine replaced the destroyed one, and another lost power 40 s later.

| | symptom | cause | fix |
| --- | --- | --- | --- |
| 7 | A log was fenced 3 s after the verdict, if the machine had the leading coordinator | Each follower's close of its TLS socket blocked for the read timeout of 1 s, before the election | ZooKeeper's `closeSocketAsync`. With 8, the fence took 1.3 s in K. Neither has a regression test |
| 8 | The same | While the others elected, each client tried the silent member again, for 500 ms a time | It is skipped for 2 s |
| 9 | A server that was 16 s old took 4 s for a replay that took the others 0.7 s, and was declared dead | Four new JVMs on four cores. Each spends 10 to 30 s of CPU time on compilation | The master prefers processes over 30 s old, and `bin/regionstore` lowers the compilers' priority |
| 10 | A first activation took 1.1 to 1.6 s | Cold code | `FailoverWarmup`: 0.5 s |
| 11 | Replays waited for reads, with the decoder idle for two thirds of the time | By reading the code: they shared two disk threads with compactions, and all remote readers chose one replica | Four threads of their own, and reads alternate between replicas |
| 12 | One replay of three took 1.3 s instead of 0.4 s | By reading the code: a read from the partitioned server was hedged after four times the mean latency, which is mostly queueing | A fixed 150 ms of silence |

Fixes 7 to 11 were measured only together.

## The check before the speed work

A model that had written none of the code listed the promises, read the changes since `4484915`, and wrote this section.
The layout is that of the first round. The gateway clients now
write to a table with `max-age=120s`, and require each acknowledged row that is under 117 s old, and none that is over 123 s old.

| run | commit | seeds | load | faults | splits | violations |
| --- | --- | --- | --- | --- | --- | --- |
| `fault-test`, 2 machines | `2eacd56` | 910071, 910072 | 11 minutes each | 308 | 4,101 | none |
| `fault-test`, 8 machines | `41d462a` | 920071, 920072, 920081 to 920086 | 11 minutes each | 1,272 | 16,724 | none |
| Rehearsal | `2eacd56` | 10926 | 80,000 rows/s, 150 s | 1 | 972 | none |
| M | `41d462a` | 4823 | 80,000 rows/s, 300 s | 6 | 1,861 | none |
| N | `41d462a` | 7347 | 80,000 rows/s, 300 s | 3 | 1,712 | none |
| Soak | `4b3fd88` | ten, drawn at random | 20,000 rows/s, 61 minutes | 133 | 22,943 | none |
| `ClusterSimulationTest` | `a405413` with fix 13 | from 7100000 and from 8100000 | 4,552 schedules | | | none |
| `EngineModelTest`, `ClusterModelTest` | the same | from 0 | 10,000 and 1,800 runs | | | none |

The eight runs on one machine had a split stall p99 of 0.6 to 1.4 s, and of 1.3 to 3.0 s among the splits that a fault overlapped. M and N had 0.3 and 0.5 s, and 2.0 and 1.3 s.
No run was repeated. The soak started before the last changes, so it lacks, among others, fix 13, the placement of takeovers and the trimming of
the memtable's chunk pool. Its machines were 40% to 55% busy, with up to 7% steal time, and it had no partitions.
Runs of 40 s without faults chose the rate of M and N: the write p99 was 114 ms at 80,000 rows/s, and 3.4 s at 100,000.

| fault | time in which some operation had waited for over 0.5 s |
| --- | --- |
| Power loss of a coordinator's machine | 4.3 s |
| Power loss of the active master's machine | 3.6 s; 6.4 s; 10.4 s in the rehearsal |
| Partition of the active master's machine | 5.5 s |
| One-way partition, outbound; inbound, of the active master's machine | 4.0 s; 5.4 s |
| One machine cut off from two others | 7.1 s |
| Destruction of a coordinator's machine, which an empty one replaced 48 s later | 3.6 s |
| Power loss of all machines, restarted after 3 s | 28.5 s, then 2.1 s and 4.2 s |

In the rehearsal, the takeover began after 3.2 s. Three servers then replayed 255 MB in under 1.8 s. The fourth shared its machine
with the new master, had restarted 70 s earlier, and took 5.5 s.

### Promises

| promise | evidence |
| --- | --- |
| 1, row linearizability, exactly once, refusals have no effect, rising timestamps | Every history, fleet audit and gateway counter |
| 2, scan order, tiling | 10,912 scans and 1,087 listings in M and N, and those of the other runs |
| 3 | No partial split. On one machine, settling took at most 16.7 s. In M and N, none of 369 `check` calls found an old journal record |
| 4 | Met in every run. The faults of M and N were added to their histories afterwards, so that `fault-test verify` reports the splits that they overlapped |
| 5 | No `check` reported a missing file, and no read met one |
| No expired cell is read, and no live one is hidden, also beside one wrong clock | The soak's 140,000 gateway scans, with 14 clock steps of 5 minutes to 400 days |
| Expired cells stay hidden after a rule changes; the row size limit; series scans; batched moves | `ClusterModelTest`, in the simulation only |
| An empty disk catches up first | The replaced coordinator and file server logged it. No file was under-replicated at the end |
| A full disk loses nothing; SIGTERM hands over; no manual step | 16 and 25 in the soak. No process exited by itself |
| Rolled-back and corrupt disks | On one machine only |
| Not checked here | The bulk writer, filters, rights, Google's own clients, import and export, lookups per split, and the figures for speed and scale |

### Findings

| | symptom | cause | fix |
| --- | --- | --- | --- |
| 13 | Found by reading, and never seen in a run: a new region server could discard a new table's acknowledged rows | A map snapshot on a closed connection could arrive after a later heartbeat's initial schemas. The table then seemed dropped. It also needs a master with 8 MiB of map updates in flight | The heartbeat names the schemas' map version, and an older snapshot is ignored. `ClusterReplicaTest` failed before |
| 14 | No test combined rule changes, the row size limit and series scans with splits, moves and replays | | `ClusterModelTest`. It found no defect. It fails if plain rows are copied past another source's key, if the generation is not logged, or if the size limit is skipped |
| 15 | The stored data set was rewritten with newer code | That left no test of files without a series index or row sizes | `StoredDataTest` opens both sets |

These suspicions were wrong:

- A fence does not release an append's socket buffer while the disk thread reads it: the append fails only after its commit has ended.
- A refusal by `LargeRowPacer` does not reorder two mutations of one key, since the client has only one of them in flight.
- A page never refers to a slab of the block cache, only to a decoded block.

| changed test | verdict |
| --- | --- |
| `compactionThatOutlastsAMoveDeletesOnlyItsOwnOutput` ends its injected latency | As strict. The race is over by then, and all assertions remain |
| `replaysARequestWhoseDeletesExpandInTheLog` spreads its deletes; `aWriteIsResentRarelyDuringALongReplay` allows 8 attempts; the simulation sweeps at the default interval | As strict or stricter |
| Command tests run with 15 s failure timeouts and no balancer | They inject no fault |
| `SecureClusterTest` waits until the gateway has a new right; Awaitility's default timeout is 2 minutes; four properties have fixed seeds | Looser in time or in coverage, but no fault test's limit. That a grant has reached the gateway when `grant` returns is no longer tested |

## The check after the speed work

Another model that had written none of the code read the changes since `034a107` for what a history cannot reach, and wrote this section.
[guarantees.md](../docs/guarantees.md#the-independent-check) has the totals.

| run | commit | seeds | load | faults | splits | violations |
| --- | --- | --- | --- | --- | --- | --- |
| Calibration | `6a7fb5a` | 71001 | 60,000 rows/s, 45 s | 0 | 202 | none |
| O | `6a7fb5a` | 71002 | 60,000 rows/s, 300 s | 7 | 1,053 | none |
| P | `6a7fb5a` | 71003 | 60,000 rows/s, 270 s | 8 | 1,189 | none |
| Q | `6a7fb5a` | 71004 | 60,000 rows/s, 130 s | 2 | 709 | none |
| `fault-test` | `6a7fb5a` | 162301 to 162303 | 4 minutes each | 178 | 3,409 | none |
| `ClusterSimulationTest` | `6a7fb5a` | from 16300000 | 2,160 schedules | | | none |
| Its large values alone | `25a613f` | from 16100000 and from 16200000 | 400 schedules | 23,224 | 23,878 | none |
| `fault-test soak` | `daec0ef` | 160601 | 61 minutes | 909 | 17,740 | none | |

The three `fault-test` runs shared 8 CPUs, and acknowledged 614,000 operations. Their split stall p99 was 0.4 to 0.5 s, and 0.7 to 1.3 s among the splits
that a fault overlapped. The longest stall was 18 s, and the longest settling 13.7 s.

The soak started before the last changes, so it lacks the shorter limit on the commit interval, and the fix that sends no request before its connection is open.

O to Q ran on one cluster of four servers, with a coordinator on three, and a master and a gateway on two each. Their faults were added to
the histories afterwards, each until the end of its stall. A program that is not in the repository ran three more loads beside the history and the fleet:

- 60 counters of one client, each with one increment in flight, on a table that was flushed about once a second and had 1,122 moves. Each result had to be the last one plus 1.
- A bulk writer that wrote each key twice in a row, with values of 100 to 300 KB, and compared every byte of a read.
- Four gRPC clients as before, with an age limit of 60 s.

### What reaches the new code

Counters in a temporary build showed what the simulation's schedules reach.

| mechanism | 32 random schedules | evidence now |
| --- | --- | --- |
| Flushes that drop settled receipts | 14,077 receipts | The counters above, also while replies were lost. A scripted attempt that arrives after the flush |
| Log compression on another thread | **Never** | 1,078 batches in the 4 schedules of `keepsLargeValuesUnderRandomFaults`. The large values above |
| Recycled store files | **Never** | 324 files in those 4 schedules. The fleet's audits after eight real power losses, where recycling was on but not counted |
| A move's target logs the last entries | Not counted | The moves of every run |
| The transfer loop with TLS, and shorter read turns | It has no sockets | O to Q |
| Pacing by the slowest replica | Not counted | Only one disk at 8 MiB/s for 20 s, which stalled nothing |
| One cluster-time vote per host | Not counted | No live row was hidden and no expired one read while the active master's machine was a day ahead |

The other promises have the evidence of the [last check](#promises-1), and the same exceptions but for the bulk writer. None of 440 `check` calls in O to Q had a finding.

### Findings

No wrong answer or lost write was found, and no server code changed.

| | gap | fix |
| --- | --- | --- |
| 16 | The history's rows are too small for the two mechanisms above | `LargeValueWorkload`. With the seed's own sizes it still recycled nothing, so its case fixes four settings |
| 17 | The test of large batches that a roll sends again passed without the rule that it was written for: no roll fell into a compression | `keepsTheOrderIfARollOvertakesACompression`, and a mutant |
| 18 | After the power loss of all machines in O, the fleet load stayed 32 s behind, and 9% of its operations were unsent at the end. It also completed nothing for 8 s, while the history's clients were served | None. The machines had little spare CPU, and one server had taken 745 of 1,253 regions. The cause of the 8 s was not found |

## The check of the final code

Another model that had written none of the code listed the promises, read the changes from `6a7fb5a` to `d11a510`, and wrote this section.
All runs used `d11a510` on 16 CPUs of one machine, with data on tmpfs. None was repeated. [guarantees.md](../docs/guarantees.md#on-one-machine) has the stalls.

| run | seeds | load | faults | splits | violations |
| --- | --- | --- | --- | --- | --- |
| `fault-test` without disk faults | 235101 | 4 minutes | 74 | 1,170 | none |
| `fault-test` with all kinds | 235102 | 4 minutes | 64 | 1,077 | none |
| `fault-test` with kills, pauses, lost writes, power losses, and wiped, rolled-back and corrupted disks, since 235102 drew none of the last three | 235103 | 4 minutes | 57 | 1,023 | none |
| `ClusterSimulationTest` | from 23500000 | 1,080 schedules | 22,701 | 31,995 | none |
| Calibration | 235200 | 2,000 rows/s, 8 s | 0 | 148 | none |
| R: 24 MiB block caches that may grow fourfold, 64 MiB flushes | 235201, 235211 | 80,000 rows/s, 220 s | 25 | 907 | none |
| S: 640 MiB block caches, 1 GiB of memtables | 235202, 235212 | 80,000 rows/s, 200 s | 24 | 1,210 | none |

R and S had TLS, a gateway, and 20 s of overload from a second fleet. A script sent SIGKILL, or SIGSTOP for 3 to 5 s, to region servers, file servers,
coordinators and the active master, and waited 2 to 4 s after each restart or resumption. R also lost its gateway twice, and shared the CPUs with run 235103.
The faults were added to the histories afterwards. None of 352 `check` calls had a finding.

A model-written program that is not in the repository recorded every call of Google's Java client, with its retries of writes off. A checker read that record:

| promise | rule |
| --- | --- |
| 1, row atomicity | A read of a register has equal values in two families, and is no older than any earlier write or read |
| 2 | A scan, in either direction, is in order and has every row that was acknowledged or seen before it, with its checksum |
| Exactly once | A row with a server timestamp has one version. Increments return distinct, rising results. At most one of four conditional writes wins |
| Rights; refusals have no effect | 16,090 writes that lacked the right, named an unknown family or were truncated had the expected status, and never appeared |

The checker was tested with 12 alterations of one recorded answer each. In R it first missed a doubled increment, because 3,859 increments had failed while the gateway
was down and so raised the upper bound. It now also requires a failed call within 10 s of each skipped value. With that rule it detects all 12 in both records, and both pass unaltered.

Reading found no defect.

| change | evidence |
| --- | --- |
| A fenced server frees its block cache | In 11 pauses, a region server resumed under load and found its log fenced. The only exceptions logged were broken connections and refused commits of dead incarnations. A read holds only decoded copies of blocks, never a slab |
| Compaction pacing | Every run, and one `table compact` during the faults of R and of S |
| `RefusalInterceptor` | The refused writes above |
| Collector options | S had heaps of 2,320 MiB, which selects the collection every second |
| Refusal of a write before parsing | Four bursts of 160 writes of 1 MiB while three file servers were paused. Whether they reached the limit was not counted |

**R's fleet load did not catch up after the overload.** Its p99 latency rose to 21 s, 7% of its operations failed or were unsent at the end, and its files per region grew
from 4 to 16. The CPUs were 91% busy, and the restarts had left the regions uneven: one server had 698 when it was killed, and others later had 9 and 4.
The cause was not isolated. It resembles finding 18. S kept up.

Not covered: real disks and their fsync, separate machines, partitions with TLS, a soak, age limits through the gateway, the bulk writer outside the simulation,
Google's Node client, import and export, lookups per split, and the figures for speed, scale and recovery time. In R and S, settling was timed only at the end.

## Open

These date from the check before the speed work. The three resources have since been [bounded](resource-plateaus.md).

- **Losing a whole machine takes 2 to 6 s.** Detection takes 1 s, a coordinator election or a master's activation about 1.3 s, and
  the replay of 50 to 110 MB over the tunnels 0.4 to 2.3 s. So promise 4 still fails if over 1% of the splits meet such a loss.
- **At the peak rate it takes 4 to 10 s**, with logs of up to 255 MB.
- **The disk use of a file server that never restarts showed no plateau in an hour.** The suspect is its pool of 32 recycled log
  segments, each of which keeps its largest size, up to 128 MiB. The directory was not examined.
- **A region server keeps the catalog records of deleted files** until its cache has 100,000, which would take about 30 MB.
- **The master's live heap rose by 12 MiB in the hour**, mostly in byte arrays. The metadata's block cache and the map's history are
  the suspects, and both are bounded.
- **Two of five machines cut off together** stalled ranges until the partition ended, 12 s later. A log with two replicas on
  them cannot be fenced.
- **ZooKeeper logs `First digest mismatch`** after a follower rejoins. Two comparisons of all records found no difference.
  It was later shown to be a [false alarm](coordination-reads-and-failover.md#a-false-alarm-and-what-it-turned-up).
