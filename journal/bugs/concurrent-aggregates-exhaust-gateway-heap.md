# Concurrent aggregates exhausted the gateway's heap

An independent model tester ended a gateway with 20 runs of the guide's `GROUP BY` query, and with 16 queries of 144,000 time buckets. Queries of large rows got `UNAVAILABLE` instead of waiting.

**Causes.** No pool counted the parsed pages of the 16 parts that an aggregate reads at once, or its open buckets. A finished series was copied three times before its results were charged.
Reading the code showed two more: a query that selects one cell repeatedly made a copy each time, and a timer kept every SQL parser reachable for 5 s.

**Fix.** `AggregateCursor` reports the heap of its pages and buckets to a new pool of the process, and prefetches only while half of that is free. It returns a series in slices, and results are converted when they are sent.
A query never waits while it holds groups, because two growing queries would deadlock. It releases everything, waits for twice the size, and resumes after its last result, in the same table. A page of rows that does not fit is handled alike.
A result row above 65 MiB is rejected. Compilations wait for up to 30 s in a queue, instead of failing from the ninth on.

**Cost.** Under memory pressure, a query repeats part of its work and reads fewer regions at once. Throughput was not measured.

**What remains.** A resume token has no table id, so a caller's retry continues in a new table of the same name. A gateway of 0.4.0 would misread a longer token, so that needs a feature level.

**Tests.** `QueryCallTest`.
