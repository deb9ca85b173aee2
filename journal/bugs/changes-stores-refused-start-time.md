# `changes` stores a start time that it refuses

An independent model tester found it while checking the rejection of start times before a stream. The corrected command resumed from the token file, and failed with the same error.

## Cause

The command saved its start token before the first read.

## Fix

Before it creates a token file from a start time, the command reads from that time until every region has accepted it, and prints nothing of that. It never deletes the file.

The first fix saved the token once a batch had arrived. Another tester showed that a batch can come from one region, while a later one refuses.

The second fix deleted a new token file at any expiry before the first catch-up. A third tester pointed out that this includes an expiry after real progress. A supervisor that computes `--start-time` at each start then continued past the gap after one error. A blocked pipe and a stream that was disabled and enabled again showed the deletion on real processes.

## Cost

The first run with a start time reads about one page per region twice.

## Tests

`ClientCommandsTest#printsChangesAndResumesFromTokenFile` and `StandardStreamsTest#keepsNewTokenFileIfTokenExpiresBeforeCatchUp`.
