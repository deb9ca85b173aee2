# The Kafka sink stores a converted default in place of a discarded value

**Found by** an independent model tester, on real processes.

**How it showed.** An optional `string` with the default `"0"` held the JSON number 12. After `Cast` to `int32`, the cell was 0. `TimestampConverter` stored the default's date in the same way. 0.4.0 does so too.

**Cause.** [The check of discarded values](sink-drops-value-of-wrong-json-type.md) knew the default only as a string, and the transformation changed its type.

**Fix.** If a transformation may convert types, a discarded field that has a default and may be stored makes the record invalid, without a search for its substitute.

**Cost.** Such a record goes to the dead letter topic, or fails the task.

**Tests.** `TransformedRecordTest#rejectsConvertedDefaultOfDiscardedValue` and `#acceptsUnstoredDiscardedValueWithDefault`. The mutant is `sink-converted-default`.

## What remains

The sink does not follow a field through a transformation that [may move it](sink-rejects-zero-beside-dropped-field.md#what-remains). If the chain may also convert types, the record is rejected even if the mismatched field is not stored. This fix introduced that rejection, and no attempt was made to remove it. `TransformedRecordTest#acceptsUnstoredDiscardedValueWithDefaultAfterFlattenAndCast` shows it.
