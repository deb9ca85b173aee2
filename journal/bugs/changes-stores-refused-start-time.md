# `changes` stores a start time that it refuses

An independent model tester found it while checking the rejection of start times before a stream. The corrected command resumed from the token file, and failed with the same error.

## Cause

The command saved its start token before the first read.

## Fix

A run that has created the token file from a start time deletes it if a region refuses that time before the reader has caught up.

The first fix saved the token once a batch had arrived. Another tester showed that a batch can come from one region, while a later one refuses.

## Cost

The corrected command prints the changes of the refused run again.

## Tests

`ClientCommandsTest#printsChangesAndResumesFromTokenFile`
