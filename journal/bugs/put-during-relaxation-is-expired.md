# A put after the commit of a relaxed rule is subject to the old one

A model's reading of the code found this, and a simulation confirmed it. The master had committed a relaxation and described the new rule, but a server had not received it, so the call had not returned.
That server acknowledged a backfill, which the old age limit expired. Under a version limit, its put pushed out a version that the new rule keeps.

A server marks a write with the retention version that it knows. [The mark before a relaxation](relaxed-age-limit-returns-expired-rows.md) suspended no put, and a version limit was relaxed without a mark.

Every relaxation now sets the mark. Under it, a server rejects a put retryably if its family has a version limit, or if the old rule has expired its timestamp.

The cost: those puts wait as long as reads do. Relaxing a version limit now suspends the table's reads too, and fails while a server is neither reachable nor fenced.

Tests: `SchemaFencingTest.suspendedServerExpiresNoPutByRetiredAgeLimit` and `serverWithoutRelaxedVersionLimitExpiresNoVersion`, which failed before the fix, and `suspendedServerExpiresNoVersionByRetiredVersionLimit`.
