# Measuring failover and overload

The scenarios could not judge a redesign of failover, so they were repaired first. No server changed.
[benchmarks.md](../../docs/reference/benchmarks.md#overload-and-fault-scenarios) describes the result.

## What was wrong

| defect | evidence | repair |
| --- | --- | --- |
| Capacity was measured during compilation | `overload` once reported a goodput of 132%. With five servers, a closed loop ran at 155,000 rows/s after 5 s, 390,000 after 20 s, and 440,000 to 580,000 from 30 s on | 60 s of warm-up, with splits. Faults take a given rate |
| The ledger ran on the client's I/O thread | At twice a warm capacity, `recordFailure` took 23% of that thread while server cores idled | That thread only queues outcomes. At three times capacity, up to 1.4 million rows/s, the generator now takes 10 to 11 of 24 cores, and no thread is over 55% busy. The gain of this change alone was not measured |
| Operations in flight at a fault counted in the baseline | Found by reading. They are the oldest of the backlog | They count in the event |
| A fault came at a random point of the flush cycle | A server's log ranges from 14 MB or less to about 130 MB | The fault waits for 90% of the peak |
| Three region servers | At 70% load, two survivors have 105% | Five, at 60% |
| A machine was the first process of each role | Whether it led was chance | `--leaders` |
| A lost machine closed its sockets | Peers noticed that at once | `power-loss` and `partition` drop packets |

## Choices

- **The ledger.** An executor for its updates would let a read start between an acknowledgement and its record, and a stale result would pass.
  A snapshot therefore applies the queue itself, and repeats for its own vehicle what another thread is still applying.
- **Another build.** Its jar under this launcher would get this build's JVM options, which a warm start will change. This client against its servers would credit it with later retry logic.
  So its `cluster start` runs, and a class loader links the driver against its client. The driver must keep to the client API of 0.3.0.
- **A partition.** All processes share one address. Ports identify only existing sockets, and polling for new ones would leak requests, so a cgroup labels the new ones.
  The fault test's transport hooks would need code inside the other build's servers. During a check, every new connection of the victim stayed in `SYN-SENT`.
- **The warm-up drops late operations.** With a plain open loop, 15 cold JVMs on 4 busy cores fell 15 s behind at 4,800 rows/s, and carried that into the baseline.
- **Wrong guess: half of the peak is a light load.** It is 220,000 rows/s, with a p99 of 76 ms before any event, so a recovery to 50 ms was not observable. It is now 36%.
- **Wrong guess: the largest log recurs.** One run waited 60 s for 90% of 138 MB in a second within the latency limit, and then started at 14 MB. The peak is now that of the last two flushes. The runs below precede this change.
- **Wrong guess: every "is dead" in a master's log is a failover.** After `partition+leaders`, the old master declares all five servers dead before it learns of its successor, without effect.
  Only the master of the latest term counts now.

## The baseline of 7cceb033

The driver was `bc07d7ca`, or `cec23528` in the runs marked *alone*. [tail-latency.md](fault-scenarios-before-0.4.md#method) has the machine.
To save time, the other fault runs went two at a time, on separate CPUs and one disk, with `--clients 8`, and machine faults with `--recovery 10s`.
**The runs alone were the best of their scenario with a full log,** so judge a change only in a new alternating series.
Every read was checked and every row audited, without a violation.

Stolen time is that of all 32 CPUs, over the event and the recovery. The servers used 5.0 to 5.8 cores in the baseline, and the generator 2.7 to 3.5, which is 16 to 21 µs a row.

| 168,000 rows/s | longest stall, ms | longest write gap, ms | worst second's p99 at the return, ms | log, MB | baseline p99, ms | client cores in the event | stolen s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `server-restart` | 973 (alone); 1,246; 1,247 | 785; 967; 687 | 105; 173; 193 | 122; 129; 110 | 22; 20; 17 | 3.1; 3.1; 2.9 | 0; 5; 3 |
| `machine-pause` | 5,512; 2,769; 2,318 | 2,935; 2,037; 1,776 | 468; 246; 145 | 118; 105; 107 | 47; 17; 16 | 5.0; 3.3; 3.2 | 110; 6; 1 |
| `power-loss` | 3,364; 3,526; 2,668 | 1,996; 1,826; 1,760 | 340; 251; 139 | 121; 134; 113 | 55; 15; 15 | 3.9; 3.6; 3.4 | 151; 6; 0 |
| `partition` | 2,186 (alone); 1,765; 2,438 | 1,732; 1,574; 1,455 | 103; 133; 242 | 123; **14**; 115 | 9; 47; 40 | 3.1; 3.2; 3.6 | 0; 0; 7 |
| `machine-pause+leaders` | 5,587; 4,330; 3,042 | 2,694; 2,844; 2,456 | 447; 275; 250 | 122; 119; 120 | 40; 22; 15 | 4.2; 3.8; 3.6 | 113; 12; 1 |
| `power-loss+leaders` | 2,804 (alone); 3,638; 4,069 | 2,262; 2,804; 2,699 | 141; 268; 164 | 127; 128; 127 | 10; 24; 22 | 3.5; 3.7; 3.7 | 0; 7; 1 |
| `partition+leaders` | 9,895; 4,986; 5,143 | 4,128; 3,137; 2,887 | 2,097; 591; 671 | 125; 130; 122 | 40; 101; 22 | 5.4; 4.3; 4.2 | 109; 113; 17 |
| `slow-server` | 1,709; 1,430; 878 | 589; 329; 525 | 83; 94; 36 | 134; 111; 133 | 24; 19; 12 | 2.8; 2.9; 2.6 | 2; 2; 0 |
| `rolling-restart` | 13,213; 15,848; 22,471 | 157; 340; 359 | 192; 7,248; 638 | 127; 127; 131 | 16; 31; 13 | 3.0; 3.1; 3.2 | 2; 12; 3 |
| `cluster-restart` | 39,107; 40,163; 34,964 | 17,494; 15,879; 15,684 | Never recovered | 100; 132; 106 | 23; 21; 17 | 3.3; 3.3; 3.2 | 4; 2; 1 |
| `cpu-contention`, 8 minutes | 555 | 271 | 23 | 111 | 16 | 2.7 | 16 |

- **Rolling restart** took 100, 110 and 123 s, without a failed operation. 52, 106 and 77 seconds had a p99 above 100 ms. In the first run, the coordinators, file servers and masters alone
  reached about 200 ms, and the seconds of backlog began with the region servers. Each start goes through `cluster start`, which also waits until all regions are online, so this is slightly gentler than the manual steps.
- **Cluster restart** failed 108,063, 73,580 and 26,716 operations, mostly because they were unsent at the end. In the last 40 s the servers used 7.9 cores, and wrote only 8 to 23% more than was offered.
- **The slow server** caused one failover in each run, and the p99 first returned within 50 ms after 6, 6 and 5 s. Later single seconds of 54 to 66 ms make the target's figure 18, 17 and 5 s.
  Some baselines have such seconds too. The strict figure was kept; read it beside `event_seconds_above_p99_100_ms`.
- **CPU contention** took its 2.0 cores and caused no failover. 63 of 480 seconds had a p99 above 100 ms. 30 minutes would not fit on the disk.

| overload, all alone | capacity, rows/s | goodput | seconds to recover | baseline p99, ms | server cores | client cores | generator saturation | stolen s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.5 times, 3% unsent | 340,440 | 88% | 15 | 69 | 6.8 | 9.9 | 0.41 | 136 |
| 1.5 times | 455,710 | 92% | 5 | 70 | 7.8 | 8.1 | 0.40 | 1 |
| 1.5 times | 527,180 | 82% | 2 | 60 | 7.8 | 8.4 | 0.43 | 1 |
| 3 times, from 50% (`cec23528`) | 442,177 | 91% | 10 | 76 | 7.8 | 10.9 | 0.51 | 3 |
| 3 times | 352,170 | 93% | 2 | 82 | 7.5 | 10.1 | 0.48 | 16 |
| 3 times | 470,163 | 81% | 1 | 30 | 7.7 | 11.4 | 0.55 | 1 |

The two lowest goodputs belong to the two highest capacities, so the 15 s of that measurement may be too short.

**The sustained rate with five servers was not found.** One run of `bench fleet` at 280,000 rows/s, 60 s after 60 s, kept up with a write p99 of 333 ms, at 26 µs a row and with 49 s stolen.
The load is therefore its floor of 168,000 rows/s. Eight cores are too few to pin five event loops.

## Untried

- The file server that fails is always the first, which may hold no replica of the victim's log. Choosing a holder might narrow the spread.
- `cpu-contention` on a table with a short age limit would need less disk space.
- Faults with TLS, and the repaired scenarios on separate machines.

## The earlier figures

These are of `c161bf2`, with three region servers and the defects above, and with the targets of that time. † marks servers on 5 cores and a generator on 3.
The five machines had 4 cores each, a p99 of 43 to 236 ms before any event, and lost the active master and the leading coordinator.

| scenario | target | one machine, three runs | five machines |
| --- | --- | --- | --- |
| `overload`, 1.5 times | Goodput of 90% | 78; 69; 77% | 80; 87% |
| `overload`, 3 times | The same | 9; 61; 68% | 87; 87% |
| After 1.5 times | p99 within 50 ms in 5 s | 6; 1; 1 s | p99 of 142; 184 ms |
| After 3 times | The same | Over 8; 1; 1 s | p99 of 192; 110 ms |
| `server-restart` at 70%: the kill | Stall under 1 s | 3.8; 11.5; 6.3 s | 1.6 s |
| The return | No second above 100 ms | 1,011 ms; twice no recovery in 30 s | 367 ms |
| The return at 90% | Recovered in 15 s | No recovery in 45; 25; 25 s | No backlog; worst second 434 ms |
| `slow-server` | p99 within 50 ms in 15 s | 14; 16; 15 s † | Moved in 5.8 s; p99 of 34 to 113 ms |
| `half-cpu` | The same | 20; 14; over 22 s | Moves from 2.7 s; p99 of 45 to 172 ms |
| `backfill` | p99 of 25 ms (half of the heavy work's rate) | Not completed; 20 (69%); 21 (44%) | 129 (144%) |
| `large-puts` | The same | 30 (61%); 25 (76%); 24 (77%) | 359 (78%) |
| `regex-scans` | The same | 19 (59%); 159 (38%); 18 (65%) | 63 (61%); 69 (56%) |
| `first-reads` | Worst second within 100 ms | 68; 36; 34 ms | 97 ms |
| `machine-loss` | Stall of 2 s | 1.4; 1.6; 1.8 s, and up to 2.6 s at the return † | Power loss 4.4 s; partition 5.6 s |
| `machine-pause` | The same | 4.8; 3.1; 4.0 s, and up to 6.3 s at the return † | 3.6 s |
| `cluster-restart` | Serving in 10 s, and catching up | 14; 12; 14 s; no catch-up in 40 s † | Replayed in 9.4 s; no catch-up in 66 s |
