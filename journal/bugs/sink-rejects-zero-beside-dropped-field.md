# The Kafka sink rejects a correct 0 or false beside a dropped field of the wrong type

**Found by** an independent model tester, on real processes.

**How it showed.** With a JSON schema, `ReplaceField` dropped a `boolean` sent as `0` and an `int32` sent as `"E7"`. The 4 of 8 records with `"speed":0.0` or `"parked":false` were rejected as invalid. No wrong value was stored.

**Cause.** The converter turns those fields into false and 0. After any transformation but `Filter`, the sink assumed that every field may be stored. Since [the fix for `Cast`](sink-stores-value-cast-to-declared-type.md), a changed value also matches an equal one of every other type.

**Fix.** A value reaches a row either at its own path, or after a first move from there. `TransformationConfig` lists the paths that each of Kafka's transformations may move, and all paths for any other class.
`StoredPaths` counts those, and the mapped paths whose top-level field the transformed record still has. That also covers predicates, routers and `InsertField`.

**Rejected by reading.** Matching other types only after `Cast` would still reject a 0 of the dropped field's own type. Accepting a value that equals the record's own at that path would store a changed field that was renamed onto it.

**Tests.** `TransformedRecordTest`, which runs Kafka's transformations. The mutant is `sink-moved-field`.
`RecordMapperTest#rejectsChangedNumberThatTransformationHasRenamedOrCast` simulated a rename, but configured only `Cast`. It now configures both, with the same records and assertions.

## What remains

A moved field counts as stored, wherever it ends up. `Flatten`, `ExtractField`, `HoistField` and other vendors' transformations may move every field, so such records are still rejected after them.
Connect does not tell a sink where a value came from. `TransformedRecordTest#acceptsZeroBesideUnstoredFieldOfWrongTypeAfterFlatten` is the expected failure.
