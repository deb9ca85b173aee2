# Followers and the health policy on five machines

**Question.** Log followers, the standby master and the health policy were built and tuned on one machine. There, a round trip takes
microseconds, all processes pause together, and a power loss keeps unsynced writes. Do the stalls of 500 ms and 1 s hold when
each machine has its own kernel, network delay and stolen CPU time? Does a healthy machine get fenced, and does a real power loss lose a row?

The smallest cluster that answers it has five server machines, since two survivors of three cannot drain a backlog, and one generator.

## Method

Five virtual machines with 4 vCPUs were started by `deploy/start-host` with default settings and a 4 GiB heap for the region server. One with 8 ran
`bench scenario power-loss --capacity 280000 --vehicles 50000`: 168,000 rows/s and a split a second, with a fault every 40 s. Traffic went through
user-space tunnels with a round trip of at least 2 ms. A power loss first cut the machine off, and then dropped its unsynced writes.
Each machine returned after 6 to 9 s. The faults did not wait for full logs.

## The first run

Commit `a64f3d8d`. The audit of 45 million rows found no violation, no operation failed, and the undisturbed p99 was 42 ms.

| fault | longest stall, ms | target |
| --- | --- | --- |
| A region server is killed; it returns | **366**; 345 | 300 |
| A machine without a coordinator pauses | 355 | 500 |
| A machine with a coordinator loses power. The fence took 380 ms instead of 25 | **1,035** | 500, or 1,000 if it led |
| The active master's machine pauses | **2,176** | 1,000 |
| The active master's machine loses power | **1,021** | 1,000 |

The master also evicted regions from servers that had just returned, and from one that was healthy.
