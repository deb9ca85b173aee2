# The comparisons of versions 0.1 to 0.3 with HBase

[comparison-0.4](comparison-0.4.md) has later runs. The commands are those of their time.

regionstore's [280,000 rows/s](../../docs/performance.md) on an ordinary host, with splits, is **4.4 times** the closed-loop peak of `hbase-hsync` without splits: 63,230 rows/s at 105 µs a row.
regionstore waits for an fsync on two of three replicas, and `hbase-hsync` on all three. That is one run of HBase with the full fleet on 8 cores of a quieter host, where regionstore had just held 400,000 rows/s. Its two-minute warm-up overlapped the last audit.

```sh
make compare COMPARE_ARGS='--scenarios peak --repeats 1 --systems hbase-hsync --duration 30s'
```

## Alternating runs

The figures of the main job below are of version 0.1. Its peak is 5.9 to 8.3 times that of HBase with fsync, and its splits stall a range at least 39 times less.
It misses several of its own targets, which the tables mark.

Both systems had 3 region servers, 3 replicas and `--memory-mib 6144`. All server processes shared 8 cores of a virtual machine
with 32 AMD EPYC cores, 125 GiB and one ext4 disk. regionstore was at commit `d11a510`, and HBase was 2.6.4. They ran by turns,
three times each. Cells are the median and the range. No run in the tables had a failed operation or a wrong result.

**The host was busy with other tenants, which slowed HBase more than regionstore.** The column "quiet host" therefore has the medians of the same commands
on a quiet one, at commit `96361ea`. A target counts as met only if both meet it.

regionstore acknowledges a write after fsync on 2 of 3 replicas, `hbase-hsync` after fsync on all 3, and HBase's
default, `hbase-hflush`, after none.

## The main job

The generator had 12 other cores. The fleet had 100,000 vehicles, and ran for 20 s with splits
or 15 s without. The other workloads ran for 10 s. These runs are too short to show a sustained rate, which
[performance.md](../../docs/performance.md) has.

| measure | regionstore | `hbase-hsync` | `hbase-hflush` | ratios | quiet host: regionstore (ratios) | target |
| --- | --- | --- | --- | --- | --- | --- |
| Closed-loop peak, rows/s | **313,600** (279,117 to 333,303) | **37,677** (36,953 to 54,170) | **47,157** (43,283 to 72,277) | 8.3; 6.7 | 421,247 (5.9; 4.3) | |
| Server CPU at the peak, µs a row | **18** (16 to 20) | **183** (123 to 188) | **165** (107 to 180) | 10; 9.2 | 12.4 (7.4; 6.4) | 12 µs: **missed** |
| Batches of 2,000, rows/s | **472,200** (469,200 to 573,800) | **195,200** (190,800 to 242,600) | **210,800** (210,800 to 237,800) | 2.4; 2.2 | 713,800 (2.4; 1.8) | 4 times: **missed** |
| Single-row puts a second | **143,106** (143,085 to 143,747) | **28,558** (26,826 to 37,836) | **34,162** (31,303 to 40,842) | 5.0; 4.2 | 153,056 (3.9; 3.2) | 3 times: met |
| One put in flight, p50, ms | **1.3** (1.3 to 1.5) | **4.4** (3.1 to 5.0) | **2.3** (1.6 to 2.3) | 3.5; 1.8 | 0.82 (2.3; 1.0) | 4 times: **missed** |
| Gets a second | **241,409** (236,946 to 267,116) | **86,128** (80,675 to 112,980) | | 2.8 | 274,488 (2.8) | 3 times: **missed** |
| 12-row scans a second | **141,745** (139,801 to 156,662) | **68,468** (62,823 to 77,383) | | 2.1 | 190,029 (2.6) | 3 times: **missed** |

With splits, regionstore ran at 80,000 rows/s and HBase at 2,000, because HBase holds no rate within a p99 of 50 ms. With about 30 and 20 probed splits in a
run, the stall's p99 is its maximum.

