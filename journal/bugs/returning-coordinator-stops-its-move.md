# An old coordinator that returns during its move stops the quorum

**Found by** an independent model tester. The old process started between the restarts of the two remaining members. The second was not ready after 70 s,
and `check` proposed to declare both healthy members lost.

**Cause.** The member with the old list accepted the old process, which renewed its disk and so revoked its declaration, although the other member rejected it.
The old process also reported the peers that rejected it as absent.

**Fix.** A member that is declared lost does not renew its disk while a peer rejects it. A peer that responds with a rejection is not reported as absent.

**Cost.** Such a member first waits for one call to each peer to end, for at most 3 s.

**Remains.** An old process that returns before any member runs with the new list revokes its declaration, as any returning member does. The move then starts again at its first step.

**Test.** `CoordinatorTest#keepsTheDeclarationIfTheOldProcessReturnsDuringAMove`.
