# Independent check of histories and coordinators

A model that wrote none of the code tested `436e0cb7`, and `81b6df2f` with the fix below, as separate processes.
Up to three clusters and a build shared 5 CPUs, so only the last section's times are comparable.

## Histories

| run | size | result |
| --- | --- | --- |
| Two rolling and two full restarts, with 3, 2 and 4 shards | 497,260 records, 705 splits | No violation. One rolling restart failed. Split stall p99 1.7 s |
| 27 kills, pauses, partitions and changes of the shard count | 141,764 records, 163 splits | No wrong result. **A restart of all processes settled after 37 s, and the split stall p99 was 15 s** |
| Dropped responses and late requests under kills, with 3 shards | 151,629 writes | None lost or applied twice |
| 19 disk and process faults on coordinators and file servers | 290 splits | No violation. **Split stall p99 2.6 s** |
| 95 partial writes, 66 failed syncs and 37 kills | 20,749 rows | None lost |

The second run was repeated once with its seed and no other test on the CPUs. It had 30 faults, 243,047 records and no violation, and the full restart settled in about 24 s.
Its split stall p99 was 7.8 s over 321 splits, and 1.4 s over the 88 without a fault. One more rolling restart, after the fix, had no violation.

## Coordinators

| scenario | result |
| --- | --- |
| A clone and its original each reach one peer | Only the clone serves. Release 0.3.0 forms two quorums |
| Upgrade from 0.3.0 with a replaced and an absent member, then kills during starts, empty disks, pins and declarations. 18 cycles with 3 members, and 3 with 5 | Every member rejoined, and no row was lost |
| 74 pauses, restarts and empty disks, under transactions on over 30,000 znodes | No mismatch and no `diverged` file |
| A file server is declared lost and returns, is replaced, returns to its old disk, or is rolled back together with a coordinator | No halt |
| Older coordinators under running and under starting servers. A file server that a restore omitted is emptied, or declared lost | `check` names the cause, and the manual's steps return the rows |

No run needed `accept-older-coordinators`. A clone among five members was not tried.

## Finds

**A rolling restart failed with "cannot bind port", and left a region server stopped.** A local process counts as stopped when its command line disappears, at the exit of its first thread.
Its sockets close with its last thread. That was a compiler thread with nice value 12 in five of nine later exits, and took up to 1.6 s, against a timeout of 2 s.
A start now waits for a busy port for as long as the last process is exiting, up to 60 s (`LocalProcessTest`). A longer fixed timeout would have delayed the error for a port that another program uses.

**A leader whose disk diverged under an earlier release still replaces a lagging member's records.** The design [states this limit](../bugs/diverged-coordinator-keeps-its-data.md), but had no test of it.
The two then serve the wrong records, and the manual told the operator to empty the third, which has the only right copy. It now says to keep that directory.
`DivergedMemberTest#copiesNoDivergedDiskToLaggingMember` was the expected failure, until the design closed that case.

**Untried lead.** With five members under transactions, 4 of 52 pauses left a member unready for about 11 s, near `coordinator.join-timeout`.
Release 0.3.0 had none in 38 under that load, and one in 102 without it. The cause is unknown.

## Restart time

Time from the start of 12 killed processes to a complete `count` of up to 15,000 rows, alternately and with no other test on the 5 CPUs:
16.7, 13.4 and 14.2 s for 0.3.0, and 14.8, 14.1 and 14.7 s for 0.4.0.
