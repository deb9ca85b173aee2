# `import` stores values under the wrong columns after a changed header

An independent model tester found it. In concatenated CSV files, `van,battery,speed` followed `van,speed,fuel`. The line became a row, and the later battery levels were stored as speeds.

## Cause

The check for a second header required exactly the first one's names and field count. A new column, a trailing delimiter or an unnamed index column escaped it.

## Fix

A record with the key columns' names in those columns is a header, unless its values show that it is a row. That takes a number, as in `word,57`, a date or a number with a unit in a column of such values, one year among numbers of four or more digits, only missing values, or the capitalization of the earlier rows, as in `word,Wort`.
Text in a column of numbers overrides these. Without a plain number other than a year, so do a second key name, and a field without the digit that all earlier records have.
With the names in other columns, or a blank key under an unnamed column, the record must show that it is a header: by further names, or by text where the first 1,000 records have numbers. There, `NA`, `null` and their like count as missing.

## Failed attempts

1. Two shared names. That [stopped valid files](import-stops-at-row-that-resembles-header.md), and missed a header that shares only one.
2. Text where every earlier record has a digit. An independent model tester passed it with `van,2026,2027` and `van,co2,pm10`, and stopped an import with `,NA,NA` under an unnamed key column.
3. Only plain numbers as values, and missing values and capital letters everywhere. The next tester stopped valid files with `word,1987`, `word,8e-05`, `item,$2.00` and a date, and passed `sample,Na`, `,load,load` and, with two key columns, `city,kind,Driver`.
4. A year or date that outweighs a second key name or a missing digit. The next tester passed `id,city,2027` among numeric keys and, with two key columns, `country,city,2027`. Both overwrote rows without an error. Only a `NUMBER` outweighs them now.

Stopping at every key that equals its column's name was rejected, because it would stop each word count with the header `word,count`.

## What remains

`van,10` after `red,80` cannot be told from `word,57`, nor `van,2027` after `red,8000` from `word,1987`, nor `shift,van` from a row whose kind is `van`, nor `name,Shift` after `kim,North` from `word,Wort`. They are read as rows. The digits of 0.0123 count like those of 8000. `ImporterTest#stopsAtHeaderWhoseNamesResembleValues` and `#stopsAtCapitalizedHeaderWithLowercaseKeyName` are the expected failures.

## Cost

An ambiguous row, such as `word,mot` under `word,translation`, stops the import, and needs `--single-header`. So does `word,NA` as the first missing count, which equals the header `product,NA` after `product,EU`. A date beside it does not help, nor a number under numeric names, as in `word,57,NA` under `word,2019,2020`. `ImporterTest#acceptsRowWhoseValuesResembleNames` is the expected failure. The bad row `,#DIV/0!,#DIV/0!` under an unnamed key column equals the header `,load,load`, and stops the import too (`#skipsRecordWithBlankUnnamedKeyAndErrorValues`). The time was not measured.

## Tests

`ImporterTest#stopsAtHeaderWithOtherColumns`, `#stopsAtHeaderThatSharesOneNameAmongRecordsWithoutDigits`, `#stopsAtHeaderWhoseNamesHaveDigits`, `#stopsAtHeaderWhoseNamesAreValidValuesElsewhere`, `#skipsTextRecordWithBlankUnnamedKey`, `#acceptsSortedWordCountThatStartsWithNumbers` and `#acceptsRowsThatResembleHeader`.
