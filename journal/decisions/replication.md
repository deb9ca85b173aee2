# Replication

A second site needs a copy whose rows are always states that the source has had, through faults on both sides. Deletes mask by order, so applying a change twice can produce
a row that never existed: replaying an old put over a newer row mixes their columns. Each change must therefore apply exactly once.

## Pull, by the owner of the target's region

| option | why not |
| --- | --- |
| The source pushes | It needs a fencing epoch at the target, tasks and their failover at the source, and write rights in the other cluster |
| A separate consumer writes through the client | Deduplication records last 300 s, and a paused consumer must be fenced |
| **The target region's owner pulls** | Chosen. The region's ownership is the fence, the source keeps no progress, and a promotion is two schema changes |

## Exactly once

| option | why not |
| --- | --- |
| Commit the cursor with each flush | A replay restores rows beyond it |
| Log the cursor as a row | A replay selects by key, so one daughter misses it |
| Reread whole rows after a crash | It needs the source, and a position for each key until the cursor passes it |
| **Find the applied changes in the replica's own stream** | Chosen. It costs the target a change stream, which the way back needs anyway |

A replicated entry has the source's position in place of an operation time. A segment, which is a key range within one region on both sides, applies changes in order. So its progress is the last such
position in its own stream, which replays, followers, flushes, splits and moves already preserve. The checkpoint in the region record only bounds that search.

The order holds per segment. When the source splits, the division must be committed before either part continues, or the faster part's position would hide the slower one's changes. Twelve random schedules passed without that rule, so
`ReplicationTest#losesNoChangeOfSlowerDaughterAfterCrash` scripts it. Segments are joined again when both are at the same change of one source region; otherwise years of merges would fill a record.

## The first copy

A snapshot has no position per range, and would hold files for the length of the copy. Instead a cursor has a copy key. One task of the source's event loop reads the changes of the copied keys up to the watermark,
and then the next page of rows, so both are at one position. A repeated copy overwrites rows and deletes the absent ones page by page. Clearing the range first would be simpler, but would destroy the only other copy while the source is in doubt.

The replica adopts the source's family ids and retired rules, so logged mutations need no translation. A relaxed age limit is the exception: the replica may have erased cells before it learns of that, so it copies again.
A compaction also [keeps retention versions apart](../measurements/streams-and-replicas-check.md) while earlier changes can still arrive.

## What a replica may claim

A position is no time: it stays ahead after a clock jump, and an idle one is seconds old. A page instead certifies that everything acknowledged before its request lies at or below its head. A segment keeps the oldest such certificate,
and claims it once its cursor has passed that head, no copy is due, and the replica has adopted the page's schema. A source that is a replica adds what its own checkpoints claim.
`complete_until` is the lowest position and time among the segments, so it serves both a planned switch and `changes --start-time`.

The new fields need no feature level. A server of 0.4.0 keeps them unchanged, which only understates the progress, and it joins only segments that are both caught up.

## Schema changes

| option | why not |
| --- | --- |
| Adopt rules at once, and refuse a promotion until the rows have arrived | In the disaster for which the replica exists, the cells are already gone |
| Adopt the whole schema after all earlier changes | Changes do not name their schema version, and later ones need the new families |
| Let rows run ahead of the schema | A promoted table would have writes of a retention version that it does not know |
| **Add families at once, and hold each segment at the next retention version** | Chosen. A drop waits for the slowest segment, and a relaxed age limit starts its copy at once, unless a tighter rule precedes it |

None of the rejected options was built.

## Catching up

The first run at 80,000 rows/s caught up at 1.8 times the ingest rate. Pages four times as long gave 1.9, so the guess that round trips were the limit was wrong, at least on 12 CPUs. A profile showed a third of the target's loop time in recoveries: each split's
daughters searched 5 s of the memtable that all regions share. They now start from their parent's progress in memory; that gain was not measured alone. At the source, the largest cost is decompressing change files on the event loop, which each daughter of a split repeats for its parent's files.
