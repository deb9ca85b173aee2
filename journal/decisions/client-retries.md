# How the client retries

## Problem

One client must send 400,000 rows/s, notice a silent server in about a second, and not add load to a
server that is only slow. Each row has its own deadline, location and outcome.

## Options

The alternatives were rejected by reasoning. Only the chosen design was built and measured.

| question | rejected | chosen |
| --- | --- | --- |
| Deadlines | A future and a timer per row: several allocations and a heap operation each | One intrusive list per table. All operations have the same timeout, so start order is deadline order, and one timer looks at the head |
| Silent server | A 1 s attempt timeout: it doubles the load of a slow server and makes all its writes ambiguous | Silence starts lookups elsewhere. A row is resent only when its cached owner changes |
| Wrong location | Evicting the entry: it forgets the epoch, so a stale answer can win, and a failed lookup leaves no address to try | Nothing is evicted. The operation waits for one lookup, then uses whatever the cache holds |
| Backoff | Doubling: a retry can come a whole outage late, which would double the split stall | A quarter of the operation's age, capped at 32 ms. It needs no counter |
| Order within a key | Sending both mutations in one request: a server may refuse the first and apply the second | The second waits for the first's acknowledgement. Only batches and bulk writers do this, since a client-wide queue would serialize a hot key |
| Family ids | Keeping the caller's arrays until the schema is known: a reused array would change a retry | `RowMutation` packs at once, with its own family numbering, which is rewritten only if it differs from the schema's |

## Measured

`ClientBenchmark`: batches of 50 rows of 434 bytes and one 12-row scan per 20 rows, to one loopback server
that stores nothing. Three runs of four 3 s rounds, on 32 cores with a load average of about 24.

| round | rows/s | event loop CPU per row |
| --- | --- | --- |
| 1, with JIT warm-up | 268,000 to 321,000 | 2.8 to 2.9 µs |
| 2 | 493,000 to 544,000 | 1.7 to 1.8 µs |
| 4 | 585,000 to 614,000 | 1.5 to 1.7 µs |

## Failures and known costs

- A bulk writer's flush at first counted its rows on the event loop, and so also waited for rows that were
  added just after it. A test with one offline row found it. A flush now closes the hand-over list.
- A location of the same epoch with no address does not erase a known address, because a new master may
  not have heard from a live owner yet. The cost: until a killed server's regions are reassigned, its
  waiting rows are encoded again after each lookup. That has not been measured at full rate.
- A batch that repeats one key n times takes n round trips.
