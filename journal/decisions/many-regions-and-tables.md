# 50,000 regions or 5,000 tables on three servers

All runs were on a shared machine with a load average of 30 to 130 on 32 cores, with the servers on 8 of them. Small differences mean nothing.

## A table with 50,000 split keys

Creating it got server after server declared dead. `RegionIndex` found the regions of a range with a stream over `tailMap`, and such a
stream first counts the whole view, so opening the regions was quadratic. With only that replaced by a loop, no server was declared dead.

A second driver took the table through its whole life, while it called the master and wrote to another table every 5 ms. It found two more faults.

| fault | fix | before | after, two runs |
| --- | --- | --- | --- |
| The creation was one transaction. The longest call to the master equaled the failure timeout | Commits of 2,000 regions, and the table's row last. The next master removes regions without a table already, to finish drops | 1,040 ms | 259; 174 ms |
| The client routed every waiting operation again after each lookup. The time is that of the first 300,000 rows | A queue, which is drained only until 8 lookups run | 22.6 s | 4.8; 5.1 s |

These were found by reading, and not measured one by one:

| work on an event loop | now |
| --- | --- |
| A takeover or a request to open carried all regions of a server | Batches of 4,096 regions or 4 MiB. Each batch reads the log again, so they are not smaller |
| Every region was checked after each compaction and each split | A check visits the next 1,000 regions. Due compactions stay in a sorted set |
| The live bytes of packed files were summed over all files every second | They are counted as records change |
| The search index of a table was sorted and built again after each split | Its arrays are copied around the change |
| The flush check visited every region every 50 ms | It waits 50 ms per 1,000 regions, unless memory is urgent. It needs totals per table, so it cannot visit a part |
| A flush made a receipt list per memtable and region, and a conflict compared every pair of records | Both are linear |

| step, in two runs of the result | duration, s | longest call to the master, ms | longest write to another table, ms |
| --- | --- | --- | --- |
| Create | 3.2; 3.5 | 259; 174 | 109; 157 |
| Flush | 3.9; 5.1 | 315; 391 | 189; 220 |
| List | 0.3; 0.4 | 252; 247 | 15; 89 |
| Recover from one kill | 1.8; 2.5 | 226; 748 | 1,020; 233 |
| Compact, one run | 203 | 565 | 300 |
| Drop | 0.6; 0.9 | 213; 99 | 273; 44 |

The compaction writes a physical file for each region. A listing, a check, a report and a freeze still take one turn that is linear in the regions.

## 5,000 tables

With scarce memory, a server flushed its largest table, and the next one 50 ms later: about 300 KiB at a time. A recovery also made one commit
per table, in series.

| option | verdict |
| --- | --- |
| More flushes at once | Not built. Each would still cost a catalog entry, three synced replicas and a commit |
| **Tables share a physical file and a commit, as regions do** | Built. With scarce memory, the largest tables that hold half of it are flushed |

A shared commit has two costs. The drop of one table used to lose every region of a commit in flight, and with them the server, so a conflict now
loses only the regions whose records are gone. And a dropped table's bytes stay in a shared file until the rest of it is rewritten.

| closed loop | thousand rows/s in successive 10 s | longest operation on another table, from 5 s after a kill |
| --- | --- | --- |
| 5,000 tables, before | 126, 137, 42, 35, 40, 54 | 17.5 s |
| 5,000 tables, after | 124, 203, 160, 85, 72, 111 | 36 ms |
| The same | 66, 121, 171, 182, 99, 175 | 61 ms |
| 20 tables, after | 102, 236, 171, 76, 186, 298 | 22 ms |

On average, 5,000 tables wrote a quarter less than 20. Compactions still write one file per table, which may explain that. It was not profiled.
