# No critical alert fires with two of three file servers down

An independent model tester saw it once. It repeated on release 0.2.0: 76 s after the kills, a log had stalled throughout, while the master was active
and reported no unserved region and no unavailable file.

## Cause

No rule covered the quorum of file servers or a stalled log, although the console calls both unavailable. Every file still had one replica.
The coordinators' quorum had no rule either, and raised a critical alert only if the master resigned.

## Fix

`RegionstoreNoFileServerQuorum` uses the new gauge `regionstore_operational_failure_domains`, which is the console's count. `RegionstoreLogStalled` and
`RegionstoreNoCoordinatorQuorum` cover the other two causes.

## Cost, and what remains

Prometheus must scrape the coordinators, or `RegionstoreNoCoordinatorQuorum` fires.

## Tests

"a lost quorum raises a critical alert while a master is active" in `deploy/prometheus/alerts-test.yml`, which fails with the earlier rules.
