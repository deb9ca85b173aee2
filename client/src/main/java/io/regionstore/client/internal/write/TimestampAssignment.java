package io.regionstore.client.internal.write;

import com.google.protobuf.ByteString;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.TimestampState;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.Address;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Obtains one timestamp that follows earlier puts and precedes later ones in all of a table's
 * regions, although each owner has its own sequence.
 *
 * <p>It makes two passes over the owners, with one write without rows for each. The first takes the
 * maximum of their timestamps. The second waits until the clock of each has reached that maximum.
 */
public final class TimestampAssignment {
  /** Exceeds the 5 s by which a new master can set cluster time back. */
  private static final long MAX_LEAD_MICROS = 10_000_000;

  private final CompletableFuture<OptionalLong> result = new CompletableFuture<>();
  private final TableRouter router;
  private final CallerScope scope;

  /** The ranges whose owners have responded in this pass, and which it has yet to skip. */
  private final Queue<KeyRange> coveredRanges =
      new PriorityQueue<>(Comparator.comparing(KeyRange::start, KeyRange.KEY_ORDER));

  /** Servers of 0.4.0 or earlier, which state neither a timestamp nor their ranges. */
  private final Set<Address> legacyOwners = new HashSet<>();

  private OptionalLong timestampMicros = OptionalLong.empty();
  private boolean isSecondPass;

  private TimestampAssignment(TableRouter router, CallerScope scope) {
    this.router = router;
    this.scope = scope;
  }

  public static CompletableFuture<OptionalLong> start(TableRouter router, CallerScope scope) {
    var assignment = new TimestampAssignment(router, scope);
    assignment.queryOwner(ByteString.EMPTY);
    return assignment.result;
  }

  private void queryOwner(ByteString key) {
    router.start(new OwnerQuery(key));
  }

  /** Queries the owner of the first uncovered key above {@code coveredKey}, or ends the pass. */
  private void continuePass(ByteString coveredKey) {
    ByteString nextKey = coveredKey;
    while (!coveredRanges.isEmpty()
        && KeyRange.KEY_ORDER.compare(coveredRanges.element().start(), nextKey) <= 0) {
      ByteString endKey = coveredRanges.remove().end();
      if (endKey.isEmpty()) {
        finishPass();
        return;
      }
      nextKey = Collections.max(List.of(nextKey, endKey), KeyRange.KEY_ORDER);
    }
    queryOwner(nextKey);
  }

  private void finishPass() {
    coveredRanges.clear();
    if (isSecondPass || timestampMicros.isEmpty()) {
      result.complete(timestampMicros);
    } else {
      isSecondPass = true;
      queryOwner(ByteString.EMPTY);
    }
  }

  private final class OwnerQuery extends Operation {
    private final ByteString startKey;

    OwnerQuery(ByteString startKey) {
      super(startKey.toByteArray(), /* isReverse= */ false, TimestampAssignment.this.scope);
      this.startKey = startKey;
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public void sendAttempt(Schema schema, Address owner) {
      if (legacyOwners.contains(owner)) {
        skipRegion();
        return;
      }
      router.calls.sendCall(
          owner,
          DataMethods.WRITE,
          List.of(this),
          /* payloadBytes= */ 0,
          unused -> new WriteRequest(schema.getTableId(), schema.getVersion(), new byte[0], 0),
          (call, response) -> handleResponse(call, owner, response));
    }

    @Override
    public void reportFailure(RegionStoreException failure) {
      result.completeExceptionally(failure);
    }

    private void handleResponse(Call<OwnerQuery> call, Address owner, WriteResponse response) {
      if (response.getRejectionsCount() > 0) {
        router.retryPolicy.handleRejection(call, response.getRejections(0));
      } else if (response.hasTimestampState()) {
        handleState(call, response.getTimestampState());
      } else if (call.tryRelease(this)) {
        legacyOwners.add(owner);
        skipRegion();
      }
    }

    private void handleState(Call<OwnerQuery> call, TimestampState state) {
      List<KeyRange> ranges =
          state.getServedRangesList().stream()
              .map(range -> new KeyRange(range.getStartKey(), range.getEndKey()))
              .toList();
      long maxMicros = Math.max(timestampMicros.orElse(0), state.getAssignedTimestampMicros());
      long leadMicros = maxMicros - state.getClockMicros();
      long waitMicros = isSecondPass ? timestampMicros.orElseThrow() - state.getClockMicros() : 0;
      if (ranges.stream().noneMatch(range -> range.contains(startKey))) {
        router.retryPolicy.handleRejection(
            call, Rejection.newBuilder().setReason(Rejection.Reason.NOT_SERVING).build());
      } else if (leadMicros > MAX_LEAD_MICROS) {
        refuseAssignment(call, leadMicros);
      } else if (waitMicros > 0) {
        router.retryPolicy.handleRejection(
            call,
            Rejection.newBuilder()
                .setReason(Rejection.Reason.OFFLINE)
                .setMessage("its clock is behind the table's assigned timestamps")
                .setRetryDelayMicros(Math.toIntExact(waitMicros))
                .build());
      } else if (call.tryRelease(this)) {
        router.finish(this);
        if (!isSecondPass) {
          timestampMicros = OptionalLong.of(maxMicros);
        }
        coveredRanges.addAll(ranges);
        continuePass(startKey);
      }
    }

    private void refuseAssignment(Call<OwnerQuery> call, long leadMicros) {
      if (call.tryRelease(this)) {
        router.finish(this);
        reportFailure(
            new RequestRefusedException(
                "the assigned timestamps of table '%s' are %d s ahead of cluster time, as after a correction of the clocks, so no single timestamp keeps the order of writes in all regions: give each row a timestamp, write to a new table, or wait for that long. With millisecond timestamps, stop the table's writers meanwhile"
                    .formatted(router.tableName, leadMicros / 1_000_000)));
      }
    }

    private void skipRegion() {
      router.finish(this);
      byte[] endKey = router.locator.findNextBoundary(key);
      coveredRanges.add(
          new KeyRange(startKey, endKey == null ? ByteString.EMPTY : ByteString.copyFrom(endKey)));
      // A direct call would recurse once per region.
      router.context.loop.execute(() -> continuePass(startKey));
    }
  }
}
