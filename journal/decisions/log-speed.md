# The cost of the log and the file service

All runs used one 8-core VM with one virtio disk (ext4 without a journal), with 3 region servers, 4 file servers
and **the client on the same cores**. Fleet runs have 100,000 vehicles and measure 20 to 25 s, while the JIT
compilers still take half a core or more. Unless two values are given, each figure is one run. Equal runs differ
by a factor of two or more at p99, so only CPU, I/O counts and large differences are evidence.

## Roofline

| resource | limit | use |
| --- | --- | --- |
| disk | 1.1 GB/s in synced 1 MiB writes | 2.4 KB a row without log compression, which allows 460,000 rows/s; 1.8 KB with it, 620,000 |
| commit latency | 0.2 to 0.3 ms for a synced overwrite | A single put takes 1.0 ms. Under load, the disk's counters suggest 3 ms a commit |
| CPU | 23 µs a row for 350,000 rows/s | File servers take about 17 µs a row at 80,000 rows/s, 7 at 150,000, and 3 when saturated |

The cost is per message and not per byte. A send takes about 20 µs, and a commit wakes a thread about seven times.
At 80,000 rows/s each wake-up waits 130 to 260 µs in the run queue (`/proc/PID/task/TID/schedstat`).
A region server's loop ran 52% of the time and waited for a core 31% of the time.
**The targets of p99 under 10 ms and 350,000 rows/s were not reached in this setup.**

## What each change gained

| change | load | before | after |
| --- | --- | --- | --- |
| Small commits overwrite zeros that were written ahead in steps of up to 512 KiB | one put in flight, p50 | 1.44 ms | 1.04 ms |
| Frequent barriers go to two replicas | 32 gets in flight, server CPU a get | 85 µs | 65 µs |
| Barriers are paced at 0.25 ms, not 1 ms | 32 gets in flight | 29,300/s, p50 1.03 ms | 40,500/s, p50 0.60 ms |
| The same | 256 gets in flight | 117,000/s | 131,000/s |
| LZ4 on commits | 150,000 rows/s, disk writes | 359 MB/s | 264 MB/s |
| Background and compiler threads at nice 5 | 80,000 rows/s, write p99 | 46 ms | 33 ms |
| Netty's pooled allocator | 200,000 rows/s, share of a file server's CPU that zeroes new buffers | 10.7% | under 0.4% |
| Together: an interval that grows with the batch, barriers that wait for an append, 32 recycled segments in place of 6, and truncation in steps of 2 MiB in place of 64 | 80,000 rows/s, disk writes a second; mean time of a discard request in bursts | 12,100; 3 to 5 ms | 7,600 to 11,300; about 1 ms |

The adaptive allocator had looked equal in a microbenchmark of 44 KB messages. With responses of 448 KiB it kept
allocating new memory. The barrier to two replicas showed no gain in the fleet workload, which also has appends to carry barriers.

## Trade-offs

**Compression** leaves the total CPU time equal (32.6 and 32.7 µs a row), but moves work onto the event loop: LZ4
takes 8 to 10% of it, and the sends fall by about 3%. At 130,000 rows/s, write p50 was 10.3 and 10.9 ms with it, and
8.0 and 31 ms without it; the host took CPU time from that last run. It is on, because on a real network three
copies of the log are most of a region server's traffic. That case was not measured. Where the event loop is the
limit and the disk and network are not, set `log.compression=false`.

**A longer interval** trades latency for CPU. At 80,000 rows/s, 2 ms in place of 1 ms cut the CPU time from 54 to
48 µs a row and halved the disk writes, but raised write p50 from 6.7 to 10.2 ms. It stays at 1 ms.

**A lower priority.** Nice 10 gave a write p99 of 26 ms. With `SCHED_IDLE`, an overloaded cluster fell to no writes
for several seconds and failed 27,485 operations, presumably because flushes starved. Nice 5 leaves two background
threads two thirds of the loop's weight.

## What failed

- Time slices of 100 µs for file servers and 500 µs for region servers' loops (`sched_setattr`): p50 4.8 against
  5.5 ms, and p99 29 against 26 ms. That does not justify a native call.
- Penalizing a replica only after 20 ms of late reads, so that reads keep one page cache warm: 2,020 disk reads a
  second against 1,682. Removed.

## Not built

- A second event loop for bulk transfers. By the profile it would take about 8% off the region server's loop, but
  the machine ran out of cores before the loop did, and each hand-off adds a wake-up.
- `O_DSYNC`. It saves a system call, but on a disk without FUA the same requests and wake-ups remain.
- Larger, delayed appends to the third replica. They would save up to a third of the commits, but leave
  acknowledged data on two disks for longer.
