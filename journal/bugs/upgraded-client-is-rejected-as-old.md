# After an upgrade from 0.2.0, a current client is rejected as old

An independent model tester found it. An idle client failed every get and put with "Clients of 0.1.0 and 0.2.0 are no longer served". Another one then showed that the Kafka sink committed 500 valid records after that error, which the [rule for a row's failures](sink-commits-records-that-replica-rejects.md) ends.

## Cause

Servers of 0.2.0 send no cluster id, so the client had none. The rejection is `INVALID_ARGUMENT`, after which it made no lookup.

## Fix

A call without a cluster id that fails with that code is repeated after one lookup, which brings the id.

## Cost

None for a client that has an id.

## Tests

`LookupTest#fetchesClusterIdAfterUpgradeOfServersThatHadNone`.
