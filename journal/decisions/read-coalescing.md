# Small reads that share requests

## Problem

Gets ran at 2.8 times HBase's rate and 12-row scans at 2.1 to 2.6, against a target of 3. In a profile of `bench workload gets`, the storage engine had 22% of a region server's
event loop, system calls 33%, and most of the rest was the cost of a request: parsing, scheduling, statistics, futures and encoding. The client paid as much again.
Frames of one turn already shared a system call, and [barrier pacing had made no difference](read-path.md#gets-and-short-scans-are-limited-by-messages).

## Decision

The client sends the gets of one turn of its event loop as one `Get` per server, and the scans of up to 32 rows as one `MultiScan`. It never waits for further reads,
so a client at a low rate sends what it did before. The servers are unchanged.

| risk | rule |
| --- | --- |
| A corrupted block fails the whole request | Each read is then retried alone |
| A response ends at 1 MiB, so large rows would be fetched in series | Only a read's first attempt is shared |
| A request has one timeout, and a filter can be slow | Reads with their own deadline or a filter are not shared |
| A cache hit waits for a miss in its request | Accepted. A request has at most about 30 gets or 15 scans |

## Measurements

The same commit without and with the change, alternately, on one 8-core virtual machine: servers on 4 cores, and two clients on the other 4, for 10 s.
The host's other load moved equal runs by up to 40%, and the scans saturated the generator.

| | without | with |
| --- | --- | --- |
| Gets, thousands a second | 134; 193; 207; 199 | 248; 189; 250; 241 |
| Server µs a get | 24.6; 14.7; 13.3; 14.2 | 10.8; 15.7; 10.4; 11.5 |
| 12-row scans, thousands a second | 117; 123; 111; 124 | 115; 122; 157; 133 |
| Server µs a scan | 23.8; 21.9; 24.7; 23.8 | 23.1; 20.7; 17.6; 21.4 |

`cold-reads`, in which nearly every get misses the cache, gave 49,800 gets a second in one run with the change, and 48,800 and 51,600 without.
