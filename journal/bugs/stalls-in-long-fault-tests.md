# Splits and merges stall for over 2 s in 9-minute fault tests

At `2058db65`, three of four runs of `fault-test --duration 9m` missed the bound of 2 s on the p99 of the merge stall, and one also that of the split stall. None gave a wrong result.

## Method

A script repeated the checker's measurement, and listed every split and merge above 1.5 s beside the faults of its round. The servers' logs of that interval, merged by time, showed the step that waited.

A run has 400 to 520 merges, so its p99 is the fourth to sixth longest. It has about 1,400 splits, which allows some 13 long ones. Each outage hits at most one merge and about one split, so the merges fail first.

## Causes

| cause | seen as | change |
| --- | --- | --- |
| One pause or partition counted as a survived delay, even if its process was fenced. For 10 s it raised that process's timeout to 3 s, or that of all to 6 s. The standby added its own second | A paused master kept its term for 7 s (seed 8145, at 35 s), and a paused region server its regions for 3.9 s (9245, 310 s). The delays are inferred from the preceding faults, since no log has the timeout | A delay raises a timeout above `master.failure-timeout` only until 2 s after its last renewal. An overload renews it, and a single fault does not |
| The warm-up's extra second was added to the timeout. The first probe then timed out, which disabled the witness's confirmation | "silent for 2009 ms" for any region server in its first 10 to 20 s | The longer of the two applies, and the witness counts. The verdict takes 1 s |
| Two silent region servers of three counted as a shared fault, with 3.25 timeouts | Verdicts after 3.3 s (8145, 354 s) | Exactly half of the others takes 1.25 timeouts. From there the factor rises linearly to 10 |
| A master without coordinators could not fence, and resigned only after 10 s | Until the partition ended (8144, 382 s) | While its log or a fence waits, both masters read from the coordinators. It resigns after five reads that only the standby completes |
| The last region server was fenced, although no other could take over | 0.5 s more after its pause (8144, 130 s) | It has ten timeouts, or until another joins |
| After an outage of the file servers, each process found them only at its next poll | Up to 0.9 s after their start | A blocked file creation probes them every 100 ms. From 882 to under 450 ms in `MergeOutageTest` |
| A fenced shard reported its old incarnation as joining while it registered again | A new master left its regions offline for 1.6 s (5103, 232 s), and for 10 s in simulation | It reports that incarnation as ended |
| The columnar encoder's search for a token was quadratic in a binary value's length | 38% of the active master's Java samples, and 10 to 13% of a region server's | A cursor for each literal. The median merge request with a move took 351 ms against 391, in one pair of runs |

No change was measured alone on a real cluster. No existing test changed its limits. `HealthPolicyTest`, `PartialPartitionTest` and `MergeOutageTest` have the new cases.

**The cost:** a process that pauses for over 1 s at intervals of over 2 s is now fenced each time. Before, the first such pause made the master wait for the later ones.

## What remains

Nearly all remaining long merges were in progress, or began, during an outage that no failover can shorten:

- a power loss of all processes, which takes 4.3 to 6.4 s from their start;
- a power loss of three or all four file servers, which the test holds for up to 5 s;
- full or unreachable disks on three or all four;
- a pause of every region server, of both masters, or of most coordinators.

A run has 3 to 11 outages of the first three kinds. A merge request is in progress for a third of the time, and an earlier fault of the round often prolongs it. One that is made during an outage counts too.
So up to seven merges of a run met an outage, and a run passes with at most four, or five from 500 merges on. **The fixes therefore do not make these seeds pass reliably:** two of the nine runs after the first fixes passed. Nearly all long merges now lie in outages, where 6 of 21 had met a late detection.

Shorter merges would meet fewer outages. A request takes 150 ms at the median, or 350 ms with a move, on CPUs that are 80% busy. Most of that is one or two flushes, each a sequence of about seven syncs of 3 to 6 ms and their queues.
A merge that inherits both parents' redo points would need no flush. That was not built.

**Wrong guess:** that merges wait behind compactions in their server's commit queue. The whole cluster made 20 to 30 commits a second, so those queues were mostly empty.

## Runs

Each run had 8 CPUs. The first four ran side by side on an otherwise idle machine. The others shared the disk with builds and clusters on the other 24 CPUs. This is every run, and none had another violation.

