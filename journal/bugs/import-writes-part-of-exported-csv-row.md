# `import` writes part of an exported CSV row

An independent model tester found it. If one record of a row was bad, the row's other cells were written. The command named the line and exited with 1, but counted the row as both imported and not imported. The JSON form writes nothing of such a row.

## Cause

The CSV form has one record per cell, and `ReportingConsumer` judged each record by itself. By the code, `--max-errors` could also stop between two records of a row.

## Fix

`CellRecordBuffer` collects the adjacent records of one key, and `ReportingConsumer` checks all of them before it adds the first. A record that is cut in its key joins the row of whose key it is a prefix.
A record with broken quoting has no known key, so the row before it is not imported either, and the error names that row's first line.

Joining the cells into one record was rejected by reading: `--bulk` limits a record to 32 MiB and derives a checksum from the records, so large rows would fail and the checksums would differ from those of 0.4.0.
A second tester cut a key inside a character, which was then no prefix. The tests' consumer had hidden that, because it kept the good records of a bad row.
The first version reported the row before broken quoting as an error of its own. `TruncatedExportTest` rightly expects one error per cut.

## Cost

The buffer holds up to 64 MiB, at 256 bytes per record beside its text. A longer run of one key is judged in parts, as a row above 32 MiB is written in parts. The time was not measured.
`TruncatedExportTest` now expects no record of a row that the cut may belong to.

## Test

`TransferCommandsTest#writesNoCellOfExportedCsvRowWithBadRecord` has five kinds of bad record, with and without `--bulk`. Its first form showed the bug as an expected failure.
