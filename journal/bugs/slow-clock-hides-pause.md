# A file server's slow clock hides a pause of the region server

An independent model tester paused the machine of a region server and one file server for 25 s, while a second file server's clock was 60 s behind and the third stalled. Under an age limit of 20 s, acknowledged puts were missing at once.

The [check for a pause](paused-region-server-backdates-puts.md) kept only the errors of clocks that were ahead. The slow clock was still behind after the pause, so it showed no jump.

Each clock's error now has a sign, and any rise over it is a jump. A slow clock that is corrected therefore counts as [one jump](one-wrong-clock-stops-requests.md), and a step back of cluster time can delay writes by one more vote. That was not measured.
A slow clock that is first read after the pause still shows none. An idle log reads its replicas' clocks too, so that takes a new replica.

With the fix, none of 1,484 puts was backdated in two such pauses on real processes.

Test: `PausedHostTest#slowClocksOfFileServersHideNoPause`.
