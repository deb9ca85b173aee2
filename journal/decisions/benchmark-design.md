# Benchmark design

## Problem

The main job must be checked read by read at up to 600,000 rows/s for ten minutes: 360 million rows.
The same code must drive HBase 2.6, which runs on JDK 17.

## Decisions

**No stored rows.** Values are functions of seed, vehicle and sequence number. The ledger holds one
counter per vehicle and the unacknowledged positions. A bit per row was rejected because it grows,
and an immutable state object per vehicle because 1.2 million replacements a second would keep the
collector copying, and its pauses would count as the store's latency. Neither was built.

**Completeness by counting.** If a result is strictly ordered and holds only sent rows, it is
complete exactly when it has as many previously acknowledged rows as the ledger had in the range it
covers. One check serves gets, both scan directions and the audit.

**A module of its own.** `workload` compiles for Java 17 and knows no client. `bench/hbase/` builds it
in a second reactor. HBase's jars come from a POM with no parent, because our dependency management
would replace its ZooKeeper, Netty and protobuf.

**The probe writes real readings.** A separate probe key would have needed its own checks, and one
hot key would have moved the split point. Random vehicles of the region reach both daughters.

**The region size allows a burst in the warm-up.** These figures are calculated. The default preload
makes regions of up to 53 MB. With the limit above that, 80,000 rows/s gives 0.3 splits a second by
size, and the requested ones that fill the gap halve the regions before they reach the limit. A limit
of 14 MB gives 1.25 a second, at the price of about 140 splits when the load starts.

## Measurements

One run each, on a 32-core machine that other jobs kept at a load average of 25 to 85.

**Generator capacity.** The store was in the same process: bit sets, and rows regenerated for each
read. The load was 600,000 rows/s and 30,000 reads/s from 4 sending threads on 12 cores.

| heap | result |
| --- | --- |
| 512 MiB | Fell 1.4 s behind at the start, caught up after 13 s at up to 770,000 rows/s, then held the rate. 70 MB live at the end, with 26 million rows written |
| 2 GiB | Held the rate: p50 0.3 ms, p99 6.6 ms, 6.4 µs of CPU per row with the store included |

Value generation was 40% of the Java samples and the ledger 29%. Four sending threads left too
little headroom, so the default went from one client per three cores to one per two.

**Split prediction.** On a real cluster, 40,000 vehicles at 30,000 rows/s for 30 s got a limit of
5.4 MB. There were 39 splits by size and 1 on request, and all 40 were probed.

## Wrong guesses

- The first telemetry template compressed 3.28:1 with LZ4. Replacing 16 constant bytes by 16 bytes
  of CAN bus data gave 2.94:1 on one vehicle's history, 2.81:1 with 12 rows per vehicle and 1.79:1
  with one.
- `rows_per_second` fell back to the rows read whenever no write had succeeded, so a store that
  failed every write got a rate. The test with unknown outcomes found it.
- One HBase start failed with "namenode did not start", and its log was not kept. It did not recur in five starts. The script
  gave that message for a DataNode's exit too, and for a live process that it checked before the `exec`, because it
  identified processes by their command lines. It now uses their start times, names the process that exited, prints the end
  of its log, and tries again.

## Overload and fault scenarios

A fixed rate is an overload on one machine and idle on another, so each scenario first measures capacity and offers a multiple of it.
All ten share one runner and one set of figures; an event is either a second generator or a fault.

- One generator runs through all three phases. One for each phase would drop the backlog at the boundary, and hide a cluster that never catches up.
- The fleet's limit of 200,000 rows in flight would turn an overload into a closed loop, and protect the store. The extra load has room for two timeouts of operations instead.
- A failure counts as 120 s in each second's p99. Otherwise a store that rejects everything quickly would look recovered.
- The first regex scans filtered 10,000 rows each. On three busy cores, 64 of them took about 50 s and none finished during the measurement. They now filter 500.
