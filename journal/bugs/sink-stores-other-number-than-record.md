# The Kafka sink stores `18446744073709551615` as `-1`

An independent model tester found it. A 20-digit SIM number and a decimal of 19 digits were changed too, without an error. `import` stored them exactly.

## Cause

Kafka's `JsonConverter` keeps the low 64 bits of an integer, and rounds a decimal to a double, before the sink sees the record.

## Fix

`AlteredNumbers` finds the literals in the consumed bytes that the converter cannot represent. A record is invalid if its key or a stored value holds what such a literal was converted to. A double that was printed with 17 digits is still that double, and stays valid, as does a record whose altered field is not stored.

A converter of our own was rejected: existing configurations would stay wrong, and Kafka's transformations reject a `BigDecimal` without a schema.

## Cost

One pass over each record's bytes, and a second parse of those with an exponent or a run of 16 digits. That was not measured. Such records now go to the dead letter topic.

## Tests

`RecordMapperTest#rejectsNumberThatConverterHasChanged` and `#acceptsRecordWhoseStoredNumbersAreUnchanged`.