| ms | regionstore | `hbase-hsync` | quiet host: regionstore; HBase | target |
| --- | --- | --- | --- | --- |
| Write p99 | **12** (8.2 to 13) | **1,132** (657 to 2,437) | 9.1; 452 | 10 ms: **missed** in some runs |
| Write p99.9 | **18** (13 to 20) | **1,581** (678 to 2,519) | 15; 655 | 50 ms: met |
| Read p99 | **8.1** (5.8 to 8.8) | **17** (8.0 to 244) | 5.0; 6.2 | 10 ms: met |
| Read p99.9 | **14** (9.9 to 14) | **908** (444 to 1,688) | 7.3; 439 | 50 ms: met |
| Split stall p50 | **6.1** (5.8 to 8.8) | **680** (448 to 906) | 5.7; 444 | |
| Split stall p99 | **18** (13 to 18) | **1,751** (677 to 3,343) | 12; 466 | 50 times shorter than HBase's best: **missed**, at 39 |

```sh
common='--repeats 1 --scenario-file scenarios-short.txt --warmup 5s --duration 10s'
writes=peak,put-latency,puts,bulk
make compare COMPARE_ARGS="$common --systems hbase-hsync --jit-warmup 45s --scenarios $writes,gets,scans,fleet-2k,large-values"
make compare COMPARE_ARGS="$common --systems hbase-hflush --jit-warmup 45s --scenarios $writes"
make compare COMPARE_ARGS="$common --systems regionstore --jit-warmup 30s --scenarios $writes,gets,scans,fleet-80k,large-values"
```

These clusters started in 4.1 to 6.2 s, against a target of 5 s. HBase took 19 to 33 s.

## Other workloads

These figures are of version 0.2. **All but `time-ordered` had only 4 server cores**, on 8-core virtual machines with busy hosts, and two clients on the other 4.
HBase used nearly all of its cores, and regionstore has three event loops on 4 cores as on 8. So the read ratios will be lower on 8 cores, where **these targets are not shown to be met**.
Cells are the median and the range of three runs. No run had a failed operation or a wrong result.

| workload, a second | regionstore | `hbase-hsync` | ratio in each pair | target |
| --- | --- | --- | --- | --- |
| `gets` | **196,220** (186,102 to 272,338) | **58,011** (44,136 to 72,342) | 3.4; 3.8; 4.2 | 3: met on 4 cores |
| `scans` | **107,778** (91,347 to 129,729) | **26,818** (26,256 to 40,236) | 4.0; 3.2; 3.5 | 3: met on 4 cores |
| `reverse-scans` | **110,568** (108,351 to 138,632) | **24,897** (24,248 to 28,927) | 4.5; 4.8; 4.4 | 2: met on 4 cores |
| `deleted-rows`, scans | **85,856** (70,728 to 92,900) | **1,987** (1,763 to 2,451) | 47; 35; 40 | 2: met on 4 cores |
| `large-values`, operations | **553** (503 to 705) | **369** (300 to 464) | 1.2; 1.9; 1.7 | 2: **missed** |
| `full-scan`, million rows | **2.89** (2.67 to 3.46) | **1.92** (1.67 to 2.03) | 1.4; 1.8; 1.6 | 2: **missed** |
| `bulk`, rows | **365,250** (331,500 to 416,000) | **105,000** (97,750 to 106,750) | 3.4; 3.96; 3.4 | 4: **missed** |
| `time-ordered`, rows, 8 cores | **367,425** (340,000 to 393,108) | **203,567** (182,033 to 211,567) | 1.9; 1.7; 1.9 | 2: **missed** |

- In `full-scan` the generator used 3.4 of its 4 cores. The servers took 0.6 to 0.8 µs a row, and HBase's 1.8 to 2.1.
- In `deleted-rows`, regionstore compacts the tombstones away during the warm-up. Until then it serves about 9,000 scans a second.

