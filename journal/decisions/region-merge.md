# Merging regions

Regions only split. With keys that ascend in time and an age limit, every emptied region stayed for good: a record in the metadata, a location on
every server, and a round trip in every scan.

## The protocol

The master moves two adjacent regions to one shard, which replaces them in place with one CAS. Only this option was built.

| option | why not |
| --- | --- |
| One hand-over that also merges | It saves one commit, but needs the rollback of a move and of a merge at once. After a separate move, a failure leaves two ordinary regions |
| Flush both parents offline | The stall would include a flush, as that of [moves once did](moves-and-debt.md) |
| A journal record, as for a split | Nothing needs rolling forward, and a dead owner is revoked, so its delayed commit fails. Moves have none either |
| Wait for running compactions | That can take minutes. They abandon their output instead, as after a move, and `table compact` repeats them |
| Join two references to one store file | It would need an order of files that agrees with both parents. See the last section for what this omission costs |

**One redo point for two ranges** was the hard part. With the earlier redo point, a replay applies entries from before the other parent moved away
and back, and deleted rows return. With the later one, it skips the unflushed entries in between. So a merge flushes, while online, until no unflushed
entry precedes the later point, and then blocks the parents' flushes. Idle regions need no flush.

The first test for that block passed without it: a flush that *starts* during the commit finds no heir, and abandons its output. The real
loss needs a flush of *one* parent that *commits* between the preparation and the CAS.

**A file id no longer identifies a reference.** Compactions replaced their inputs by file id. A merged region can have two references to one file,
and a compaction of one would have dropped both.

**Clients needed no change.** Their cache keeps the highest epoch for each key, so an epoch above both parents' is enough. The servers' map did assume
that regions only divide.

## Which regions merge

Small and slow is not enough. The fleet writes 2 rows a second to each of 40,000 regions, which stay under an eighth of their limit for weeks, and would be merged only
to split again. Quiet therefore means 100 rows in 10 minutes.

A timer in the master protects recent splits, and a failover only restarts it. It cannot tell a table that awaits its first load from an emptied one,
or protect a split by load overnight. So each record stores the cause and time of its start boundary. Records of 0.1.0 have neither, and merge only if one side is empty.

The planner examines 500 regions a second. With 40,000 regions, a call took 0.4 ms of CPU time at the median if all boundaries were protected, and 0.6 ms (p99 1.8) if
none was. The first call of each run took 13 and 26 ms. On a local cluster with a quiet time of 5 s, 24 regions became one in about 40 s.

## The stall

A local cluster with two region servers, on 16 virtual CPUs that other builds kept busy. Two threads wrote and read the keys on either side of the boundary in
tight loops. The stall is their longest gap during the call, in ms, from one run.

| call | count | p50 | p99 | maximum |
| --- | --- | --- | --- | --- |
| None, for 20 ms | 300 | 6.0 | 21.0 | 27.6 |
| Split | 600 | 7.1 | 26.6 | 41.7 |
| Merge, one owner | 288 | 6.9 | 31.9 | 52.5 |
| Move | 300 | 11.1 | 35.3 | 69.7 |
| Merge, two owners | 293 | 11.3 | 42.5 | 65.6 |

The servers measured a mean offline time of 4.3 ms, for merges and for splits. Meanwhile a client of 0.1.0 made 126,635 increments and scanned the table in both
directions, with no error or wrong result.

This run split and merged one range about five times a second, so references multiplied faster than compactions removed them. Another 19 merges were rejected at
the limit of 100 files, and succeeded after a compaction.

`fault-test --duration 150s --seed 16` had 24 faults, 134 merges and no violation. Their unavailability was 52 ms at the median, but **7.1 s at p99**: one request met the halt of
all file servers, and one a power loss (13.8 s), in which other ranges were unavailable too. The checker applies the limit of 2 s only from 300 merges on.
