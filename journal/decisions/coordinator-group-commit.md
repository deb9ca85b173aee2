# Batched calls and group commit at the coordinators

## Problem

At 280,000 rows/s the coordinators and masters took [2 µs a row](throughput-mode.md), against a budget of 0.5. Two thirds of the coordinators' calls
[concerned catalog versions, file server records and halts](coordination-without-sessions.md#measurements). With 600 servers, all such calls reach one event loop.

## Design

| part | rule |
| --- | --- |
| `OperationBatcher` | The reads of one turn of a process's event loop are one request, and so are its writes. A response ends at 256 KiB, and the caller sends the remaining reads again, so no listing blocks the leader's loop for more than one bucket |
| `GroupCommitter` | One transaction is in progress at a time, and the writes that wait for it form the next, up to 64 KiB. No write waits for a timer |
| Conflicts | A ZooKeeper transaction aborts if one part fails. So the leader tests each condition in its tree, and omits a write that would fail. That result is released after the group's commit, which shows that the tree was current |
| `DigestPredictor` | It follows each part of a transaction, so a member still verifies a proposal before it logs it |

No caller changed, and the rollback checks read and write the same records as before. `GroupReplayTest` restarts members whose snapshots contain parts of groups. It also passed once with 18 restarts.

## A small cluster gains little

Single runs at 280,000 rows/s, with the servers on 8 cores of a busy machine. They were not alternated, and the load took 18 to 22 µs a row in all.

| | coordinators, µs a row | their context switches a second | masters, µs a row |
| --- | --- | --- | --- |
| Before | 1.85; 1.54 | 4,200; 4,400 | 0.71; 0.64 |
| After | 1.94; 1.27 | 3,700; 3,000 | 0.76; 0.61 |

A later series on a quiet machine, at `961956dc`, gave 1.2 and 0.52 µs for the two roles, against 1.45 and 0.40 at `7cceb033`.

**The budget is missed, and the gain is within the noise. Wrong guess:** that the cost follows the calls. It follows the *sequential steps*, because the calls of one turn had already shared their socket writes, barrier and mostly their fsync.
A transaction takes 2 to 3 ms of CPU time in 14 threads of three processes, each of which wakes with cold caches. No function takes a tenth of that. The last run's log had 65 transactions a second:

| transactions that contain | a second |
| --- | --- |
| Increments of catalog versions | 18 |
| Updates; creations; deletions of file records | 14; 13; 1 |
| Disk epochs of file servers | 10 |
| Nothing: a read barrier, or only conflicts | 8.5 |
| Log records; splits | 4.7; 4.4 |

Overlapping increments caused some of the empty ones, and now fail within their group. By the code, a log segment takes 13 transactions and 11 read barriers in its life, and a store file 4 and 3.
An idle cluster's coordinators and masters take [0.12 cores](coordination-without-sessions.md#measurements), which is already 0.43 µs at this rate. So the budget allows almost no transaction.

## A large cluster needs it

A simulated cold start of 600 servers, 25 file servers and 40,000 regions made 24,000 increments of 25 counters, each of which had been a transaction even if it conflicted.
It also read 30,000 file server records, in bursts of 25 that are now one request each. Three real coordinators on one machine committed 20,000 creations a second, in groups of about 250.

The master's part of that start took 4 s of CPU time, with cold code. Half a second of it built the follower ring again for each death, which it no longer does.
The simulation charges no CPU or disk time. In it, all regions served 3.1 s after the start. So no timer or sequence of the control plane stands in the way of 25 s.

## Not built

| option | estimated gain | why not |
| --- | --- | --- |
| The leader holds background calls for up to 50 ms | 0.4 to 0.5 µs | The same calls are urgent in a takeover, or when a log has no spare. Each caller would have to say which it is |
| One position in the leaders' history, as with PostgreSQL's timelines, in place of the counters | A quarter of the transactions, and most barriers | It replaces the rollback detection and its stored fields, for 2% of a small cluster's CPU time |
| Log segments of 64 MiB | 0.3 µs | Space and replay are bounded in whole segments |
| At most one disk epoch a second | 0.1 µs | A rollback of a disk would go unnoticed for longer |
