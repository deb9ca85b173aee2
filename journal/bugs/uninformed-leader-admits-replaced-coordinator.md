# A leader that had missed a replacement admitted both processes

**Found by** the model that reviewed the safety argument of the [incarnation fence](replaced-coordinator-votes-beside-its-replacement.md#a-replacement-with-the-same-address).
On five real coordinators, the status exchange of one member and of the old process was blocked during a replacement. That member was then elected, and both the old process and its replacement served as its followers.
The run did not add the partition that would give two leaders.

**Cause.** The argument assumed that every member of a quorum checks every other. A follower checks only its leader, so the members that knew of the replacement shared a quorum with the old process.

**Fix.** A follower's header has the incarnations that it knows of all members, and a leader that has stored a lower one refuses it.
A leader that admits such a follower thus refuses the old process, and [has no earlier connection with it](replacement-waits-for-dead-connection.md). In the same run, only the replacement now serves.

**Rejected.** A leader that adopted the header's incarnations would let one malformed connection supersede a healthy member.

**Cost.** 40 more bytes per connection to a leader. A member that has missed a replacement cannot lead until its next status exchange.
If that stays blocked while the member keeps winning elections, there is no quorum until it is reconnected or stopped.

**Test.** `DuplicateMemberTest#followsNoLeaderThatHasMissedReplacement`, with the mutant `superseded-uninformed-leader`.
