# `import` writes part of an exported CSV row

An independent model tester found it. If one record of a row is bad, the row's other cells are written. The command names the line and exits with 1, but counts the row as both imported and not imported. The JSON form writes nothing of such a row.

## Cause

The CSV form has one record per cell, and `ReportingConsumer` judges each record by itself.

## Open

No fix was tried yet. `CsvInput` could join the adjacent records of one key, up to the size of a row, and submit them as one. A record that is cut inside its key does not say to which row it belongs.

## Test

`TransferCommandsTest#writesNoCellOfExportedCsvRowWithBadRecord` is an expected failure.
