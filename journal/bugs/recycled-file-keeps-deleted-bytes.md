# A recycled store file kept the end of a deleted one

An independent model tester suspected this from the code, and a simulation showed it. Only the writer's finish call truncated a recycled disk file, and nothing repeats that call.
After its loss, or a restart of the file server, deleted values outlived the erasure deadline.

**Fix.** The server truncates a recycled file after 2 minutes, and after a restart if the tail has no page of the new file.

**Cost.** A file that takes longer to write loses its preallocated blocks.

**Test.** `StoreFileRecyclingTest.erasesDeletedBytesIfFinishIsLost` failed before the fix.
