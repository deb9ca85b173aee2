# One start without the data device emptied the journal into the mount point

An independent model tester started the three file servers of a sealed log segment with their journal devices, but without their data devices.
After a correct restart, the segment had no replica and its table never opened.

**Cause.** `PartialLossCheck` examined only open segments. The servers started, relocated the journal's segments to the bare mount point, and deleted the journal files.

**Fix.** Both identities now have an id of the data directory, which outlasts its disk ids. If the two differ, or the data directory is an old copy,
`JournalRedundancyCheck` examines each segment in the journal. A running server with a current disk must return the last byte of a sealed segment, and all other servers of an open one must respond.
Otherwise the server exits before it has changed its disk.

Refusing every such start would have been simpler, but a replaced data device would then always need an operator.

**Wrong guesses.** The first test passed without the fix. It fails since it seals the segment while the lagging server is down.

**Cost.** A server with a replaced data device exits after 15 s while those other servers are down.

**What remains.** An admitted start still gives up that server's replicas of the segments. The check reads one byte of the other replica, so it misses a corrupt page elsewhere in that.

**Tests.** `WrongStartTest.keepsSealedSegmentAfterStartsOnWrongDataDirectories` and `startsOnEmptyDataDirectoryOnlyWhileOtherReplicasRespond` failed before the fix.
