# The lock file of another user's interrupted `verify` blocks `prune`

An independent model tester found it in the first form of another fix. Root's `verify` was terminated, and every `prune` of the directory's owner then failed with `AccessDeniedException`.

## Cause

To test whether the reader was alive, `prune` opened its file for writing.

## Fix

It takes a shared lock through a read-only channel, which conflicts with a live reader's lock too.

## Cost

None.

## Tests

`BackupTest` prunes beside a read-only lock file. Root can write any file, so that shows the bug only for another user, as the tester's script does.
