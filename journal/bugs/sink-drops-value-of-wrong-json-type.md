# The Kafka sink drops a value whose JSON type differs from its schema's

**Found by** an independent model tester's reading, and by another on real processes.

**How it showed.** With a JSON schema, 12 or an object in an optional `string` got no cell, and neither did 12 in optional `bytes`. After `ReplaceField`, the schema's default was stored instead.
In a declared `array`, `"x"` was stored as `[]`, and `{"k":"x"}` as `["x"]`. No error appeared.

**Cause.** `JsonConverter` returns null for a string or bytes that is no JSON text, and iterates over any node for an array. [The check of declared types](sink-stores-value-cast-to-declared-type.md) covered only numbers and booleans.

**Fix.** `DiscardedValues` notes such fields if they may be stored. The record is invalid if it would store their substitute: a null, the default, or a list.

**Cost.** Such a record was stored without that value, and now goes to the dead letter topic, or fails the task. After a transformation that [may move the field](sink-rejects-zero-beside-dropped-field.md#what-remains), an unrelated null or list counts as its substitute.

**Tests.** `RecordMapperTest#rejectsValueThatConverterHasDiscarded`, `#acceptsAbsentFieldIfNoStoredValueIsDiscarded` and `TransformedRecordTest#rejectsDiscardedValueUnlessItIsDropped`. The mutant is `sink-discarded-value`.
