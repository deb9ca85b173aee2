# The periodic commit of the time uses up the reserve after a restart

A model reviewer restored an assertion of a simulated test: after a restart of file servers whose disks root has filled, each file `reserve` must remain. It had failed since [writes wait for a barrier](paused-region-server-backdates-puts.md). It was not run on real processes.

A trace showed that the journals had [taken over those files](full-file-servers-stop-reads-and-purge.md) for the master's periodic commit of the time. Those blocks serve one incarnation, so a purge after a second restart would have had none.
The master defers that commit while only the metadata log has space. But a restarted server reports its reserve as usable until a write has failed, and one that is down reports nothing.
By the code, that gap is older than the barrier. Why the test passed before was not traced.

The commit now stays deferred until two failure domains admit writes again. The stored time is older for that long.

Test: `FullFileServersTest#keepsReserveAfterRestartWhileReleasedBlocksAreOnlyForRoot`.
