# A joining file server was listed as full

A model tester noted this while checking [the joins](older-coordinators-miss-added-file-servers.md). A server that waited for its witnesses had the state `full`, which fires the alert for a full disk, and `check` did not name it.

**Cause.** Any working server that accepted no store files counted as full.

**Fix.** It has the state `joining`. `check` and the console name it, and it no longer counts among the servers that lack space.

**Cost.** The metric `regionstore_file_servers` has one more value of `state`.

**Test.** `FileHealthTest#namesJoiningServerAndDoesNotListItAsFull`
