# The Bigtable gateway

**Problem.** Google's clients know one address and no regions. The Java client exhausts its scan
retries in 1.6 s, and no client retries an increment, so the gateway has to hide splits and failovers.

## Decisions

- **Published stubs.** The 2.60.0 stubs were generated for protobuf 3.25, and pass the tests on our
  4.36.2 runtime with gRPC 1.85.1. Nothing is generated from Google's files.
- **One event loop.** gRPC's Netty version is compatible with ours, so it runs on the client's loop with
  a direct executor. A thread pool was not tried: an earlier loopback measurement put it at three to
  four times the CPU per call.
- **One jar.** A client command and a region server load no gRPC class, and the gateway loads 330.
  `--help` took a median of 1.70 s of CPU with the gateway's libraries in the jar and 1.78 s without, so a
  second class path would gain nothing.
- **Retries end at the deadline.** The client retried for its own timeout whatever the caller did, so an
  abandoned write could land two minutes later, over the caller's newer write. Cancelling a write's future
  now ends its retries.
- **Granularity belongs to the table.** The gateway's own clock would break the order of assigned
  timestamps between gateways. Rounding down per request can hide a write behind a native one in the same
  millisecond. Rounding up makes timestamps run ahead of the clock when both kinds alternate.
- **`DropRowRange` scans and deletes.** A range tombstone would be faster, but needs a new stored format
  and its own split handling. Deletes by key need neither. A [range delete](range-delete.md) has since replaced this.
- **Filters run after the merge, on a list of cells.** A read without a filter pays two untaken branches
  per row. Leading column, version and time bounds are pushed into the merge. Labels travel as cells of
  family 0, so the stored format is unchanged.
- **Filter work is counted, not timed,** so that the simulation replays it. A tokenizer bounds the
  expansion of `((a{1000}){1000}){1000}` before RE2/J compiles it, and finds literals, which is how Google's
  clients express equality.

## Validation and status codes

Three entries for one key, of which two named an unknown family, returned `INVALID_ARGUMENT, UNAVAILABLE, UNAVAILABLE`.
The cause was the Java client: it failed every mutation that waited behind a failed one. That protects the order only if the
failed one can still arrive or be repeated, which an invalid one cannot. Starting the next one needed two precautions. It can fail
within its own start, so a loop replaces recursion. And the schema must be as new as the call, not as the start: otherwise
each unknown family costs another lookup, with growing backoff. 20,000 such mutations of one key now take one lookup.

Every request and filter was then compared with the comments in Google's protos, the source of its Go emulator, and public
reports about the service. The service itself was not called. `RequestValidationTest` holds the result.

- **Rejected now,** as the protos or the emulator do: a cell limit of 0, a sample probability of 0 or 1, an empty key pattern, chain or
  interleave, a `:` in a family pattern, over 100,000 mutations, and a view beside a table name. Most returned nothing or everything
  without an error. The rules are the gateway's own, so the Java client's filters are unchanged.
- **Still accepted** are requests with one clear meaning, listed in docs/guides/bigtable.md. For two of them the service and the emulator
  disagree, and Google's Node client can build an interleave of one filter.
- **The emulator is no authority on codes.** It returns `UNKNOWN` or `INTERNAL` for an unknown family, where reports show `NOT_FOUND`.
  No report gave the code for dropping an unknown family, so that is unchanged.
- **New codes travel beside the old ones.** A client of 0.1.0 reads an unknown error code as `INTERNAL`, and retries an unknown
  reason until its timeout. So a failed increment is a flag on `INVALID`, and the Java client adds `getReason()`.
- **Auto-generated timestamps are rounded in the Java client,** which has the table's schema. Rounding in the gateway would lose
  microseconds in tables that keep them, or need a second schema cache.
- **Fields newer than the 2.60.0 stubs are read by number.** That of `MICROS`, 2, is inferred from the API reference, which lists
  it as the only value besides 0 and 1. That of `SampleRowKeys.row_range` was not found, so any unknown field there is `UNIMPLEMENTED`.

## Measurements

docs/guides/bigtable.md has the figures of a warm gateway. The machine's load average was 80 to 120 on 32 cores.
Over four series, the ratio for batched writes was 0.49 to 0.87, and 0.35 once, on a gateway that was still
compiling. Gets were as low as 0.05 while the JIT compilers of both processes competed for the cores.

**Wrong guess.** Garbage collection took 112 of 1,230 profile samples, so the young generation went from
128 MiB to 384 MiB. Long scans cost 1.6 to 2.3 µs a row before, and 2.0 to 2.5 µs after, once compiled. The
change was reverted.

**Encoding when the transport is ready.** A page was encoded as soon as it arrived, and its chunks then waited for
HTTP/2's flow control, long enough for the collector to copy them. That, and not the size of the young generation, was the
cost. Rows are now encoded 64 KiB at a time, just before they are sent. On an otherwise idle 8-core VM, three runs each,
long scans went from 464,000 to 535,000 rows/s to 801,000 to 852,000, and from 1.9 to 2.3 µs a row to 1.2 to 1.3. Gets and
short scans did not change: Google's client spends four times the gateway's CPU on them.

**Open.** Encoding chunks straight from the packed cells would save a copy of each value, and was not tried.
