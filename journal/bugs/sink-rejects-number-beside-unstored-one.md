# The Kafka sink rejects a real `-1`, and stores a changed one after a cast

An independent model tester suspected both, from the code of the [check for changed numbers](sink-stores-other-number-than-record.md). Tests with Kafka's converter showed them. They were not run on a worker.

## Cause

`AlteredNumbers` identified a number by its converted value alone. So `18446744073709551615` in a field that is not stored made a real `-1` invalid. And the string `"-1"`, which `Cast` makes of the changed number, was not recognized.

## Fix

Without a transformation other than `Filter`, a field stays where it is in the JSON, so only the literals under the mapped paths count. With one, all literals count, and their converted values also as strings and floating-point numbers.
A transformation that computes with a number, or embeds it in a longer string, still hides it.

## Cost

A record that is parsed again also builds the path of each number. That was not measured.

## Tests

`RecordMapperTest#acceptsRecordWhoseStoredNumbersAreUnchanged`, `#rejectsChangedNumberInMappedField`, `#rejectsChangedNumberInPayloadOfEnvelope` and `#rejectsChangedNumberThatTransformationHasRenamedOrCast`.
