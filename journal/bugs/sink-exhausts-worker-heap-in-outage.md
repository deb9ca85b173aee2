# An outage exhausts the heap of the Kafka sink's worker

An independent model tester found it. With 100 KB in a header, or in a field that a transformation removed, a worker of 1 GiB ran out of heap, although its buffer was 32 MiB.

## Cause

The buffer counted the transformed key and value. Each buffered record also retains its headers, and the consumed bytes for the dead letter topic.

## Fix

`RecordSizes` counts both. The public API lacks the consumed bytes, so `ConsumedRecords` reads them from Connect's record class by reflection.

Keeping a copy without those bytes was rejected, because the dead letter would then lack the removed fields. Soft references would still fill the heap that other connectors share.

## Cost

Two reflective calls per record, which was not measured. A Connect release that changes that class loses this part of the count, and fails the test.

## Tests

`RecordMapperTest#countsHeadersAndRemovedFieldsInSizeOfRecord`.
