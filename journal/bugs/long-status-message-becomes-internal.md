# A long error message turned NOT_FOUND or INVALID_ARGUMENT into INTERNAL

An independent model tester wrote to an unknown family of a table with 200 families, and Google's Java client reported `INTERNAL: http2 exception`.

**Cause.** The message is sent in the trailers, of which gRPC's Java client accepts 8 KiB.

**Fix.** `Statuses` keeps the first and last 250 code points of every message, also in the entries of `MutateRows`. The middle of a longer message is lost.

**Test.** `GatewayMemoryTest.keepsStatusCodeOfLongMessage` got `INTERNAL` without the fix.
