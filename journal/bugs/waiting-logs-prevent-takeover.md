# While every log waited for disk space, a dead server's regions got no owner

An independent model tester filled the disks while each of three region servers had a 32 MB append in progress, and killed one server 15 s later.
The two others served reads, but the dead server's region stayed offline until space was freed.

## Cause

A wait for space counts as a log stall after 10 s, and a server with a stalled log got no regions. Opening a region needs no append.

## Fix

If no server is assignable and the disks are too full for writes, a takeover uses the responsive servers that miss no file server that the master reaches.

Using stalled servers whatever the cause was rejected without a trial: during congestion, their replays would add load.

## Cost and limits

Writes to those regions wait behind the new owner's waiting append.
`check` still reports the regions of a log that has been stalled for 30 s as having no serving owner, although they serve reads.

## Tests

`FullFileServersTest.reassignsRegionsWhileEverySurvivingLogWaitsForSpace` failed without the fix.
