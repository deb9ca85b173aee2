# Idle cores at high rates

## Problem

On 24 machines, 0.1 had a write p99 of 2 to 3.6 s at 800,000 rows/s, and bulk writes scaled to 64% of linear. Cores were idle in both.
The runs here had six virtual machines with 8 cores, each with a file server, region servers and a generator. Each figure is one run, with up to 1.5 stolen cores on a machine.

## Bulk writes are limited by bytes

The machines' network is a user-space tunnel. With plain TCP streams between all six, each received **216 to 360 MB/s**.
`bench workload bulk` wrote 159,000 rows/s per machine. By calculation from the row size and the disks' 245 MB/s, each then received about 220 MB/s. Sockets had up to 3.6 MB unsent.

A generator's rows stay on its machine with a probability of one in the number of machines, so a row costs more network in a larger cluster. The share of linear growth therefore measures the tunnels.
Three machines wrote 140,000 rows/s each, but the master evicted a server whose heartbeats queued behind the data, so that run is no baseline.

**Wrong guess:** that BBR's pacing held those bytes back. Commit `8f40d8a0` selects Reno on every socket, and the next one reverts it.

| rows/s | BBR | Reno |
| --- | --- | --- |
| Six machines, at different commits | 841,000 | 1,151,000 |
| Six machines, the same build | 956,000 | 942,000 |
| Three machines, the same build | 421,000 | 217,000, with a stall of 7 s |

## Small batches are limited by packets

A batch of 50 random rows is 21 requests to 24 shards. At 33,300 rows/s, a machine sent about 95,000 TCP segments a second, the tunnel's own included. The tunnel took 1.2 cores,
as much as the region server, and three cores were idle. Smoothed round trips were 9 ms, against a minimum of 1.3. Write p50 was 37 ms and p99 80 to 101 ms,
so **six machines did not reproduce the seconds**.

Nothing reduced the number of requests as their latency grew. Now a client with two outstanding writes at a server, whose last took over 8 ms, spaces its [small requests](write-linger.md)
by half of that latency, up to 16 ms. The rule was off for 5 s of every 15, at 50,000 rows/s a machine. Cells are the median of the seconds' p99, as a range over the six generators.

| spacing | write, ms | read, ms |
| --- | --- | --- |
| 0.5 ms | 89 to 106 | 56 to 69 |
| Half of the latency | 76 to 93 | 43 to 59 |

Each generator was faster with it. A quarter of the latency showed no gain in an earlier run. The cost is up to 16 ms for a small write to a server that is slow or far away.
