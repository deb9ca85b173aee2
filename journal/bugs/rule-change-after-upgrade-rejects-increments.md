# A rule change after an upgrade from 0.1.0 rejects increments of expired counters

An independent model tester showed it on real processes. After the upgrade and the relaxation of an age limit, the increment of an expired counter still failed retryably 122 s later.

## Cause

0.1.0 stored no time, so the erasure time restarts from 0 for `master.clock-step-delay`. The change's time is provisional with a minimum near 0, where no cell has expired.

## Status

It is open, and no fix was tried: if the clocks were ahead at the upgrade, accepting the increment would overwrite a live counter.
`StoredDataTest.restartsExpiredCounterAfterUpgradeWithoutStoredTimeAndRuleChange` is the expected failure.
