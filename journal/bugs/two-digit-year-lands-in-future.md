# `import` reads the year `99` as 2099

An independent model tester found it. With the pattern `dd/MM/yy`, the cell hid every later write to its column.

## Cause

`DateTimeFormatter` reads two digits as 2000 to 2099, and a pattern was tried only with a time in 2027.

## Fix

A pattern that does not reproduce 1999 has a two-digit year. With it, a row after the present year is bad, unless `--allow-any-timestamp` is given.

Rejecting only 70 to 99 needs no clock, but would accept `65` as 2065. A wrong clock here can only reject a row, or accept one as before.

## Cost

None.

## Tests

`TimestampParserTest#rejectsTwoDigitYearInFuture`.
