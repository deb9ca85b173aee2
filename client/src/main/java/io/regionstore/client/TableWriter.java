package io.regionstore.client;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.OperationIdGenerator.OperationId;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.Address;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Sends a table's row mutations. Those for one server in one turn of the loop share a request. */
final class TableWriter {
  /** Receives the outcome of a row. */
  interface OutcomeListener {
    /** The row is durable if {@code failure} is null. */
    void handleOutcome(RowWrite write, @Nullable RegionStoreException failure);
  }

  /** The mutation of one row, at {@code index} in its batch or bulk writer. */
  final class RowWrite extends Operation {
    final MutationSnapshot mutation;
    final long index;

    /** The next mutation of the same key, which {@link RowSequencer} holds back. */
    @Nullable RowWrite successor;

    /** The time before which no attempt is sent, since an earlier mutation may still be applied. */
    @Nullable Long notBeforeNanos;

    private final OutcomeListener listener;
    private @Nullable ByteBuffer encodedMutations;
    private OptionalLong enqueueNanos = OptionalLong.empty();

    private RowWrite(
        MutationSnapshot mutation, long index, OutcomeListener listener, CallerScope scope) {
      super(mutation.key(), /* isReverse= */ false, scope);
      this.mutation = mutation;
      this.index = index;
      this.listener = listener;
    }

    void start() {
      router.start(this);
    }

    void enqueueAfter(RowWrite predecessor) {
      predecessor.successor = this;
      enqueueNanos = OptionalLong.of(router.context.loop.getMonotonicNanos());
    }

    @Override
    long getSubmitNanos() {
      return enqueueNanos.orElse(startNanos);
    }

    @Override
    boolean isWrite() {
      return true;
    }

    @Override
    void sendAttempt(Schema schema, Address owner) {
      if (mutation.length() == 0) {
        throw new InvalidRequestException("the row mutation has no changes");
      }
      long delayNanos =
          notBeforeNanos == null ? 0 : -router.context.timing.getElapsedNanos(notBeforeNanos);
      if (delayNanos > 0) {
        retryCause = "an earlier mutation of the same row has an unknown outcome";
        router.context.loop.schedule(Duration.ofNanos(delayNanos), () -> router.route(this));
        return;
      }
      encodedMutations = schema.encodeMutations(mutation);
      grouper.add(schema, owner, this, key.length + encodedMutations.limit() + ENTRY_HEADER_BYTES);
    }

    @Override
    void reportFailure(RegionStoreException failure) {
      listener.handleOutcome(this, Failures.abbreviateFailure(failure));
    }
  }

  private static final int ENTRY_HEADER_BYTES = 32;
  private static final byte[] NO_RESULT = {};

  private final TableRouter router;
  private final RequestGrouper<RowWrite> grouper;

  TableWriter(TableRouter router) {
    this.router = router;
    this.grouper =
        new RequestGrouper<>(
            router.context.loop, this::sendRequest, router.calls::getWriteLingerNanos);
  }

  long getNowNanos() {
    return router.context.loop.getMonotonicNanos();
  }

  RowWrite createWrite(
      MutationSnapshot mutation, long index, OutcomeListener listener, CallerScope scope) {
    return new RowWrite(mutation, index, listener, scope);
  }

  private void sendRequest(Schema schema, Address server, List<RowWrite> writes, int sizeBytes) {
    router.calls.sendCall(
        server,
        sizeBytes < DataMethods.LARGE_WRITE_BYTES ? DataMethods.WRITE : DataMethods.LARGE_WRITE,
        writes,
        sizeBytes,
        liveWrites -> encodeRequest(schema, liveWrites, sizeBytes),
        this::handleResponse);
    router.completionReporter.recordWrites(server, schema.getTableId(), writes.size());
  }

  private WriteRequest encodeRequest(Schema schema, List<RowWrite> writes, int sizeBytes) {
    var entries = new ByteWriter(sizeBytes);
    for (RowWrite write : writes) {
      OperationId id = write.getOrGenerateId(router.context.operationIds);
      ByteBuffer mutations = requireNonNull(write.encodedMutations);
      RowEntryCursor.writeEntry(
          entries, write.key, id.clientId(), id.timeNanos(), NO_RESULT, mutations);
    }
    return new WriteRequest(
        schema.getTableId(), schema.getVersion(), entries.getArray(), entries.getLength());
  }

  private void handleResponse(Call<RowWrite> call, WriteResponse response) {
    router.context.operationIds.observeUptime(response.getUptimeMicros());
    response
        .getRejectionsList()
        .forEach(rejection -> router.retryPolicy.handleRejection(call, rejection));
    for (RowWrite write : call.operations) {
      if (call.tryRelease(write)) {
        router.finish(write);
        write.listener.handleOutcome(write, null);
      }
    }
  }
}
