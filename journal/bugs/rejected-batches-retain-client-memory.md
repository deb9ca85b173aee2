# Batches that the gateway rejects keep their streams and exhaust the Java client's memory

An independent model tester found this regression of the
[gateway's memory bounds](gateway-write-backlog-exhausts-memory.md). With 15 outstanding `MutateRows` calls of 20 MB,
a Java client held 1,934 MiB of direct memory after 126 rejections, until its channel was closed.

**Cause.** The gateway ended a call whose request was still arriving with trailers alone. It neither reset the stream
nor extended its flow-control window, so the rest of the request stayed in the client's queue.

**Fix.** `HalfClosedStreamResetter` sends RST_STREAM with `NO_ERROR` after the trailers of every call whose request is
incomplete (RFC 9113, section 8.1), whatever ended the call. The status always precedes the reset, and a read
that has returned rows has a complete request, so it never gets this reset.
The same workload now holds 6 MiB after 126 rejections.

**Cost.** One more frame per such call. Throughput was not measured.

**Test.** `BoundedCallTest.releasesClientStreamOfCallRejectedDuringUpload`. Without the fix it hung, and was stopped
before its timeout; with the fix its whole class takes 4 s.

**What remains.** No test rejects an upload of Google's Node client midway.
