# `import` stores a record with an unquoted delimiter in the wrong columns

An independent model tester found it. Under `vehicle,speed,fuel,note`, the record `van-7,12,5,35,` was stored as speed 12, fuel 5 and note 35, with the exit status 0. The tester also read in the code that a concatenated file with another column order misassigns its values.

## Cause

Any number of empty surplus fields was accepted, for files whose records end in a delimiter. A shift moves an empty last column into such a field.

## Fix

A record is bad if it has more fields than the shortest complete record up to the next one. If the first records prove only later to have had a surplus field, the import stops and names them. It also stops at a line that has the header's names in another order.

Requiring the header's count would reject the files that end every record in a delimiter. A file in which every record is shifted equals such a file, and is still accepted.

## Cost

A file whose records end in varying numbers of delimiters is now rejected, with the lines that differ.

## Tests

`ImporterTest#rejectsShiftedRecordWhoseLastColumnIsEmpty`, `#reportsLeadingRecordsThatProveToHaveSurplusField` and `#stopsAtHeaderWithAnotherColumnOrder`.

## A later check

Another independent model tester found that a repeated header counted as the shortest record, and stopped a concatenated file whose records end in a delimiter. It no longer counts (`ImporterTest#countsNoFieldsOfRepeatedHeader`).
The tester also proposed to accept every record with as many fields as the header. That was rejected: if only the header ends in a delimiter, a shifted record has exactly that many. So one record without the trailing delimiters of the others still stops the import, with a message that names its line.
