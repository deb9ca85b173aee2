# Import stored part of a row that it reported as not written

An independent model tester imported a record with four values of 9 MiB. The report said "is not written" and "Imported 0 rows", and three cells had replaced the row's values.

**Cause.** `RowLoader` divided every row at 8 MiB, and reported the failure of one part as that of the row. Exported rows had the same mistake.

**Fix.** A row is one mutation, up to the limit of 32 MiB. A larger record of a user's file is a bad row. Only a larger exported row, which needs a raised
`storage.max-row-size`, is divided. Its parts are written one at a time, a failure skips the rest, and the error says how many cells were written.

**Cost.** The importer holds a mutation of up to 32 MiB instead of 8 MiB.

**Test.** `TransferCommandsTest.writesNoPartOfARowThatIsReportedAsNotWritten` and `reportsTheWrittenPartOfAnExportedRowAboveTheLimitOfOneMutation` both failed without the fix.
