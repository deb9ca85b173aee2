# A master with 650,000 files

## Problem

`check` did not finish in 100 s. The cause was assumed to be the work on the master's event loop.

One virtual machine with 8 cores ran all processes, with four file servers. A table had 17,000 regions with 38 flushed files each, which share physical files.
650,000 further files of 100 bytes, with three real replicas each, filled the catalog. Masters had the default JVM options and 4 GiB of heap.

**The assumption was wrong.** The loop was under 20% busy, and waited for ZooKeeper. A listing kept 512 reads in flight, which were meant to share
[barriers](coordination-reads-and-failover.md). But each response started the next read in a turn of its own, so few shared one. The repairer, the sweeper and
each `check` also listed the catalog independently. A new master had not loaded it after 200 s, and so could not have started a repair either.

| | failover | first `check` | second |
| --- | --- | --- | --- |
| Before (two runs) | 1.8 to 2.0 s | over 100 s | over 100 s |
| 128 records per request, one listing at a time, inventories in arrays (three runs) | 2.1 to 2.3 s | 16 to 18 s | 12 s |
| That, with one pass over all files, in id order, instead of one per query (three runs) | 2.5 to 2.9 s | 14 to 17 s | 9 s |

The changes of the second row were not measured separately. A failover does not wait for the catalog. The rows ran in this order on one cluster, and the cause of its growth was not isolated.

## The event loop

With 67,000 regions, `region list` and `table flush` of a table of 50,000 now delay the loop by less than 32 ms: it copies references, and a background thread does the rest.
`check` indexes a copy of the rows in the background, and confirms only its findings against the current state. The sweeper filters 5,000 files per turn.
A listing still delayed the loop by up to 256 ms, when the responses for 64 buckets arrived together. With a turn for each bucket, ten checks delayed it by at most 64 ms.

**Not solved:** after a restart of all processes, the first `check` took four minutes. A file server reads each replica's length from its disk when it first lists it, and each had
490,000 replicas here, 15 times the design point's. That is the probable cause, and was not isolated.

## What went wrong in the experiment

Compaction was first off on the masters too. The metadata region grew to 514 MB in 99 files instead of 33 MB, and a master needed 9 s to load it.

The masters of `cluster start` have a serial collector and no optimizing compiler. At this size they needed over 13 s to become active, and lost their terms in
pauses of 1 to 4 s. Use [a deployment's options](../../docs/guides/deployment.md) for such a cluster.
