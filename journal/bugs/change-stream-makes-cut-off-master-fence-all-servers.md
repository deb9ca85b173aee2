# With a change stream, a cut-off master fences every region server

An independent model tester separated the region servers from the masters and coordinators, while both sides reached the file servers. One unrelated table had a change stream. After 10 s, all servers were fenced, and every get and put failed until the partition ended.

It was a regression of the [first fix for backdated changes](paused-region-server-backdates-changes.md), which fenced every silent server of such a cluster. Silence does not distinguish a pause from a partition.

That rule is deleted, because a server now [detects its own pause](paused-region-server-backdates-puts.md#second-fix-a-clock-reading-after-each-arrival). That file has the cost. In the tester's script, the get and the put now succeed, and no server is fenced.

Test: `CutOffMasterTest.keepsServersWithChangeStreamThatOnlyFileServersReach`.
