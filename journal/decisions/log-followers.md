# Followers: no replay on the critical path

**Problem.** At 168,000 rows/s on five servers, a killed region server stalled its ranges for 1.0 to 2.0 s. The target is 300 ms, and 500 ms for a silent machine.
In a traced pause, the fence and the assignment took 40 ms, and the replay of 95 MB took 530 to 700 ms. Each of four new owners read and decompressed the whole log, on cores that were two thirds busy.

## Options

| option | outcome |
| --- | --- |
| **The owner ships rows, and the follower keeps them unsorted until a suspicion** | The default |
| The same, but the follower inserts each row at once | `region.follower-backlog=1B` |
| Four servers replay the open log in parallel from the first suspicion | Commit `5ba0992b`, reverted by `79e7dd9b` |
| Followers read the log from the file servers | Not built. Each of four would decompress every row, and a single one would double its load at the takeover |
| Serve from an index of the log's keys, and insert later | Not built. It needs a second kind of memtable, and can save at most the insertion's 45 ms |
| Shorter logs | Not built. They cost compaction all the time, and [a quarter of the size gained only 150 ms](recovery-time.md) |

The three built forms ran from `5ba0992b`, alternating with `7cceb033`, on an otherwise idle virtual AMD EPYC machine with 32 cores.
Two clusters ran side by side, each with 8 cores for its servers and 8 for its generator. The logs held 95 to 135 MB.
No operation failed, and no check found a violation. The stolen CPU time was 4 s in the first runs of `7cceb033`, and otherwise under 0.4 s.

```sh
bin/regionstore bench local --cpus 0-7 --scenario server-restart -- --capacity 280000 \
  --warmup 38s --baseline 8s --duration 3s --recovery 2s --vehicles 50000 --clients 8
```

| a killed server | longest stall, ms | median over `7cceb033`'s | server cores before the kill | a survivor's memtables and copies at their peak, MB |
| --- | --- | --- | --- | --- |
| `7cceb033` | 1,965; 1,019; 1,135 | 1 | 5.76; 5.95; 5.46 | 131; 135; 136 |
| Parallel replay, no followers | 1,344; 1,301; 1,643 | 1.18 | 5.43; 5.23; 5.40 | 130; 139; 132 |
| **Unsorted copy** | 349; 292; 348 | 0.31 | 5.85; 5.40; 5.45 | 209; 182; 187 |
| Immediate insertion | 333; 256; 204 | 0.23 | 5.78; 5.86; 5.77 | 221; 210; 198 |

A paused machine stalled the default for 483, 498 and 436 ms, and `7cceb033` for 5,973, 2,737 and 2,253 ms. That includes the [faster detection](health-policy.md).
The generator used 2.6 to 3.4 cores in every form. Single runs on a shared machine gave 1,279 ms for a pause with the parallel replay, and 408 ms for a power loss with the default.
In `make demo`, at 8,000 rows/s, the second of the kill had a p99 of 220 ms.

**The kill misses its target in two runs of three.** Immediate insertion missed it in one. Against the runs without followers, the default's six runs used 0.2 cores more, or 1.2 µs a row,
and immediate insertion 0.45, or 2.7 µs. The first difference is within the spread. A profile gives the default 0.5 µs at the owner, 0.2 at the follower, and up to 0.3 for the transfer.
The unsorted copy is the default because it has most of the gain for under half of the cost: nearly every copied row is flushed before anyone needs it.

The parallel replay gained nothing. A kill is confirmed at about the time of its suspicion, and a pause 75 ms after it, while the replay takes 600 ms.
It was also a prototype that read one segment at a time, so its loss against the ordinary replay says little.

## Why a copy is correct

- A row is shipped only once it is durable, so a copy lies within any sealed length. The new owner checks that too, and replays the sealed log after the copy's position.
- Requests are numbered, and a stream ends at its first failure. A copy is thus always a prefix, however old, and the replay supplies the rest.
- Rows are routed by key range, so a split changes nothing. The owner calls a range complete only when it has flushed every row from before the range's subscription.
- Rows are grouped as in the owner's memtables. A redo point never divides a region's rows within one memtable, so the region's record alone selects the groups.
  That covers flushes, range deletes, merges and moves that the follower has not heard of.
