# The failovers of 0.4.0 against 0.3.0

**Question.** The [failover changes](../decisions/failover-stall.md) were each measured against their predecessor, and never in one series with the release. What is the gain?

Commit `33d066db` and 0.3.0 ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores and one disk. Each round was this command with one build and one repeat:

```sh
bench/run-scenarios --build "$(scripts/build-release 0.3.0)" --build . \
  --server-cpus 0-7 --client-cpus 8-15 --server-cpus 16-23 --client-cpus 24-31 \
  server-restart power-loss machine-pause power-loss+leaders partition machine-pause+leaders \
  -- --warmup 34s --baseline 4s --duration 7s --recovery 2s --vehicles 50000 --clients 8
```

The cells are the longest stall in ms, at 168,000 rows/s.

| fault | target, ms | 0.4.0, each run | 0.3.0 | ratio of the medians |
| --- | --- | --- | --- | --- |
| A region server is killed | 300 | 842†; 273; 469 | 1,165; 1,325; 1,523 | 0.35 |
| A machine pauses | 500 | 462†; 257; 222 | 5,717†; 2,137; 2,474 | 0.10 |
| A machine is cut off | 500 | 386; 226; 301 | none; 2,241; 2,045 | 0.14 |
| A machine loses power | 500 | 1,054†; 206; 459 | 1,795; 2,393; 2,074 | 0.22 |
| The leaders' machine pauses | 1,000 | 589; 485; 609 | none; 3,152; 3,144 | 0.19 |
| The leaders' machine loses power | 1,000 | 1,720†; 604; 600 | 6,343†; 2,962; 3,036 | 0.20 |

- † The host withheld 78 to 114 CPU seconds, and the benchmark marked the run as not meeting its precondition. The other runs lost at most 3.3. The medians include all runs.
- "None": the round's limit of 300 s ended those two runs of 0.3.0, while the host was that busy.
- No completed run had a failed operation or a violation.

**Machine faults meet their targets in every run on an ordinary host. A kill does not:** its 469 ms came with only 2.6 stolen CPU seconds.
In the 2 s after the killed server's return, the worst second's p99 was 174†, 18 and 331 ms, against 39, 34 and 30 ms in 0.3.0. So the return can be slower than in 0.3.0, for a cause that was not examined.

`partition+leaders`, the restarts, the slow server, the overloads and `cpu-contention` were not part of this series.
