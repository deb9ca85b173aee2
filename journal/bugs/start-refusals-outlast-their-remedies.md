# Two refusals of a file server's start named remedies that did not end them

An independent model tester started a file server on an earlier journal while another server's disk counted as lost. The refusal and the manual advised `node declare-lost`.
After it, the server still exited, and advised the deletion of its identity files, which is irreversible.

**Cause.** The [check of an earlier journal](earlier-journals-return-unchecked.md) counted the last disk as lost for two reasons: it was superseded, and only its data directory was present. The declaration removed only the first.

**Fix.** The declaration covers the superseded disk in both respects. The server starts as its earlier disk, which is current only for its own incarnations.
An open segment with two lost disks stays unsealed, and the return of the last journal ends that wait.

**The second refusal** showed when the other remedies were applied to real processes. For a moved journal that had lost commits, the message named only the file `identity`.
Without that file, the journal counted as another data directory's, and the server exited again while a peer was down. The message now names both identity files, as the manual did.

**Cost.** None.

**Tests.** `ReturnedJournalTest#admitsSecondReturnAfterDeclarationWithoutConfirmingLaterSegment` and `WrongStartTest#startsOnIncompleteJournalAfterDeletionOfFilesNamedInRefusal` failed without the fixes.
Both cases failed on real processes, and pass there now.
