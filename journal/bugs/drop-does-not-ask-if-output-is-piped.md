# `table drop --purge` asks nothing if its output is piped

An independent model tester found it. Typed on a terminal with `| tee`, the command purged the table without a question.

## Cause

`System.console()` is null unless standard output is a terminal too, and the drops take "no terminal" for agreement.

## Fix

`Confirmation` tests standard input with `isatty`, and asks on standard error. That covers `snapshot drop` and the other commands with `--yes`.

## Cost

A script that runs from a terminal and captures the output is now asked, unless it passes `--yes`.

## Tests

`StandardStreamsTest#asksOnTerminalAlthoughOutputIsPiped`.
