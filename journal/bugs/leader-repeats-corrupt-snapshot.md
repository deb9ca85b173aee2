# A leader with a flipped bit kept sending a snapshot that was discarded

A model's review of the documented costs found it. A lagging member could not join until an operator restarted the leader.

**Cause.** The tree's digest is updated incrementally from each znode's cached digest, so a changed byte in memory does not alter it. Only the receiver computed it from the bytes.

**Fix.** Each snapshot, for a follower or for the disk, compares every znode with its cached digest. At a mismatch the member reloads its own disk, as for any corrupt tree. The byte thus reaches no snapshot file either.

**Rejected.** A reload whenever a follower rejects a snapshot would let one faulty follower depose every leader.

**Cost.** One more checksum per znode and snapshot. The time was not measured. A flipped bit in a path, or in a list of children, is not covered.

**Test.** `DivergedMemberTest#reloadsLeaderWhoseZnodeHasFlippedBit`. It was not run on real processes, whose memory no test changes.
