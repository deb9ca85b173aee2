# A failing recording of the cache delays every start by 5 minutes

An independent model tester found it. With 400 MiB free for the cache, the unit's `ExecStartPre` ran until its timeout, left nothing, and did so again at the next start. The tester ran that command, not systemd.

## Cause

The server's unit waited for an optimization. The training cluster also kept the default reserve of 512 MiB, so its flushes never succeeded.

## Fix

A unit of its own records the cache. A server's start triggers it at most twice an hour, and does not wait for it. The training reserves 16 MiB. The units were checked with `systemd-analyze verify`, and not run under systemd.

## Cost

After an update of the JDK, the first start has no cache, and shares the machine with the training at a low CPU weight.

## Tests

`scripts/test-tarball` fails if the server's unit waits for another command.
