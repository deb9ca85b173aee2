# The full size, after the failover and control plane redesigns

**Question.** One machine runs at most 100 region servers, and all of them share its kernel and its pauses. Only more machines can show:

1. whether 600 server processes on 25 machines meet the write, read and split stall targets, now that listings left the master's loop and appends share a host's file server;
2. whether timeouts of about 130 ms fence healthy servers among 600, on hosts with stolen CPU time;
3. how long a machine's power loss, a master failover and a cold start take with 40,000 regions;
4. whether 24 machines hold 800,000 rows/s at a p99 of 100 ms, and scale from 6.

The size is that of the targets: 25 machines of 8 vCPUs, three of 4 for coordinators and masters, five of 4 for generators, and one of 8 for the stale clients.

## The first run

Commit `2771ea1f`, with the method of [scaling.md](../../docs/scaling.md). The load began 2 s after the last server had joined.
The audits of 68 million rows found no violation, and `check` passed. The run's percentiles mean nothing, because the faults below fell within it.

**It found four defects that one machine had hidden.** For the first five minutes, a second's write p99 was 200 to 4,000 ms, where `c161bf2` had 84 to 91.

| symptom, with no fault injected | cause | fix |
| --- | --- | --- |
| A table of 40,000 regions took 80 s to open, and the balancer then made 30,000 moves | About 140 servers got all regions. The others were not healthy at the instant of the creation. The 80 s have another cause, as the second run showed | A new table uses all joined servers if over a tenth are unhealthy |
| 29 healthy servers were fenced, most after a silence of 125 to 330 ms | Lean JVMs pause that long, and among 600 one always does. An optimizing compiler at the lowest priority also delayed safepoints | The timeout follows the fleet's pauses, and a process whose host answers keeps 1 s. The compiler has nice 6 |
| 3,900 evictions | Stolen CPU time slows a machine for a few seconds at a time | While several hosts have slow periods, an eviction needs 20 slow seconds instead of 3 |
| 1,320 switches to a relay | All fell in the first 10 s of the start. They made most servers count as partitioned, which explains the first row | None yet |

The first guess for the slow minutes was one slow machine, as in earlier runs. Probes of fsync, round trips and memory showed none, and the latency fell when the moves ended.
In the 75 s after that, the median second's write p99 was 54 ms, with 0.4 stolen cores a machine and 1.8 on the worst.

| fault, at 80,000 rows/s | result |
| --- | --- |
| A machine loses power as 50,000 stale clients start | No failure. The last log was fenced after 1.0 s. The stale clients' slowest operation took 3.6 s |
| That machine returns | Three of its new servers were fenced again, and a second's p99 reached 720 ms |
| The master is killed | Its successor was active after 1.0 to 1.3 s. Six seconds later, a second's p99 was 1.2 s |
| A machine pauses | The worst second's p99 was 1.4 s |
| All 28 machines lose power | Writes resumed 35 s after the start, so those beyond their timeout failed. A master was active after 12 s, and the first regions were reassigned after 20 s. About 44 servers were fenced again during the replay and the backlog |

### Large servers

24 of the machines then ran one region server each, with default settings and a 6 GiB heap, beside a generator.

| | result | `c161bf2` |
| --- | --- | --- |
| 800,000 rows/s: write p99; read p99 | Held, at 232 to 285 ms; 103 to 158 ms | 107 to 261; 48 to 93 |
| Stolen cores meanwhile, in one sample of 5 s | 0.8 on average, and 3.3 on the worst machine | 0.2 to 0.5; 1.9 to 3.0 |
| `bulk` on 6 machines; on 24, rows/s | 1,044,000 and 1,189,000; 2,568,000, which is 54 to 62% of linear | 926,000; 2,629,000 |
| Evictions; false failovers | 930; 2 shards | 223; none |

```sh
regionstore bench fleet --table fleet --partition 1/24 --rate 33334 --vehicles 20000 --regions 192 \
  --clients 2 --no-splits --warmup 50s --duration 45s
regionstore bench workload bulk --table OWN --closed-loop 8 --warmup 15s --duration 15s
```

A row took about 48 µs of CPU time in region and file servers. On the 600 lean servers, one sample gave 550 µs in region servers and 130 in file servers.
Half of the cores were idle. Every batch reaches every machine, so the machine with the most stolen time probably sets the latency. No run without it confirms that.

## The second run

**Question.** The fixes were tested only in the simulation, which has no real pauses. Do they end the false failovers and the moves at 600 servers,
and what are the percentiles of ten undisturbed minutes? The first run could not give those, or a cold start without load.

Commit `51022ea7`, on other machines of the same sizes. **It does not answer the second question, for two reasons.** Other tenants took 1.4 cores of a machine on average, and 3.5 of the worst,
against 0.4 and 1.8 before. And a timeout of the controlling command ended one generator at the start of the measurement, so the load was 64,000 rows/s.
The faults were to meet the full load on a second table, but the wait for that generator delayed them until only 16,000 rows/s remained. No run at half the density followed.

