# `export` continues on a full disk, and hides the cause

An independent model tester found it. The command scanned the whole table, and then printed only "cannot write to standard output".

## Cause

It wrote through a `PrintWriter`, which swallows exceptions.

## Fix

`export` writes to the underlying writer, and stops at its first failure. `StandardOutput` keeps that failure, so every command names it.

## Cost

None.

## Tests

`StandardStreamsTest#exportStopsAtFullDiskAndNamesCause`.
