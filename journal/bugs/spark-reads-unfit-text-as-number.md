# Spark reads `72F` as 72.0

An independent model tester found it. As `DOUBLE`, `5d` was 5.0, `0x10p0` was 16.0 and `1e999` infinity.

## Cause

`Double.valueOf` and `Float.valueOf` accept Java's literals, and overflow and underflow silently.

## Fix

The text must also be a decimal, `NaN` or an infinity, and a decimal must neither overflow nor become zero. The integer types already rejected such text.

## Cost

A second parse of each floating-point cell, which was not measured.

## Tests

`DataSourceTest#failsReadOfTextThatDoesNotFitFloatingPointType`.