| | result |
| --- | --- |
| Ten minutes at 64,000 rows/s: write; read; split stall p99 | 352 to 376; 98 to 176; 214 to 320 ms. The median write took 89 to 101 ms |
| Failures and violations, in four generators' audits | None |
| Healthy servers fenced, in 22 minutes | 1, against 29 in three minutes |
| Moves in those ten minutes | 1,045 evictions and 1,119 for balance |
| A machine loses power as 50,000 stale clients start | No failure. The last log was fenced after 1.3 s. The stale clients' slowest operation took 4.7 s, and the generator's 2.2 s |
| The master is killed | Its successor was active after 0.8 to 1.2 s |
| A machine pauses | The last log was fenced after 1.2 s |
| All processes are killed and started, with 45,000 regions and no load | A master was active after 15 s, and the regions had opened after 28 s. `check` passed |

**Still open.**

- The servers opened the new table's regions within seconds, yet the generator began its preload 90 s after the creation. So that time is in the client, the benchmark or the listing.
- The balancer made 17,000 moves during the preload and the warm-up. It probably follows the load of the preload, which passes over the key space.
- Evictions do not help when stolen time moves between machines, and each costs a flush.
- A generator's main thread, which lists the regions, takes 80 to 100% of a core.
- In a cold start, 12 s pass between a master's claim and its activation.

## The third run

**Question.** Neither run had ten undisturbed minutes at 80,000 rows/s, and one machine cannot run 600 servers. What are the percentiles of such a run,
and what do a power loss with stale clients, a master failover and a cold start cost at the full load? If the targets are missed while other tenants take CPU time,
does half the density meet them? Does a cold start get shorter when the region servers of a host start one after another, behind its file server?
The machines are those of the first run, which is the smallest cluster that has the targets' size.

Commit `32046251`, with 1,100 MiB of heap for each region server. It is the first run with ten undisturbed minutes at the full rate. A range covers the five generators.

| | 600 servers, 80,000 rows/s, 10 minutes | half the density: 300 servers, 40,000 rows/s, 150 s |
| --- | --- | --- |
| Write p50; p99, ms | 31 to 36; **232 to 278** | 44 to 53; **234 to 241** |
| The median second's write p99, ms | 68 to 77 | 109 to 121 |
| Read p99, ms | **53 to 113** | **65 to 81** |
| Split stall p50; maximum, ms | 27 to 38; **138 to 602** | 20 to 37; 40 to 172 |
| Idle cores, of a machine's 8 | 4.0 | 4.8 |
| Stolen cores: mean; the worst machine | 0.48; 1.4 | 0.68; 2.6 |
| Evictions; moves for balance | 2,361; 1,016 | 1,237; 421 |
| Servers fenced | None, and one during the preload | None |
| Audited rows, with no failure or violation | 71 million | 17 million |

**The targets are missed, and half the density does not help.** That run used the same machines with 12 lean servers each, and 20,000 regions.
The latency follows the machine that loses the most CPU time to other tenants. For windows of 30 s:

| stolen cores on the worst machine | windows, of 25 in both runs | the median second's write p99, ms |
| --- | --- | --- |
| Under 2.5 | 13 | 36 to 63, and once 101 |
| 2.5 to 3.5 | 7 | 73 to 136 |
| Over 3.5 | 5 | 146 to 214 |

The correlation is 0.80 in the first run and 0.98 in the second. Most slow windows also had evictions, so the runs do not separate the stolen time's own cost from theirs.
No window was free of stolen time, and so nothing shows that dedicated machines would meet the targets. A run without evictions is the next experiment.

The faults met 80,000 rows/s on a second table of 3,000 regions, beside the idle 40,000. No operation failed, no audit found a violation, and `check` passed.

| fault | result |
| --- | --- |
| A machine is cut off and loses power as 50,000 stale clients start | Its last log was fenced within 1.1 s. A generator's worst second had a p99 of 1.4 to 1.5 s. The stale clients' p99 was 2.3 s, and their slowest operation took **4.0 s** |
| The master is killed | The worst second's p99 was 110 to 146 ms. The failover's duration is unknown: the later power loss removed that part of the log |
| That machine returns | The worst second's p99 was 1.2 to **2.1 s**, for an unknown cause |
| A machine pauses | 1.2 to 1.4 s |
| All machines lose power, and start without load | 40,342 of the 40,420 regions were online after 23.5 s, and all after **26.2 s**, by listings that take 3 s each |
| The same, with a host's region servers 0.25 s apart | All after 27.3 s, so the start script stays as it is |

**The 90 s before a preload** are the benchmark's check that its partition is empty, as five thread dumps showed. A scan visits its regions one after another, which for 8,000 empty ones is a round trip and a read barrier each.
The balancer made 3,064 moves before the measurement.
