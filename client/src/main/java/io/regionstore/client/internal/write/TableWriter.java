package io.regionstore.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.core.MutationSnapshot;
import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.OperationIdGenerator.OperationId;
import io.regionstore.client.internal.routing.RequestGrouper;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.Address;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Sends a table's row mutations. Those for one server in one turn of the loop share a request. */
public final class TableWriter {
  /** Receives the outcome of a row. */
  public interface OutcomeListener {
    /** The row is durable if {@code failure} is null. */
    void handleOutcome(RowWrite write, @Nullable RegionStoreException failure);
  }

  /** The mutation of one row, at {@code index} in its batch or bulk writer. */
  public final class RowWrite extends Operation {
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

    public void start() {
      router.start(this);
    }

    void enqueueAfter(RowWrite predecessor) {
      predecessor.successor = this;
      enqueueNanos = OptionalLong.of(router.context.loop.getMonotonicNanos());
    }

    /**
     * Returns an unstarted write with a new timeout, which takes this one's position in a backlog.
     */
    RowWrite createReplacement() {
      var replacement = new RowWrite(mutation, index, listener, scope);
      replacement.successor = successor;
      replacement.enqueueNanos = OptionalLong.of(getSubmitNanos());
      replacement.retryCause = Objects.requireNonNullElse(retryCause, "the server has a backlog");
      long restartNanos = getNowNanos() + RetryTiming.MAX_OVERLOAD_BACKOFF_NANOS;
      replacement.notBeforeNanos =
          notBeforeNanos != null && notBeforeNanos - restartNanos > 0
              ? notBeforeNanos
              : restartNanos;
      return replacement;
    }

    @Override
    public long getSubmitNanos() {
      return enqueueNanos.orElse(startNanos);
    }

    @Override
    public boolean isWrite() {
      return true;
    }

    @Override
    public void sendAttempt(Schema schema, Address owner) {
      if (mutation.length() == 0) {
        throw new InvalidRequestException("the row mutation has no changes");
      }
      long delayNanos =
          notBeforeNanos == null ? 0 : -router.context.timing.getElapsedNanos(notBeforeNanos);
      if (delayNanos > 0) {
        retryCause =
            Objects.requireNonNullElse(
                retryCause, "an earlier mutation of the same row has an unknown outcome");
        router.context.loop.schedule(Duration.ofNanos(delayNanos), () -> router.route(this));
        return;
      }
      encodedMutations = schema.encodeMutations(mutation);
      grouper.add(schema, owner, this, key.length + encodedMutations.limit() + ENTRY_HEADER_BYTES);
    }

    @Override
    public void reportFailure(RegionStoreException failure) {
      listener.handleOutcome(this, Failures.abbreviateFailure(failure));
    }
  }

  private static final int ENTRY_HEADER_BYTES = 32;
  private static final byte[] NO_RESULT = {};

  private final TableRouter router;
  private final RequestGrouper<RowWrite> grouper;

  public TableWriter(TableRouter router) {
    this.router = router;
    this.grouper = new RequestGrouper<>(router, this::sendRequest);
  }

  boolean wasRateLimitedSince(long timeNanos) {
    return router.retryPolicy.wasRateLimitedSince(timeNanos);
  }

  long getNowNanos() {
    return router.context.loop.getMonotonicNanos();
  }

  public RowWrite createWrite(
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
    router.calls.setRequestInterval(call, response.getRequestIntervalMicros());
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
