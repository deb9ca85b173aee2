# One client's rate-limited aggregates block those of all other clients

An independent model tester found it while checking the memory limit for aggregates, which caused it. One connection ran 16 large queries under a byte limit, and a `GROUP BY` of 5,000 rows on another table timed out.

## Cause

One query could reserve the whole pool of groups, and keep it while it waited for the rate limit.

## Fix

A spare pool of 1/32 of the heap serves the attempts that the regular pool has no space for, and an attempt can grow in it. A connection gets three quarters of what the others leave, which is up to 18 MiB with the smallest heap, or a quarter if it uses the regular pool too. An aggregate that needs more, as one with very many time buckets, still waits for the regular pool.

The first fix gave each connection a fixed quarter, and asked for twice the refused size. A second tester's queries of 10,000 and 50,000 series then timed out intermittently. In a rerun of that script, all six queries took at most 1.1 s.

## Cost

The gateway can use 1/32 of its heap more. Such a query restarts once.

## Tests

`QueryMemoryTest#runsAggregateOfOtherConnectionWhileOneHoldsAllGroups`
