# Changes expire at once if half of the hosts start late

An independent model tester started three of six hosts after 16 hours without power, wrote 100 rows, and then started the others. With a retention of 12 hours, no consumer got any of these changes. Every clock was correct.

Without a majority, cluster time continues from the stored time. Change files and range deletes stored that lower bound as their write time.

They now store the latest time plus its lag, which may be unbounded. The maintenance that already lowered write times from clocks that were ahead lowers these once the lag ends. No format changes, and the changes stay longer by the wait.

Their positions are still behind, so a consumer that starts at a wall-clock time just before the writes misses them. Positions share the sequence of the table's timestamps, which never falls: dating them by a minority's clocks would let that minority move the table for good. Refusing the writes would stop ingest after a power loss.

Refusing such a start time needs to know which positions were assigned during a lag, and nothing stores that. These were rejected by reading, and not built:

- A file's write time is that of its flush, so it would refuse valid start times in plain use.
- The lifetime extensions record only jumps of wrong clocks. The master would have to store each lag too, and pass it to the clients.
- Raising the stream's start at the end of a lag would refuse every earlier start time after each such downtime.

Tests: `LaggingTimeTest.keepsChangesForTheirRetention`. `changePositionIsBehindWithoutMajority` is expected to fail.
