# An incomplete journal move, or one start without its setting, lost the logs

Independent model testers moved only `journal-identity`, after which all logs were sealed as empty. They also moved the whole journal and started once without the setting, after which all disks counted as lost.

**Cause.** The start examined only the identity file, and only if the setting had changed. Nothing recorded which files a journal had.

**Fix.** The identity now has a checkpoint: the range and number of the journal's files, and its last commit. It is written with each disk epoch, and before a file is released.
`JournalStartCheck` refuses a journal that lacks files, or an identity that has left the data directory.

An unmounted journal device looks like a replaced one, with which a server must start unattended. `PartialLossCheck` allows that unless an open segment
would lose its second disk. It publishes the loss before it reads the other records, because servers with the same mistake start together.

**Cost.** Two page syncs per released journal file. A start with a partly lost disk reads the whole catalog. A server that has lost a journal file needs an operator.

**What remains.** A journal of 0.2.0 has no checkpoint before its first start. Only files that were left in the data directory reveal its incomplete move.

**Tests.** `WrongStartTest` failed before the fix. `SeparateJournalDiskTest.detectsDataDiskInPlaceOfJournalDisk` had asserted the second bug, and now asserts the refusal, under another name.
