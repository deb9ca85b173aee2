# Recovering from the loss of a machine

**Problem.** On loopback, a killed server's ranges served again in about a second. In runs A to H [on separate machines](../measurements/separate-machines.md#method),
a power loss stalled them for up to 19 s, and promise 4 failed twice. The replay had to cross a real network.

## The first round

| | symptom | cause | fix |
| --- | --- | --- | --- |
| 1 | Losing one machine stalled its ranges for 4 to 11 s | By reading the code: a replay has eight 4 MiB reads in flight, and each was hedged after 50 ms, so up to three replicas sent it | A bulk read waits for its transfer, and while its server answers others. `FileServiceTest.sendsBulkReadsOnceWhileTheirResponsesQueueOnSlowLink` |
| 2 | Run C was no better: 131 MB took 13 s on one server and 0.7 s on another | A server that had just restarted got 473 of 479 regions | Equal shares. `RecoveryTest.sharesReplayBetweenEmptyServerAndLoadedOne` |
| 3 | The same | Clients resent their backlog to the replaying server every 32 ms | The stated delay grows with the offline time. `ScriptedScenarioTest.aWriteIsResentRarelyDuringALongReplay` |
| 4 | After a power loss of all machines, replay took over 20 s | Four servers read each of five logs | The fan-out falls with the number of dead servers. `RecoveryTest.givesEachLogToOneServerAfterWholeClusterRestart` |

The first guess was that fix 1 would suffice. Fixes 2 to 4 were measured only together, in one run each, and log compression
landed between C and D. The time in which some operation was stalled was:

| fault | C | D |
| --- | --- | --- |
| Power loss of three machines in turn | 3.4 s, 6.8 s, 19.0 s | 2.4 s, 3.3 s, 10.4 s |
| Power loss of all, restarted after 3 s | 58 s, including a pause that followed | 24 s |

## The second round

The soak of runs E to H left three misses: a machine's loss took 2 to 5 s and up to 17 s, a restart of all machines 34 s, and promise 4 failed twice.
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

## What remained

These figures are from [the check before the speed work](../measurements/independent-checks.md#the-check-before-the-speed-work).

- **Losing a whole machine takes 2 to 6 s.** Detection takes 1 s, a coordinator election or a master's activation about 1.3 s, and
  the replay of 50 to 110 MB over the tunnels 0.4 to 2.3 s. So promise 4 still fails if over 1% of the splits meet such a loss.
- **At the peak rate it takes 4 to 10 s**, with logs of up to 255 MB.
