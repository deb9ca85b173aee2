# The write right sufficed to delete all rows

An independent model tester found that a client with only `write` could run `delete-range --all`. The table of rights and the gateway required `admin`, and the page on operations said `write`.

**Cause.** `ClientGuard` treated a range delete as a write.

**Fix.** It needs `admin`, because it has no undo.

**Cost.** A program that deletes ranges with only `write` needs a grant. The changelog has the step.

**Test.** `AccessControlTest.rangeDeleteRequiresAdminRight` failed without the fix. It replaces a test that asserted the wrong right.
