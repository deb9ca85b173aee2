# The Kafka sink rejects doubles that RapidJSON has printed

An independent model tester found it while checking the rejection of changed numbers, which caused it. 58 of 200 ordinary doubles went to the dead letter topic.

## Cause

The check accepted only the shortest or the correctly rounded form of a double. RapidJSON prints 17 digits that identify the double, but may differ in the last one.

## Fix

Such a literal cannot be told from an exact decimal of 17 digits, and its own digits are right in both cases. The sink stores those. Inside an array or object that is stored whole, it stores the double, as 0.4.0 did, so the 17th digit of an exact decimal can change there.

## Cost

Not measured.

## Tests

`RecordMapperTest#keepsDigitsOfDecimalThatMayBeDouble`
