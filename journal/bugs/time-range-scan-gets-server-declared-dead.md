# A scan with a time range got every region server declared dead

An independent model tester scanned one column of 20,000 rows for an early time range. Later columnar files had overwritten them. Single pages blocked the event loop for up to 3.9 s.

**Cause.** Each row was looked up in every masking file. The lookup's expected row count, meant for read-ahead, also made it decode the rest of each block. The page was charged only for the row's bytes, and a plain scan never read the clock.

**Fix.** A lookup decodes one row, and is charged for each file. Every page of every kind now ends after 50 ms, which it checks after each 16 KiB of estimated cost, so a wrong estimate no longer stalls a server.

**Cost.** The tester's scan takes 1.5 to 3.1 s on four busy CPUs, and took 12 to 17 s in the report. Such scans take more pages. A plain scan reads the clock once per 128 rows or 16 KiB, which was not measured.

**Tests.** `PageCostTest.chargesLookupsInMaskingFilesToPage` and `endsPlainPageAtTimeout`. Only the tester's script covers the decoded range.
