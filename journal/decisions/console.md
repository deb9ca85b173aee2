# A console that shows failures

The problem: with a region server, a file server, a coordinator and the standby master dead, the summary was all green, because it
listed only the live region servers. With three of four file servers dead it said "all served". It had no history, counted a scan page as one
row, and kept no trace of a hot key or a long scan. The fix was to cost the fleet workload at most 2%, and must hold 600 servers and 40,000 regions.

## Decisions

The alternatives were estimated, not built.

| question | chosen | alternative |
| --- | --- | --- |
| How statistics reach the master | As differences, in the existing report of each second. An idle server does no more than before, but a lost response loses its second | Polling by the console: 600 calls per update, and a dead server takes its history with it |
| Heat map | A priority sample of keys: 2 KiB per report, 64 KiB per interval. It is sorted into today's regions on request, so splits need no bookkeeping. A quiet range is noisy when zoomed | A counter per region and interval: exact, but 58 MB at 40,000 regions, and a pass over all of them every 10 s |
| Processes | The handlers of `node list` and `check`, so the three cannot disagree | The master's own sessions, which caused the problem |
| History after a failover | Standbys copy it every 3 s | The metadata table, which cannot be read during the outages that matter |
| Long scans | The server joins pages by connection and resume key. It works with released clients, but gives one entry per server | A scan id in the protocol |
| Rows of a scan | A second counter | Changing `operation_count`, which would also change balancing and splits by load |

## Cost

The fleet workload at 200,000 rows and 10,000 reads a second, on a shared machine. Profiles are 17 s of JFR on three region servers, which
used 65% of the cluster's CPU time. A profile omits the collector and the compiler, and may miss inlined clock reads.

| what | every scan tracked | only large pages tracked |
| --- | --- | --- |
| Share of the region servers' CPU time samples | 136 of 7,690: 1.8% | 141 of 7,317: 1.9% |
| The same, scaled to all servers | 1.2% | 1.2% |
| Share of the samples in Java code alone | 3.9% | 3.2% |

On a busy machine, whole runs disagreed with the profile, and exceeded the budget of 2%. These are the servers' microseconds of CPU time per row from
`bench local`, with 20 s of warm-up and 20 s measured, in the order without, with, without, with, with, without:

| build | runs | mean |
| --- | --- | --- |
| Without the statistics | 19.45, 18.99, 18.95 | 19.13 |
| With them (the last run tracks only large pages) | 20.24, 19.82, 19.92 | 19.99, or 4.5% more |

One more run with them, beside a script that polled its output, gave 21.20. The cause of the difference from the profile is not known.
Untested candidates: compilation of the new code within so short a run, changed inlining on the write path, and the four clock reads and
the extra future per request.

On an idle machine with 35 s of warm-up, `ab9fd3b` and `9c8163a` then ran by turns at 200,000 rows/s. They took 23.59, 24.36 and 23.22 µs a row without the statistics,
and 23.72, 23.68 and 23.80 with them. The medians differ by **0.6%**, which is within the noise and agrees with the profile.

With generated reports, and the C1 compiler that masters use:

| what | result |
| --- | --- |
| The heap of a full hour | 24.7 MB |
| The event loop's time for 600 reports a second, without decoding | 1.7 ms a second |
| The JSON for 40,000 regions, 600 servers and a full hour | 379 kB, in 152 to 243 ms on an HTTP thread; 623 ms for the first |

## Failures on real processes

One page stayed open under load. One run each; the last used TLS and no load.

| fault | what the page showed |
| --- | --- |
| A region server, a file server, a coordinator and the standby killed | Unavailable after 1 s (27 unserved regions). Degraded, with all four names, after 3 s |
| Three of four file servers killed | Unavailable after 2 s. Later, writes of 20.9 s in the slow log, all of it waiting for the log |
| Two of three coordinators killed | Degraded after 3 s, and Unavailable after 6 s. They have no down time, because storing it needs a quorum |
| The active master killed | The next master's console after 3 s, and the dead master's name after 5 s |
| The active master paused | "Out of date" within 8 s, and the next master's console within 20 s |

## Wrong guesses

- When two masters had a version of one interval, the longer version replaced the other. Those 20.9 s writes then vanished at the next
  failover: an outage ends in exactly such an interval. The versions are now merged.
- Standbys first copied only closed intervals, which left a gap in the charts before each failover. They now copy the open one too.
- Joining pages was the largest part of the first profile, so tracking only large pages should have halved the cost. It gained nothing
  measurable. It stays because 1,100 scans with a limit, between two pages of a long scan, evicted that scan.
- Keys were first shortened by their length in bytes. A binary key of 16 bytes has up to 64 characters, and pushed columns off the page.
