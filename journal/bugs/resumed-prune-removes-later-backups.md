# A resumed pruning removed backups that were added after its start

**Found by** reading, and then reproduced on real processes.

**How it showed.** A cluster stopped during `backup prune --keep 1` of two backups. Another cluster added two more. At its next start, the first resumed the job, and left only the fourth. The same happens after each return to a copy of the directories in which the job is unfinished, when the later backups may be the only copy of the discarded writes.

**Cause.** Each attempt counted the backups that the location had at that time.

**Fix.** The job stores the number of the newest backup of its first listing, before it reads or deletes anything else, and counts only the backups up to that one. The same run now keeps the last three.

**Cost.** One more metadata write for each pruning. A job that has yet to list its location, or that a master of 0.4.0 began, counts from its first listing under this release.

**Test.** `SharedLocationTest#resumedPruningCountsNoLaterBackup`, with the mutant `prune-ignores-later-backups`.