| commit | seed | split p99, ms | merge p99, ms | merges | result | merges above 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| `2058db65` | 8144 | 618 | **3,134** | 481 | missed | 5 in outages, 1 in late detections |
| `2058db65` | 8145 | 986 | **2,228** | 435 | missed | 2 in outages, 3 in late detections |
| `2058db65` | 9245 | **2,984** | **3,901** | 420 | missed | 4 in outages, 2 in late detections |
| `2058db65` | 5102 | 1,305 | 1,529 | 427 | passed | 4 in outages |
| `0aa7f8d6`, the same code. A profiler ran for 15 s | 5101 | 629 | 457 | 523 | passed | None |
| The changes of `c22314a8` | 8144 | 701 | **2,133** | 448 | missed | 5 in outages, 1 with a hung and a paused file server |
| Those of `3dffaa4f` | 9245 | 1,756 | **4,801** | 433 | missed | 6 in outages |
| `7b5bc2f2`, and a change of the followers that was [not kept](../decisions/restarts-under-load.md#safepoints-cause-false-failovers) | 8145 | 1,403 | **4,004** | 399 | missed | 6 or 7 in outages |
| `32046251`. A test of the scheduler took one CPU for 7 s | 5103 | 575 | **2,215** | 499 | missed | 4 in outages, 1 with the fenced incarnation |
| `32046251` | 8144 | 648 | **2,862** | 458 | missed | 5 in outages. In 1, all operations stalled for 5 s without a logged cause, probably for the shared disk |
| `fd0b283f` | 5102 | 721 | **3,223** | 407 | missed | 7 in outages, one of them of two coordinators for 18 s |
| `e626e56c` | 8145 | 791 | 1,557 | 493 | passed | 3 in outages, 1 with a paused server and both masters killed |
| `e626e56c` | 9245 | **2,679** | **4,272** | 401 | missed | 7 in outages, 1 with two region servers and the master lost within 1.1 s |
| `e626e56c` | 8144 | 379 | 1,549 | 554 | passed | 4 in outages |

`e626e56c` has the same fixes as `fd0b283f`, so its two passes show the variation between runs and no further gain. In the last run, the median split stall was 24 ms and not 35 to 38, so the machine was probably less busy.
Seeds 5101, 5102 and 5103 did not run on that commit.

## A second attempt

A model made these runs on 6 CPUs of a busy machine. This is every run. None lost a row or gave a wrong answer, and each round settled within 15 s. **The bound is still missed,** in four runs of six.

| code | seed | split p99, ms | merge p99, ms | splits; merges | result | merges above 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| `e8506b83`, beside a build | 9245 | **3,194** | **5,430** | 972; 309 | missed | 6 |
| `e8506b83` | 5102 | 1,262 | **3,117** | 1,137; 378 | missed | 6 |
| `e8506b83`, beside builds and the simulation | 8144 | 1,243 | 1,305 | 985; 318 | passed | 1 |
| The changes of `cfb75a67`, beside tests for 2 minutes | 8145 | 1,591 | **5,728** | 1,215; 382 | missed | 10 |
| The same | 5103 | 785 | 702 | 1,337; 426 | passed | 2 |
| The same | 9245 | **3,224** | **4,736** | 1,043; 322 | missed | 6 |

All 31 long merges met a power loss, full disks, or the loss of both masters. Two avoidable waits prolonged such outages, and are fixed:
[writes resumed late after full disks](writes-resume-late-after-full-disks.md), and [a new master delayed its takeovers](takeover-waits-after-master-failover.md). Each saves about a second, which changed no verdict.

Seed 9245 has about twelve such outages. The workload always has a split in progress or about to be requested, so nearly each outage prolongs one, and the run needs over 1,200 splits.
A merge request was in progress for over 40% of each run, with a median of 335 to 512 ms. The workload's table compactions create about 100 files a second, on saturated CPUs.

| option | why it was not built |
| --- | --- |
| A shorter offline window | It is one commit already. In an outage, ranges without a transition stall as long |
| No transition while a quorum or an owner is doubtful | All but six of the 31 were requested before their outage. The client repeats a refused request, which then counts all the same. A final refusal would only remove samples, and shorten no stall |
| A merge without a flush | It needs a redo point for each parent's range, and so a new stored format and new rules for replays and followers' copies |
| An earlier redo point for the moved parent, which saves one of two flushes | A follower selects whole memtables by the redo point, so rows of an earlier ownership could return |

**Unexplained.** Range deletes sometimes locked their keys for 2 to 3 s without an outage, and for up to 7 s beside builds, while other keys served. They wait for a flush and a commit, and the slow step was not traced.
No stall of all operations lacked a fault that explains it.
