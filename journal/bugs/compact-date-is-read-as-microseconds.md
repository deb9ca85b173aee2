# `--start-time 20260922` is read as microseconds

An earlier check had noted it and left it, and an independent model tester showed it again. As a start it selected every cell, and as an end none. `--json-field` also silently overrode `--value-type`.

## Cause

Only the ranges of the four units were checked, and a date without separators lies in none of them.

## Fix

`TimestampUnit.isCompactDate` recognizes 8, 12, 14 and 17 digits that spell a date from 1970 to 2099. The time options, `put`, `import`, the Kafka sink and Spark's `BIGINT` timestamps reject them. `aggregate` rejects `--json-field` with a binary type.

## Cost

A version number that spells a date needs `--allow-any-timestamp`, or the ISO form in a time option. The Java client still takes it.

## Tests

`ClientCommandsTest#rejectsAmbiguousArgument`, `TimestampParserTest#rejectsCompactDateWithUnit` and `RecordMapperTest#rejectsDateWithoutSeparatorsAsTimestamp`.
