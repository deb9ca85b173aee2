# Faults on separate machines

**Problem.** On one machine, power loss and partitions are wrappers, and loopback hides the cost of every byte.
This check, by someone who had not written the code, used real ones.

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

## Open

- **Losing a whole machine takes 2 to 6 s.** Detection takes 1 s, a coordinator election or a master's activation about 1.3 s, and
  the replay of 50 to 110 MB over the tunnels 0.4 to 2.3 s. So promise 4 still fails if over 1% of the splits meet such a loss.
- **Two of five machines cut off together** stalled ranges until the partition ended, 12 s later. A log with two replicas on
  them cannot be fenced.
- **ZooKeeper logs `First digest mismatch`** after a follower rejoins. Two comparisons of all records found no difference.
  It was later shown to be a [false alarm](coordination-reads-and-failover.md#a-false-alarm-and-what-it-turned-up).
