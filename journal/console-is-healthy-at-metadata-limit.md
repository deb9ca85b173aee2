# The console says Healthy while the metadata limit rejects writes

Found by an independent model tester. Open.

- Symptom: The tables' metadata exceeded 50% of the master's heap. Every write was rejected, and the console said Healthy.
- Cause, from reading the code: `ClusterSnapshot` has no `GrowthRestriction`, so `HealthCheck` cannot report it.
- Candidate fix, not yet tried: add the restriction to the snapshot, the health check and the metrics.
- Test, tagged `expected-failure`: `HealthCheckTest.receivesGrowthRestrictionInSnapshot`. It checks only that the snapshot lacks the field, so replace it with a test of the verdict.
