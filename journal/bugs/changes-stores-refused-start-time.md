# `changes` stores a start time that it refuses

An independent model tester found it while checking the rejection of start times before a stream. The corrected command resumed from the token file, and failed with the same error.

## Cause

The command saved its start token before the first read.

## Fix

It saves that token when the first batch has arrived, before it prints a change.

## Cost

An unwritable token file is reported one read later.

## Tests

`ClientCommandsTest#printsChangesAndResumesFromTokenFile`
