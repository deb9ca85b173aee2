# The console says Healthy while the metadata limit rejects writes

Found by an independent model tester.

- Symptom: The tables' metadata exceeded 50% of the master's heap. Every write was rejected, and the console said Healthy.
- Cause, from reading the code: `ClusterSnapshot` had no `GrowthRestriction`, so `HealthCheck` could not report it.
- Fix: The snapshot has the restriction. The verdict is Degraded without splits, and Unavailable without writes. No alert was added.
- Test: `HealthCheckTest.reportsGrowthRestriction` failed before the fix.
