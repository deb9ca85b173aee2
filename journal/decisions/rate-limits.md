# Rate limits and metrics per table

## Problem

Overload control protects a server, but one table or client could still take the whole cluster. No metric showed the latency of one table.

## Decision

The limits are in the [configuration record](live-settings.md). Each region server process has a token bucket per rate, which its shards share.
While a limit exists, each process reports its demand to the master once a second, and gets a max-min fair share. Shares are fractions, so a changed limit needs no new division.
The master's state is only in memory: a new master listens for 1.5 s before it allocates, and servers keep their shares meanwhile.
At 600 servers that is 600 small calls a second, which omit the limits that a server did not use.

A rejection is `OVERLOADED`, which the clients of 0.3.0 already retry. The limits need no feature level, because no release has the record without them.

## Options

These were compared by reasoning, apart from the last.

| rejected option | reason |
| --- | --- |
| A limit per server | Its effect changes with every split, move and added server |
| The limit divided by the number of servers or regions | A table with one hot region gets 1/600 of its limit |
| Shares that never add up to more than the limit | A light server is rejected at every fluctuation, and an idle one has no tokens. So a server gets up to twice its use, and at least 1/N. The sum of the uses still converges to the limit |
| Tokens leased from the master on demand | Reads and writes would depend on the master |
| Count calls | Clients and gateways merge operations into calls, so the count depends on timing |
| Admit or reject a call as a whole | A call of 5,000 rows at 100 a second would block its table for 50 s. The server admits a prefix |
| Retry a rejected operation until its deadline | Built first. A gRPC client then got its own `DEADLINE_EXCEEDED`, with no cause and an unknown outcome. The retries now end an eighth of the timeout earlier, between 25 ms and 1 s |

## Measurements

One run each, on a local cluster with TLS, three region servers of two shards, and four shared CPUs:

| limit | workload | result |
| --- | --- | --- |
| 3,000 requests a second for a table | `import` of 60,000 rows into six uneven regions | 2,917 rows a second, none lost |
| 500 kB a second for a client | `export` of those rows, about 7.4 MB in responses | 15.1 s |

`ShareAllocatorTest` models 600 servers. With one hot server, with two hot and 598 light ones, and with Zipf demand, the admitted total is within 1% of the limit after 4, 5 and 8 rounds.

Without limits, the metrics remain. A loop around `TrafficGate` with an empty handler took 170 to 300 ns of CPU time for a write of one row, and 1.0 to 1.15 µs for one of 50 rows,
since it counts the rows. No alternating series of the whole cluster was run.

## Untried

- A default limit for every client, and separate limits for reads and writes.
- Charging a filtered scan for the bytes that it examines.
- Labels for the busiest 64 tables in place of the first 64. A change of the set would reset counters.
- A gateway sheds rate-limited writes when it lacks memory, but rate-limited reads keep their reservations while they retry. Their effect on its other clients was not measured.
