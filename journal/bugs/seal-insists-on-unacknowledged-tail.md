# A partial partition kept a range offline, because a seal insisted on an unacknowledged tail

An independent model tester cut a region server and one file server off from the other file servers, during writes. The master reached all of them, and that file server responded first.
The range stayed offline for the whole partition, with "copying fileId=... failed on too many file servers". No data was lost.

**Cause.** The last append had reached only the partitioned file server. Recovery took the longest replica among the first sufficient responses, and no second server could copy its tail. Every retry did the same.

**Fix.** After a failed copy, recovery awaits the remaining fences, discards the responses that have the failed length, and applies the unchanged rule to the rest (`SealDecision.decideShorterLength`).
The discarded replicas count as absent, not as lost. The checks of the minimum length and of the catalog's age run again.

**Why no acknowledged write is lost.** The shorter length is the one that recovery would have decided had the network dropped those responses.

- A restarted, rolled-back, empty, declared or absent replica beside the discarded one makes two that may have acknowledged the tail. Recovery then keeps retrying the copy, unless a final length rules one out.
- No reader has seen the tail: only sealed files can be read, and the writer acknowledges nothing that one replica holds.
- Concurrent recoveries may prove different lengths, as before. The catalog accepts the first, and the others return that one.
- The longer replica, and a copy that completes late, hold the same prefix. Reads end at the sealed length.

**Rejected.** Always taking the shortest proven length: the longest also survives some faults outside the model, so it stays the first choice.
Relaying the tail through the recoverer would also cover a tail that may be acknowledged, but needs a new call.

**Cost.** Such a seal first waits for the copy to fail, for at most 5 s. If the other replicas prove no shorter length, as when one of them is down too and the writer has recorded nothing, the range still waits for the partition's end.

**Tests.** Three cases of `UnacknowledgedTailTest` failed without the fix. `SealDecisionTest.neverOmitsAcknowledgedTail` checks every state of its model, and the mutant `omitted-tail` removes the proof.
In the tester's script, the range took writes 6.7 s after the partition began.
