# The replay of large log entries exhausted the heap at every restart

An independent model tester found it with real processes. It killed three region servers during puts of 32 MB, and restarted one with four shards and the documented 1,904 MiB.
Each of four restarts ended with `OutOfMemoryError`, without any load.

**Cause.** [The replay's bound](../decisions/bounded-replay.md) was per shard: four replays, counted at 32 MiB each whatever their entries. A large entry is held several times:
as a dictionary, as a batch or a decoded delta, in a recovery buffer, in a memtable and in a spill. Sixteen replays did that at once, and more with more shards.

**Fix.** The shards of a process share two budgets, across their incarnations. One admits 16 replays. The other has 330 MiB for entries above 4 MiB, each of which counts five times.
The decoder announces a size before it allocates it. The replay keeps that reservation until its last spill has ended, and one that needs the whole budget excludes other large ones.

A replay that cannot get the memory does not wait, because it would keep its read-ahead and its dictionary meanwhile, and two that wait to grow could deadlock.
It discards its rows, queues for the required size, and starts again. The size at least doubles with each refusal.

**Cost.** At most two logs with the largest puts are replayed at once, and a refused replay repeats the part before its large entry.
A process with over four shards runs 16 replays, where it ran four per shard. Otherwise nothing changes for entries of up to 4 MiB.

**Tests.** `LargeEntryReplayTest.holdsAtMostTwoLargeRowsAtOnce` measured 128 MiB of memtables without the reservation, against a limit of 72 MiB.
Its first version passed without the fix, because all its regions came from splits and were on one shard. `LogFixture` checks that every replayed entry was announced.

| one server with 1,904 MiB replays the logs of three | before | after |
| --- | --- | --- |
| The tester's script: 12 rows of 32 MB, 4 shards | It exits | All rows |
| The same with appends; with 24 rows; with 24 rows and 8 shards | Not run | All rows |
| Six entries of 143 MiB, 8 shards | It exits, twice | All rows |

A server's steps end a log entry long before 143 MiB, so a build that does not yield wrote those logs. The unchanged builds replayed them.