| workloads | commit | method |
| --- | --- | --- |
| `time-ordered` | `1fa68d6` | Alternately on a quiet machine, with 12 further cores for the generator; 6 s after 5 s of warm-up |
| `deleted-rows` | `1fa68d6` | Alternately on one virtual machine; 10 s after 20 s. A fault of the generator put regionstore's rows into one region, while HBase had 48 |
| The others | `fbd29b7`, with the fix `7b2176d` | One pair on each of three virtual machines; 8 s after 20 s. The JIT warm-up took 20 s for regionstore and 45 s for HBase |

The equivalent command is:

```sh
make compare COMPARE_ARGS="--scenario-file scenarios-short.txt --warmup 20s --duration 8s --server-cpus 0-3 --client-cpus 4-7 \
  --jit-warmup 45s --systems regionstore,hbase-hsync --scenarios scans,gets,large-values,full-scan,reverse-scans,bulk"
```

### Workloads measured only with version 0.1

The target is that none is slower than HBase. These ran at `d11a510`, on 8 server cores, for 8 s each, with the generator on 8 cores. **Other work kept the machine's
other 16 cores busy in the first half of the runs, and the host was busy in the second**, so the ranges are wide. The preloads fit in the caches.

| workload | a second | regionstore | `hbase-hsync` | ratio |
| --- | --- | --- | --- | --- |
| `ycsb-a` | operations | **92,606** (69,343 to 95,312) | **7,145** (4,715 to 7,206) | 13 |
| `ycsb-b` | operations | **117,533** (74,050 to 118,982) | **20,607** (12,489 to 21,410) | 5.7 |
| `ycsb-c` | operations | **231,366** (129,430 to 255,321) | **118,351** (41,843 to 121,599) | 2.0 |
| `ycsb-d` | operations | **127,764** (100,860 to 138,835) | **61,316** (17,639 to 62,554) | 2.1 |
| `ycsb-e` | operations | **34,350** (27,986 to 37,237) | **16,433** (7,184 to 16,913) | 2.1 |
| `ycsb-f` | operations | **68,112** (60,033 to 79,226) | **7,158** (4,279 to 7,837) | 9.5 |
| `long-keys` | operations | **126,391** (102,575 to 130,382) | **31,434** (15,652 to 40,874) | 4.0 |
| `tiny-rows` | rows | **999,000** (843,750 to 1,214,750) | **283,500** (114,750 to 332,500) | 3.5 |
| `many-columns` | operations | **18,306** (14,051 to 22,317) | **2,747** (1,783 to 3,301) | 6.7 |
| `hot-counters` | operations | **89,537** (45,767 to 130,764) | **3,271** (1,416 to 3,654) | 27 |
| `conditional-writes` | operations | **53,827** (32,328 to 125,264) | **20,835** (12,800 to 26,724) | 2.6 |

`hbase-hflush` did not run these workloads. Read-only workloads keep one core busy per region server, so regionstore used about 3 of the 8 cores and HBase 6 to 8.

```sh
make compare COMPARE_ARGS="--scenario-file scenarios-short.txt --warmup 4s --duration 8s --client-cpus 8-15 \
  --jit-warmup 45s --systems hbase-hsync,regionstore --scenarios NAME,NAME,..."
```

## Cold reads

With version 0.1, each system ran `cold-reads` once, on 21 million rows, which is ten times its block caches. The files fitted the operating system's cache, and other work ran on 16 other cores.
regionstore served **68,675** gets a second at a p99 of 12 ms. `hbase-hflush` served **9,864 to 15,261** in each measured second, at p99s of 90 to 205 ms.
HBase's figures are from its progress lines, because the timeout ended its audit. Its heap was only 1 GiB, and it may still have been compacting the preload.

Version 0.2 is [no slower](../decisions/read-path.md#cold-reads-against-version-01).

```sh
make compare COMPARE_ARGS="--scenarios cold-reads --repeats 1 --systems hbase-hflush,regionstore --memory-mib 1024 \
  --client-cpus 8-15 --jit-warmup 5s --warmup 30s --duration 15s --scenario-timeout 8m"
```
