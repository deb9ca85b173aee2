# An import misreported skipped rows and unknown outcomes

An independent model tester corrected an age limit and repeated `import --bulk --load-id`. The command printed 1,000 imported rows, and the table stayed empty. Another saw writes with an unknown outcome counted as "not imported".

**Cause.** A load's response did not tell whether the region had applied it, so the command counted the rows that it had read. The summary had one count for all errors.

**Fix.** The response marks a range that another operation had loaded. The command subtracts its rows, and prints their number and how to add them again. Under a generated id, only its own attempts can have loaded them, so they count.
Unknown outcomes have their own count, and the error code `OUTCOME_UNKNOWN`.

**Cost.** One more pass over the keys of each file, which was not measured. A server of 0.4.0 marks nothing.

**Tests.** The repeated bulk import in `TransferCommandsTest`, and `ImportResultTest`.
