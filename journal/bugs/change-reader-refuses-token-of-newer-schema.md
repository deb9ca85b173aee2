# A change reader refuses a valid token after a restart of the masters

An independent model tester suspected it, from the code. The simulation showed it, with a region server that the new master could not reach. It was not tried on real processes.

## Cause

A master without a standby's copy adds a restart id to each stream's schema. If a reader and a region server both still had the earlier schema, a token with the new id looked like one of a discarded history. The reader failed with `EXPIRED_CHANGE_TOKEN`, which tells a consumer to start again.

## Fix

If the first page's schema has fewer restarts than the token, the reader compares the token with the master's schema. Without a master, the read fails as refused, and the token stays valid.

## Cost

One call of the master in that case.

## Test

`StreamHistoryTest#resumesTokenUnderSchemaFromBeforeRestartOfMasters`
