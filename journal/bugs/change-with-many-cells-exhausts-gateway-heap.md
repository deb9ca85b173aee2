# A change with millions of cells exhausted the gateway's heap

It was found by reading, in a search for memory that the gateway does not count. Four `ReadChangeStream` calls then read one legal write of 2,300,000 empty cells, and the gateway exited with an `OutOfMemoryError`.

**Cause.** A change was decoded whole, and encoded as one message. The objects of a small cell are many times the three copies that its page reserves.

**Fix.** A change is decoded and sent in parts of 10,000 mutations, as continuations of its first message.

**Cost.** A consumer that uses the gRPC stubs directly must join messages until `done`, as Bigtable's API requires.

**A wrong guess.** Responses of 128 MiB on several shards at once were [suspected](gateway-read-of-large-rows-exhausts-heap.md) too. Sixteen connections to a gateway with eight shards each read a row of 120 MiB, and all completed. The transport charges a response at its header, and admits only one beyond its budget.

**Tests.** `ChangeStreamCallTest.sendsChangeWhoseObjectsExceedHeap`, and `ChangeStreamChecks.joinsMessagesOfChangeWithManyMutations` with Google's client.
