# After a power loss, the token of `changes` is ahead of its output file

An independent model tester found it. With `changes --token-file FILE >>OUTPUT`, the output had none of 1,000 changes after a power loss, and the next run resumed after them.

## Cause

The token was synced, and standard output was not.

## Fix

A regular output file is synced before each save, in the same step that [waits for a pipe](changes-token-passes-unread-changes.md).

## Cost

One more sync per saved token, which was not measured.

## Tests

`StandardStreamsTest#syncsOutputFileBeforeToken`.
