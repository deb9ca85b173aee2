# Copysets, free space and rebalancing

## Problem

Replicas were placed at random. 650,000 files on 60 disks use every one of the 34,220 sets of three, apart from those within a host, so almost any three
lost disks destroyed files. Placement ignored free space, and a new disk received only new files.

Few sets conflict with fast repair: a lost disk's files can be read only from the disks that share a set with it, whose number is its *scatter width*.
20 TB in two hours are 2.8 GB/s, or 21 sources at their limit of 128 MiB/s.

## The sets

Only the last option was built. The figures of the others are calculated, for 60 disks.

| option | sets | verdict |
| --- | --- | --- |
| Disjoint groups of three | 20 | Two sources: a repair takes 21 hours |
| A table that the master stores | any | A new record, a new protocol, and no new file while it is stale |
| Indexes whose sum is a multiple of the server count | 570 | The widest scatter, but one more server changes every set |
| Triples whose hash is below a threshold | any | Stable, but the number of a server's sets is random, and so is its write load |
| **Each server with its next two on each of N/4 hash rings** | 888 | Every server has about the same number, and a change affects only its neighbours |

Three random disks now destroy files with a probability of 888 / 34,220, or 2.6%. **The expected loss is unchanged**: when it happens, it is about 730 files instead of 19.
A server's failure changes the sets of new files at once. Processes with different views add a few sets, until rebalancing moves those files.

A second failure now leaves its last replicas on one or two disks. `RepairOrderTest` exceeded its 25 s for that reason, with 27 s.
Such a file now gets one copy first, which [had been left untried](continuous-repair.md#the-order-of-repair).

## Free space and moves

`PlacementSimulationTest` places 375 TB from writers on every host.

| case | utilization after placement | moved | result |
| --- | --- | --- | --- |
| 60 disks of 20 TB on 24 hosts | 28 to 36% | | |
| The same in three failure domains | 25 to 44% | | |
| 30 disks of 10 TB and 30 of 20 TB | 35 to 49%; equal shares would give 31 and 62% | 9 TB | 40 to 44% |
| Four empty disks join 60 | | 33 TB, or 1.4 times their share | 58 to 60% |
| Random placement, as in 0.1 | | 127 TB: a replica of each file | 26,302 sets become 888 |

The guess for the new disks was at most 1.3 times their share. Only a server's neighbours on the rings can give it files, so others reach it in two steps.

A weight is at most twice the mean, or an empty disk among nearly full ones would take part in most writes. Utilization leaves out the space of other programs, so
file servers that share one file system, as in a local cluster, are not mistaken for full ones.

A move is a repair with a fourth replica, so it needed no new protocol. Readers did need a change: one whose first replica had moved used the second forever,
and penalized a healthy server at each read. It now reloads the record.

The first mutant that unlisted the source after a failed copy survived its test, which counted only the replicas on disks. The test now checks the catalog too.
