# A large backup job blocks every later job

An independent model tester found it in the first form of another fix. A job with over half of the file limit waited for all of it behind a small throttled one, and a restore of one file waited behind that.

## Cause

Shares doubled up to the whole limit, never shrank, and were granted in order.

## Fix

A share that fits passes the waiting ones. A job keeps only the share of its loaded files, and tries seven eighths before the whole limit.

## Cost

A job with over seven eighths of the limit starts only when no other runs, so a steady flow of jobs can delay it.

## Tests

`BackupJobMemoryTest`.
