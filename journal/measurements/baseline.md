# The baseline

The tag `baseline` is commit `5dea1aefcc5d2ed7c1b890f294da01c0a5ddd717`: the first that ran the main job
from start to finish, before any tuning. Later measurements are compared with it.

```sh
regionstore cluster start
regionstore bench fleet --rate 80000 --duration 3m --keep-table
```

One run, on a virtual machine with 8 AMD EPYC cores and 32 GiB that ran nothing else. The generator
shared those cores with the 12 server processes, and the machine was about 85% busy.

| measure | figure |
| --- | --- |
| rows/s; reads/s | 80,013; 4,000 |
| write p50 / p99 / p99.9 | 13.9 / 99 / 234 ms |
| read p50 / p99 / p99.9 | 5.8 / 85 / 180 ms |
| splits; of them by size; probed | 281; 280; 280 |
| split stall p50 / p99 / max | 25 / 200 / 361 ms |
| violations; rows audited | 0; 26,978,842 |
| server CPU per row, reads and background work included | 58 µs |
| resident memory of all servers | 6.0 GiB |

After the run, references and garbage drained to zero and `check` passed.

## What the first profiles showed

- A region server's event loop was 60% busy at 27,000 rows/s. Writes took 31% of it, three quarters of
  that in the memtable, nearly all at first accesses to a node or an object: cache misses.
- A dashboard read cost about 70 µs on that loop.
- File servers took 1.6 cores, mostly in system calls and thread hand-offs.
- ZooKeeper and the master took 0.5 cores for the catalog entries and commits of small flushes.
- At 200,000 rows/s the cluster collapsed. A log stalled for over a second, the master took that for a
  failure, and each recovery overloaded the next server. No row was lost.
