package io.regionstore.client.internal.routing;

import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.OperationIdGenerator.OperationId;
import io.regionstore.protocol.ByteText;
import io.regionstore.rpc.Address;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Work that is routed by one key and retried as a unit: a row of a write or get, an update, or a
 * scan page. It has no future and no timer of its own, since a batch has one per row.
 */
public abstract class Operation {
  public final byte[] key;

  /** Whether the operation is for the keys just below {@link #key}. */
  public final boolean isReverse;

  public final CallerScope scope;

  public long startNanos;
  long deadlineNanos;
  boolean isFinished;

  /** The time after which no server starts an attempt of this write. */
  public long attemptExpiryNanos;

  /** The call whose response decides the present attempt, if one is queued or outstanding. */
  @Nullable Call<?> call;

  /** Whether an earlier attempt may have been executed. */
  boolean isAmbiguous;

  /** Whether a {@code ReadCoalescer} has sent an attempt. */
  public boolean wasCoalesced;

  /** Whether an attempt was part of a large write request. Its retries then stay bulk work. */
  boolean wasSentAsBulk;

  /** Whether the latest attempt was rejected because of a rate limit or an overload. */
  boolean wasOverloaded;

  /**
   * Whether the operation has expired without an effect, while it waited for a server's capacity.
   */
  public boolean hasExpiredInBacklog;

  /** The schema of the latest attempt. */
  public @Nullable Schema attemptSchema;

  /** Why the latest attempt or lookup failed. */
  public @Nullable String retryCause;

  /** Since when the operation has waited for an available region. Empty during an overload. */
  OptionalLong unavailableSinceNanos = OptionalLong.empty();

  // The links of OperationList.
  @Nullable Operation older;
  @Nullable Operation newer;

  private @Nullable OperationId id;

  public Operation(byte[] key, boolean isReverse, CallerScope scope) {
    this.key = key;
    this.isReverse = isReverse;
    this.scope = scope;
  }

  /** Returns whether the operation changes the table. */
  public abstract boolean isWrite();

  /**
   * Sends an attempt to {@code owner}, in this turn of the loop or the next.
   *
   * @throws InvalidRequestException if the operation is not valid under {@code schema}
   */
  public abstract void sendAttempt(Schema schema, Address owner);

  /** Returns whether a late response is expected, and so is no reason to look for another owner. */
  public boolean expectsSlowResponse() {
    return false;
  }

  /** Returns whether the operation starts again if it times out while it waits for a rate limit. */
  public boolean outlastsRateLimit() {
    return false;
  }

  /** Reports the final failure. Only {@link TableRouter} calls it, at most once. */
  public abstract void reportFailure(RegionStoreException failure);

  /** Returns when the caller submitted the operation, which is no later than its start. */
  public long getSubmitNanos() {
    return startNanos;
  }

  /** Returns whether the caller no longer waits, so that no further attempt may be sent. */
  final boolean isCancelled() {
    return scope.cancellation().getAsBoolean();
  }

  /** Returns whether the operation must fail instead of going to a new table of the same name. */
  public boolean isBoundToTable() {
    return mayHaveTakenEffect();
  }

  final boolean mayHaveTakenEffect() {
    return isWrite() && (isAmbiguous || (call != null && call.isSent));
  }

  final void extendAttemptExpiry(long expiryNanos) {
    attemptExpiryNanos += Math.max(0, expiryNanos - attemptExpiryNanos);
  }

  /** Returns the id that all attempts share. The first attempt generates it. */
  public final OperationId getOrGenerateId(OperationIdGenerator generator) {
    if (id == null) {
      id = generator.generateId(0);
    }
    return id;
  }

  final void replaceId(OperationId newId) {
    if (mayHaveTakenEffect()) {
      throw new IllegalStateException(
          "the operation on key="
              + ByteText.format(key)
              + " may have been applied, so its id must not change");
    }
    retireId();
    id = newId;
  }

  /** Records that no further attempt will use the id, if there is one. */
  final void retireId() {
    if (id != null) {
      id.period().retireId(/* hasAttemptWithoutResponse= */ mayHaveTakenEffect());
    }
  }
}
