# An Error from a failure listener hangs a bulk writer's close

An independent model tester found it, with a listener that threw `AssertionError`.

`BufferedBulkWriter` caught only `RuntimeException`, so it never counted the row for the waiting flush. It now catches every `Throwable`, and the next
flush reports the row. The fix has no cost. The listener's own exception is still not reported.

`AbandonedCallTest#flushReportsRowWhoseListenerThrowsError` shows it.
