# Metrics and the console

The problem: metrics on every process, with no cost on the event loop, no slower start, no new
dependency in the client, and no threads or clocks in the simulation.

## Options

| option | verdict |
| --- | --- |
| A Micrometer registry in `Environment`, with a `Timer` per method | Not built. It would put Micrometer in the client, and load it in every process before the first request |
| A registry that is created by the first scrape, with timers from then on | Not built. The first scrape would show no history |
| Plain fields, copied into a new registry by each scrape | Chosen. `MetricSink` is three methods, and a dropped table's series vanish with no bookkeeping |

Micrometer has no histogram over existing counts, so histograms go to its Prometheus registry directly.

## Measurements

All on a shared machine with a load average near 100.

| what | result |
| --- | --- |
| CPU per request in `MeteredTransport`, 5 million calls of a handler that completes at once | 67 ns; 175 to 231 ns with only the C1 compiler, as masters run |
| The first scrape of a process, which loads Micrometer | 0.34 to 0.57 s, on an HTTP thread |
| The console's JSON for a synthetic snapshot of 40,000 regions on 600 servers | 218 kB, in 48 to 208 ms on an HTTP thread; 1 s for the first request |

The effect on start time was not measured: the machine's load varied more than the JDK's HTTP server
could add. Nor was the event loop's share of a snapshot, which copies one reference per region.

## The console

- A split takes tens of milliseconds and reports come once a second, so a list of running splits would
  nearly always be empty. Servers therefore repeat finished splits for 5 s, and the master keeps 2,000.
  Lineage comes from that history, so no stored format changed, and a failover forgets it.
- The master aggregates the map into at most 200 bars. Zooming is by key and not by index, because
  indexes shift with every split.
- The first map colored bars linearly by load. Under the fleet workload nearly all of it was the same
  red, so the color now follows the square of the load.
- File health comes from a survey on demand. The repairer's own survey would be free, but its next one
  starts only when its repairs end, which is when the number matters least.

## A wrong guess

The first decommissioning procedure said to wait for 0 replicas. Following it, the count fell from 191
to 1 in 14 s and stayed there. The last was a file of one page that the survey did not count as
under-replicated, which fits an open log segment: repair moves only sealed files.

That explanation was wrong too. A log leaves its open segment within a second of the server's restart. What
stayed were segments that an idle log had sealed at length 0, behind an older one that was not yet truncated,
and the survey skipped empty files. They now move like any other.
