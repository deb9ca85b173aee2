# `createTable` fails while many other tables are dropped

An independent model tester found it. The [rejection of forgotten retries](snapshot-returns-after-many-drops.md) caused it. Beside 1,500 asynchronous purges, 3 to 42 valid creations per round failed with `NOT_FOUND`.

## Cause

A first attempt also carries the count of drops. It waited behind over 512 of them, and the master cannot tell it from a retry.

## Fix

If no attempt had an unknown outcome, the rejection proves that nothing was created. The client then reads the count again, and repeats the creation with a new request id if the count has risen by over 512. Snapshots and clones do the same.

Omitting the count from the first attempt was rejected, because that attempt can be the one that arrives last.

## Cost

A creation that fails with `NOT_FOUND` makes one more call.

## Test

`AdminTest#repeatsCreationThatMasterHasRejectedForLaterDrops`
