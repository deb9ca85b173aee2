# `changes` stores a token past changes that are still in a pipe

An independent model tester found it. A consumer that failed before it read its input lost all 200 changes, and the command exited with 0.

## Cause

A successful `write` counted as delivery. The output had no token, so a consumer could not store one with its effects either.

## Fix

Before it saves a token, the command waits until its pipe or socket is empty. It exits with 141 if the reader goes first.

No property of a pipe tells "read and applied" from "read and lost". For that, `--print-tokens` prints the token after each batch and leaves the file to the consumer.
Making that the only mode on a pipe was rejected: every program that captures the output, as with `$(...)`, would get all changes again at each run, until its token expired.

## Cost

The command proceeds at its reader's pace per batch, and a parent that waits for the exit before it reads now blocks. Neither applies without `--token-file`.

## Tests

`StandardStreamsTest#tokenPassesOnlyChangesThatConsumerHasRead` and `#leavesTokenToConsumerWithPrintedTokens`.
