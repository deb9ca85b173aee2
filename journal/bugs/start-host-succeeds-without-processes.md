# `deploy/start-host` succeeds although no process starts

An independent model tester found it. With a misspelled setting or a port in use, it printed process ids and exited with 0.

## Cause

It never looked at a process again.

## Fix

After it has launched all of them, it waits until each owns its HTTP port or has exited, and then fails with the end of that log. Waiting for readiness would deadlock a start of one host after another, and a response on the port can come from another program.

## Cost

The script returns once the processes listen, instead of at once.

## Tests

`scripts/test-start-host`.
