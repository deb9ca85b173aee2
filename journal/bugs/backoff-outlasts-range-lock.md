# A write's backoff outlasts a range delete's lock

`ClusterSimulationTest#hidesFileServerFailureWithin100Milliseconds` found it with seed 0: an increment took 105.5 ms.

**Cause.** The first guess, a wait of the log for the killed file server, was wrong. That server had died over 2 s earlier. A range delete had locked the increment's key:

| The increment waited for | Simulated time |
| --- | --- |
| The end of a running flush | 6.4 ms |
| The flush of the range's remaining rows | 80.2 ms, of which 78.4 ms wrote the files |
| The tombstone's commit | 0.8 ms |
| The client's backoff, after the range was unlocked | 17.5 ms |
| Its own execution | 0.6 ms |

The client treated the lock as an offline region, from which it backs off for up to a quarter of the operation's age, or 32 ms.

**Fix.** The rejection has a new optional field, `is_range_locked`. With it, the backoff is at most 8 ms in the operation's first 300 ms. Released clients ignore the field.
Holding the rejection until the unlock was considered and not built: the client would still back off after it.

**Cost.** By arithmetic, about 30 more attempts for an operation that is locked out for 300 ms or more.

**What remains.** A write of a locked key still waits for up to two flushes, so a slower flush exceeds 100 ms. Why this one wrote for 78 ms, and its neighbors for 15 and 29 ms, was not traced.

**Test.** The same test, unchanged. It failed before the fix and passes with it.
