# A timestamp in nanoseconds hides every later write

Two forms were known, and had been called [undecidable](../decisions/timestamp-units.md): another program's file with the header of an export, and the client of 0.3.0 in a family without an age limit. Their tests asserted the hidden write.

## Cause

Each has the same bytes as a deliberate timestamp, so both were accepted. That was a guess, and an ambiguous input can be refused.

## Fix

Servers reject such a timestamp in every family unless the request exempts it. `import` rejects it in the export form without `--allow-any-timestamp`, and `export` says when that option is needed. Stored cells, backups and replicas are not affected.

## Cost

A program that deliberately writes this range with the client of 0.3.0 must upgrade it, and the import of such an export needs the option.

## Tests

`NanosecondTimestampTest#rejectsNanosecondsWithoutAgeLimit` and `TransferCommandsTest#rejectsNanosecondsInExportForm` replace the two tests of the hidden write.
