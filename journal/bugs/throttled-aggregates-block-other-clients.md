# One client's rate-limited aggregates block those of all other clients

An independent model tester found it while checking the memory limit for aggregates, which caused it. One connection ran 16 large queries under a byte limit, and a `GROUP BY` of 5,000 rows on another table timed out.

## Cause

One query could reserve the whole pool of groups, and keep it while it waited for the rate limit.

## Fix

A spare pool of 1/32 of the heap serves the attempts that the regular pool has no space for, and a connection gets at most a quarter of it. That is 6 MiB with the smallest heap. An aggregate that needs more than half of that can still wait for the regular pool, because a refused attempt asks for twice its size.

## Cost

The gateway can use 1/32 of its heap more. Such a query restarts once for each doubling of its groups.

## Tests

`QueryMemoryTest#runsAggregateOfOtherConnectionWhileOneHoldsAllGroups`
