# `import` stops at a row whose values equal column names

An independent model tester found this regression of the [check for a changed header](import-misassigns-columns-after-changed-header.md). `next,word,57` under `word,next,count` stopped a file that 0.4.0 imports, and so did `ada@example.com,,email,phone`. No option helped.

## Cause

The check ignored blank fields and numbers, and counted two names that match one field twice.

## Fix

`LaterHeaderDetector` counts distinct fields, and includes the blank ones of named columns. A line with a number is a row, unless the first header has one too, or the keys keep their indexes and a further name matches.
A line such as `next,word,noun` is ambiguous, so it still stops the import. The message names `--single-header`, which turns the check off.

## Cost

One option. Each record's fields are searched for a digit, while their column has always had one. The time was not measured.

## Tests

`ImporterTest#acceptsRowsThatResembleHeader` and `#acceptsAmbiguousRowOnlyWithSingleHeader`.