- A follower inserts no row under an older schema than the owner's.
- In any other case, such as a second log or too little memory, the new owner discards the copy and replays the log. The master's choice of owner affects only speed.

`LogFollowerTest` and `TailReplayTest` catch the twelve mutants of these rules. Two survived their first tests: one test shipped no row before a merge, and the other assumed that an old schema drops an unknown family.
The simulation and the fault test run with followers. One fault test with 32 kills and pauses, 161 splits, 55 merges, 59 moves and 407 range deletes gave 225 regions to followers, and found no violation.

## The fence

The fence made eight consecutive calls to the coordinators. It now makes four: the segments are sealed beside the CAS of the log's record, and the tombstone of an open record is read only after that CAS.
The revocation of the server runs beside both. No region is assigned before all have ended, so the state at a takeover is the same as with the old order.
A writer that survives an interrupted fence sees only failed segments, and moves to new ones.
On the shared machine, the fence after a kill took 81 and about 95 ms before, and 30 and 67 ms after. The coordinators' protocol changed at the same time, so this change's own gain is unknown.

## What remains of a kill

| step | ms, in traced runs on the shared machine |
| --- | --- |
| The kernel closes the sockets, and a heartbeat is refused | About 110 to 140 |
| Fence, beside the insertion (180 to 220 ms of CPU time on four servers) | 30 to 70 |
| Assignment, tail of up to 1 MiB, and claim | 50 to 120 |
| Backlog | About 50 to 110 |

The cores are saturated meanwhile, and the compilers take a quarter to a third of them, since a failover runs new branches.

**Untried.** A follower could suspect its owner by itself, but requests are 60 ms apart, and one false suspicion per flush costs as much as immediate insertion.
One or two followers start to open about 50 ms after the others, for an unknown reason. Nothing was measured with 600 servers, where each would send four requests in 5 s.
By calculation, copies stop fitting the default memory at about 90,000 rows/s a server, and takeovers then replay.

## A later series

Two clusters ran side by side as above, with `--warmup 40s --baseline 5s --duration 15s --recovery 25s`. No run had a violation.
The stolen CPU time was 29 and 20 s in the first two runs of `7cceb033`, and otherwise under 2 s. **The kill's stall was longer than in the first series,** for an unknown reason.

| three alternating pairs | `7cceb033` | `dc4f4adb` |
| --- | --- | --- |
| Longest stall after a kill, ms | 798; 1,039; 1,257 | 341; 427; 643 |
| Worst second's p99 after the server's return, ms | 126; 154; 77 | 77; 55; 59 |
| Seconds until a slow server's p99 is within 50 ms | 11; 8; 12 | 2; 2; 2 |

## Compressed copies

At 280,000 rows/s on three servers, a profile gave the followers about 1.2 µs a row: two copies at the owner, the kernel's two, two at the follower, and a third of a server's allocation.
The copies also did not fit beside a memtable that is being flushed, and beyond 128 MiB the follower inserted rows that nobody would read.

| option | outcome |
| --- | --- |
| **The owner compresses each section with the template codec**, on a recovery thread | Built. A copy takes a quarter of the memory, and the backlog's default is 256 MiB |
| Pooled buffers | Not built. By the profile they cost about 0.6 µs, but the copies would still not fit |
| Forwarding the log's compressed batches | Not built. The owner would do almost nothing, but each follower would decode the whole log during the takeover |

**Wrong guess:** that compression would halve the cost. With its verification, it took 0.94 µs a row, before the codec was corrected for rows in log order. Between two profiles, which also differ in other changes,
the transfer thread fell by 0.16 µs, the collector by 0.12 and the insertions by 0.2. **So CPU time is about even**, and the gain is memory and network.
The stall of a takeover, which now also decodes the rows, was not measured with this change alone.

A copy's size no longer proves that its memtables fit. That is checked when the takeover starts, together with the insertions of other takeovers, and a copy that fails is replaced by a replay.
