# Independent checks

**Problem.** The author of a change tests the failures that the author has thought of. So after each large set of changes, a model that had
written none of the code listed the promises, and checked recorded histories against them with new seeds.
These three checks are of version 0.1, and [write-path-check.md](write-path-check.md) is of 0.2.
The findings continue the numbers of [separate-machines.md](separate-machines.md) and [machine-loss.md](../decisions/machine-loss.md).

## The check before the speed work

A model that had written none of the code listed the promises, read the changes since `4484915`, and wrote this section.
The layout is that of [the first runs on separate machines](separate-machines.md#method). The gateway clients now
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

| run | commit | seeds | load | faults | splits | violations |
| --- | --- | --- | --- | --- | --- | --- |
| Calibration | `6a7fb5a` | 71001 | 60,000 rows/s, 45 s | 0 | 202 | none |
| O | `6a7fb5a` | 71002 | 60,000 rows/s, 300 s | 7 | 1,053 | none |
| P | `6a7fb5a` | 71003 | 60,000 rows/s, 270 s | 8 | 1,189 | none |
| Q | `6a7fb5a` | 71004 | 60,000 rows/s, 130 s | 2 | 709 | none |
| `fault-test` | `6a7fb5a` | 162301 to 162303 | 4 minutes each | 178 | 3,409 | none |
| `ClusterSimulationTest` | `6a7fb5a` | from 16300000 | 2,160 schedules | | | none |
| Its large values alone | `25a613f` | from 16100000 and from 16200000 | 400 schedules | 23,224 | 23,878 | none |
| `fault-test soak` | `daec0ef` | 160601 | 61 minutes | 909 | 17,740 | none |

The three `fault-test` runs shared 8 CPUs, and acknowledged 614,000 operations. Their split stall p99 was 0.4 to 0.5 s, and 0.7 to 1.3 s among the splits
that a fault overlapped. The longest stall was 18 s, and the longest settling 13.7 s.

The soak started before the last changes, so it lacks the shorter limit on the commit interval, and the fix that sends no request before its connection is open.

O to Q ran on one cluster of four servers, with a coordinator on three, and a master and a gateway on two each. Their faults were added to
the histories afterwards, each until the end of its stall. A program that is not in the repository ran three more loads beside the history and the fleet:

- 60 counters of one client, each with one increment in flight, on a table that was flushed about once a second and had 1,122 moves. Each result had to be the last one plus 1.
- A bulk writer that wrote each key twice in a row, with values of 100 to 300 KB, and compared every byte of a read.
- Four gRPC clients as before, with an age limit of 60 s.

### Results of O to Q

Four 4-core virtual machines with TLS, two gateways and `region.flush-size=64MiB` ran commit `6a7fb5a` for three runs, 12 minutes in all.
A fifth ran `fault-test --seeds`, `bench fleet --vehicles 20000 --rate 60000`, and checked clients for the gateways, counters and large values.
Without a fault, that load kept the servers' CPUs 86% to 91% busy.

They met 17 faults: seven power losses of one machine, one of which also emptied its disk, a power loss of all, five partitions (full, partial and one-way),
two pauses, a slow disk, and a clock step of a day on the active master's machine. The 339,000 recorded operations, 2,951 splits, 1,014 moves,
40 million audited rows, 1.1 million increments and 81,000 gateway calls showed no lost write and no wrong answer.

| measure | result |
| --- | --- |
| Stall after the power loss or pause of one machine | 1.3 to 4.3 s in 9 faults |
| Stall after a partition between servers | 3.5 to 5.7 s in 3 faults |
| Stall while a server's replies do not reach the clients | As long as the partition, and up to 2.6 s more |
| After the restart of all machines | Every log was replayed after 15 s. The backlog stalled operations until 23 s, and for up to 3 s at a time until 40 s. The fleet load **did not catch up**: it was still 32 s behind when the run ended a minute later |
| Split stall p99 of a run | 0.1 to 0.4 s in the histories, and 0.2 to 0.4 s in the fleet's probes. The longest stall was 18 s |
| The same in the histories, among the splits that a fault overlapped | 0.9 s of 344 splits, 1.1 s of 20, and **18 s** of 60 in the run with the power loss of all machines |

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

The other promises have the evidence of the [last check](#promises), and the same exceptions but for the bulk writer. None of 440 `check` calls in O to Q had a finding.

### Findings

No wrong answer or lost write was found, and no server code changed.

| | gap | fix |
| --- | --- | --- |
| 16 | The history's rows are too small for the two mechanisms above | `LargeValueWorkload`. With the seed's own sizes it still recycled nothing, so its case fixes four settings |
| 17 | The test of large batches that a roll sends again passed without the rule that it was written for: no roll fell into a compression | `keepsTheOrderIfARollOvertakesACompression`, and a mutant |
| 18 | After the power loss of all machines in O, the fleet load stayed 32 s behind, and 9% of its operations were unsent at the end. It also completed nothing for 8 s, while the history's clients were served | None. The machines had little spare CPU, and one server had taken 745 of 1,253 regions. The cause of the 8 s was not found |

## The last check of version 0.1

Another model that had written none of the code listed the promises, read the changes from `6a7fb5a` to `d11a510`, and wrote this section.
All runs used `d11a510` on 16 CPUs of one machine, with data on tmpfs. None was repeated.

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
| `RejectionInterceptor` | The refused writes above |
| Collector options | S had heaps of 2,320 MiB, which selects the collection every second |
| Refusal of a write before parsing | Four bursts of 160 writes of 1 MiB while three file servers were paused. Whether they reached the limit was not counted |

**R's fleet load did not catch up after the overload.** Its p99 latency rose to 21 s, 7% of its operations failed or were unsent at the end, and its files per region grew
from 4 to 16. The CPUs were 91% busy, and the restarts had left the regions uneven: one server had 698 when it was killed, and others later had 9 and 4.
The cause was not isolated. It resembles finding 18. S kept up.

Not covered: real disks and their fsync, separate machines, partitions with TLS, a soak, age limits through the gateway, the bulk writer outside the simulation,
Google's Node client, import and export, lookups per split, and the figures for speed, scale and recovery time. In R and S, settling was timed only at the end.

### Totals and stalls

| measure of the three `fault-test` runs | result |
| --- | --- |
| Faults, splits and acknowledged operations | 195, of all 18 kinds; 3,270; 586,000 |
| Split stall p99 of a run | 0.4 to 0.7 s. The longest stall was 18 s |
| The same, among the splits that a fault overlapped | 1.1 s, 1.2 s, and **3.0 s** in a run of only kills, pauses, power losses and disk faults |
| Longest settling after a round of faults | 6.1 s |

R and S, two clusters of `cluster start --secure --gateway`, ran `fault-test --seeds`, `bench fleet --vehicles 20000 --rate 80000` and a model-written
gateway client, for 7 minutes in all. In each, a second fleet offered 700,000 rows/s for 20 s. They met 23 kills and 26 pauses, each of one to three processes.
The 250,000 acknowledged operations, 2,117 splits, 40 million audited rows and 334,000 gateway calls showed no lost write and no wrong answer.

| measure | 24 MiB block caches, CPUs 91% busy | 640 MiB block caches, CPUs 71% busy |
| --- | --- | --- |
| Split stall p99 in the history | 0.5 s | 0.2 s |
| The same, among the splits that a fault overlapped | 0.8 s | 0.4 s |
| Split stall p99 in the fleet's probes | 1.0 s of 275 splits | 1.6 s of 252 splits |
| The fleet's rate, with a fault every 8 s | 73,000 rows/s. It **did not catch up** after the overload, and ended about 20 s behind | 80,000 rows/s, with no failed operation |

## The check before release 0.3.0

Models that wrote none of the code checked commit `a20ef78e` on one machine, and others then checked the fixes. The bugs that they found are fixed, or are [known issues](../../README.md#known-issues).
**Every such check so far has found new bugs.** This one found 16, among them expired cells that returned, revocations that wrongly succeeded, and steps for reverting an upgrade that lost tables.

| check | result |
| --- | --- |
| Four recorded histories, with 18 minutes of kills, pauses, partitions, wrong clocks, and full, failing, corrupt and lost disks | No lost write or wrong result. With full disks, on shared CPUs, the split stall p99 was 10 and 20 s |
| About 489,000 writes of the released clients, and 265,000 through the gateway, under faults | No violation |
| About 500 restores, 470 clones and 230 undrops under faults | No violation |
| Upgrades of clusters of 0.1.0 and 0.2.0, with their own clients and backups | No wrong row in 62 checks |
| [A soak of 80 minutes](soaks.md#80-minutes), with 969 faults and 15,099 splits | No violation, and no growing resource. [Two earlier ones](soaks.md#two-soaks-that-missed-the-time-to-settle) on 4 saturated CPUs **missed** the 30 s to settle |

Of [three 9-minute fault tests](../bugs/overlapping-faults-prolong-failure-detection.md#the-three-seeds-after-the-fix) of the earlier commit `67f9ccb7`, one **missed** promise 4, with a merge p99 of 2.4 s.
Two 5-minute ones after the fixes had no violation, and a split p99 of 1.3 s (seed 41901, `afd2c2c1`) and 0.7 s (seed 41902, `b85a1c1f`).
The second had a **merge p99 of 2.6 s**, which the test does not judge for its 248 merges.
