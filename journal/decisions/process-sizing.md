# Collectors, heaps and start time

All runs were on a shared 32-vCPU virtual machine with Temurin 25, while other work kept the load
average between 30 and 90. The end-to-end latencies are therefore far above those of an idle machine,
and only the comparisons within a pair mean anything.

## Region servers: G1 or ZGC

Memtables and the block cache live on the heap, so nearly everything that a region server allocates in
large pieces survives its first collection. The first guess was G1 with a 10 ms goal and transparent
huge pages, because ZGC cannot use huge pages on this kernel and was expected to cost more CPU.

`bench fleet --rate 80000 --vehicles 60000 --duration 25s`, 3 region servers with 1,216 MiB of heap,
three alternating pairs. Pauses come from the GC logs, after the first 15 s.

| collector | write p99, ms | read p99, ms | pause p50, ms | longest pause, ms | server CPU, µs a row | resident, all 12 processes, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| G1, 10 ms goal | 269, 176, 330 | 159, 114, 207 | 7.8, 9.5, 7.5 | 62, 79, 58 | 72, 65, 75 | 5,082 to 5,116 |
| ZGC | 191, 161, 145 | 125, 93, 72 | 0.04, 0.04, 0.03 | 0.9, 0.1, 0.1 | 70, 73, 68 | 5,388 to 5,530 |

G1 missed its goal by a factor of 6 to 8, and ZGC's expected CPU cost did not show above the noise.
ZGC is the default, for about 350 MiB more memory. One run with ZGC for every role took 7,977 MiB,
because it fills whatever heap it is given: the four file servers alone grew from 755 to 3,184 MiB.

## File servers: page faults inside pauses

File servers keep little, so the serial collector with a 48 MiB young generation pauses for about
1.3 ms. But in each of the six runs above the longest pause took 12 to 134 ms. The GC log of the last
one showed its long pauses when the old generation grew into pages that had never been touched. With
`-XX:+AlwaysPreTouch` on a 128 MiB initial heap, the longest of 207 pauses was 2.5 ms (one run). A heap
that grows beyond 128 MiB will pay for those faults once more.

Masters and coordinators are off the data path. They get the serial collector and only the C1
compiler, to save memory and start-up CPU. That choice was not compared with others.

## Start time

All 12 processes launch at once and wait for each other by retrying. `cluster start` took 3.0 to 3.6 s
at a load average of 30 to 60, and 4.9 and 5.6 s at about 80. Confined to 2 CPUs that other work also
used, it took 17 and 19 s.

`regionstore --version` first took 0.8 s. The class loading log showed more than half of that in
picocli's reflection over every subcommand, so the parser now gets only the subcommand that is named.

A class data archive from a training run was tried and dropped (`StartupTraining` in the commit "Add
the launcher, the local cluster and the regionstore command"). Medians of five, at a load average of 80:

| archive | `put` | `get --format json` | added to each build |
| --- | --- | --- | --- |
| none | 0.86 s | 1.27 s | |
| ahead-of-time cache | 0.65 s | 1.09 s | 5.6 s |
| static CDS archive | 0.65 s | 0.91 s | 4.4 s |

The gain was smaller than expected: the ahead-of-time cache skips picocli, whose class files are too
old for it, and a JVM with ZGC refuses a cache that was recorded with compressed pointers. A quarter of
a second did not justify a second artifact that has to match the jar.

## Stopping

`cluster stop` sends SIGKILL to every process. SIGTERM would make each region server move its regions
to servers that are also stopping. Acknowledged writes are durable either way, and every restart now
exercises crash recovery. The cost is a log replay at the next start.

## Later

On an isolated machine under overload, ZGC stalled allocations until servers were declared dead. Region
servers now use Shenandoah: see [read-path.md](read-path.md).

## File servers moved to Shenandoah too

With the serial collector, appends that were queued during a burst were promoted, and the old generation grew
toward its limit inside the pauses, page fault by page fault. In one run of `bench fleet --rate 80000` on a shared
machine, each file server had 50 to 81 pauses of over 3 ms, the longest 137 to 226 ms, and reached 650 to 780 MiB.
With generational Shenandoah and a soft limit of 176 MiB, the longest pause was 5 ms and each reached 370 MiB. The
write p99 of those two runs was 74 and 66 ms, which is within that machine's noise. The load generator uses the same
collector, because its own pauses of up to 17 ms counted as latency.
