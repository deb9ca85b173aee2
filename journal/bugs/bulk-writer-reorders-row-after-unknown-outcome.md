# A bulk writer's timed-out mutation overwrites a later acknowledged one

An independent model tester found it. A mutation of 3 MB timed out at a paused server. A small one of the same row was added, overtook it, and was
acknowledged. The row ended with the first value.

## Cause

`RowSequencer` forgot a key after an unknown outcome, and nothing limited how late a server applied an attempt.

## Fix

- A server [starts no attempt after its timeout](write-starts-after-its-deadline.md).
- A batch that expires between two steps, as during a block load, rejects the rows that it has not applied.
- After an unknown outcome, the key's next mutation waits until 100 ms after the timeout of every earlier attempt.

Refusing the key for the rest of the writer's life would be simpler. One outage would then disable a long-lived writer for all its active keys.

## Cost

The wait is about 100 ms after a timeout, and up to an attempt's timeout after another unknown outcome. It counts against the later mutation's own timeout.

## What remains

The margin assumes monotonic clocks whose rates differ by at most 0.1%. Released clients still have the bug.

## Tests

`AbandonedCallTest#bulkWriterSendsNextMutationAfterAttemptWithUnknownOutcomeHasExpired` and `CallOutcomeTest#writeThatExpiresDuringBlockLoadDoesNotFollowLaterWrite`.
