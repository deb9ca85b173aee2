# Overload must not look like a failure

## Problem

`bench fleet --rate 200000 --vehicles 100000` on an 8-core VM, with the client on the same cores, offers
about what the machine can do. After 20 s the master declared a region server dead: "its log is stalled
while other logs progress". Its regions overloaded the other two, and 25,659 writes and 64,148 reads failed.

## Cause

The first guess was the disk: a burst of flushes, or a discard. The block device's counters refuted it.
In the seconds before the verdict, the mean write took 0.2 to 0.5 ms and the mean flush 0.1 to 0.2 ms.

The log reported the **age of its oldest entry** as its stall, so a backlog that was advancing counted.
By the code, a saturated event loop builds such a backlog by itself. One turn read up to 2 MiB from each
client connection, and then ran tasks for only 1 ms. The log's sends are tasks, and it had at most 2 MiB
in flight for a round trip of several turns. Intake could exceed output until admission stopped it at 64 MiB.
The backlog itself was not sampled.

## Changes

- A stall is now the time without **any** answer while a request waits. If barriers are answered and appends
  are not, the disks are slow, and a new owner would use the same disks. That counts only after 10 s, which
  still covers a server that reaches only file servers with stalled disks.
- A turn reads at most 512 KiB from a connection and runs tasks for up to 5 ms. The log has up to 4 MiB in flight.

The master's detector is unchanged: its input was wrong. The two changes were measured only together.

| 200,000 rows/s offered | rows/s | failed operations | servers declared dead |
| --- | --- | --- | --- |
| before | 166,914 | 89,807 | 1 |
| after, two runs | 219,736 and 215,108 | 0 | 0 |

The rate exceeds the offer because the backlog of the warm-up drains.

With 400,000 rows/s offered, twice the capacity, the cluster served 206,935 rows/s and declared no server dead.
Single seconds still fell to 9,100 and 37,516 rows/s. Their cause was not examined.
