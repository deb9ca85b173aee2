# The Kafka sink rejects a correct 0 or false beside a dropped field of the wrong type

**Found by** an independent model tester, on real processes. It is open.

**How it showed.** With a JSON schema, `ReplaceField` dropped a `boolean` sent as `0` and an `int32` sent as `"E7"`. The 4 of 8 records with `"speed":0.0` or `"parked":false` were rejected as invalid. No wrong value was stored.

**Cause.** The converter turns those fields into false and 0. After a transformation, the sink cannot tell which fields it stores. Since [the fix for `Cast`](sink-stores-value-cast-to-declared-type.md), `AlteredNumbers.addCastValues` also matches an equal value of every other type.

**Fix.** None was attempted. Calling `addCastValues` only for transformations that can change types would need a list of those that cannot, and would still reject a 0 of the dropped field's own type. Undoing the fix for `Cast` would store wrong values again.

**Test.** `RecordMapperTest#acceptsZeroOrFalseBesideDroppedFieldOfWrongType` is the expected failure.
