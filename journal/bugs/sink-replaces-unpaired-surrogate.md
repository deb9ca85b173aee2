# The Kafka sink stores an unpaired surrogate as `?`

An independent model tester read it in the code, and a unit test showed it. In a key, that merges the rows of different records.

## Cause

`String.getBytes` replaces what it cannot encode.

## Fix

Such a record is invalid, as it is for `import`.

## Cost

One more pass over each text, which was not measured.

## Tests

`RecordMapperTest#rejectsInvalidRecord`.
