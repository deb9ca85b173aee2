package io.regionstore.gateway;

import io.regionstore.protocol.Limits;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.WeightedSemaphore;
import java.util.concurrent.Executor;

/** The reservations of one call for its request and its unsent responses. */
final class CallMemory {
  /** The objects of gRPC and the gateway for one call. */
  static final int CALL_OVERHEAD_BYTES = 4 << 10;

  private static final int MAX_SMALL_MESSAGE_BYTES = 128 << 10;
  private static final int MAX_POINT_READ_BYTES = 16 << 10;

  /** A parsed request, its packed mutations, and their copy with the ids of the schema. */
  private static final int PARSED_COPY_COUNT = 3;

  private static final int PARSED_FIELD_BYTES = 128;

  /** An entry of a batch also has an operation in the client, and may fail with an exception. */
  private static final int WRITE_FIELD_BYTES = 320;

  private final GatewayMemory memory;
  private final ConnectionUsage usage;
  private final RequestLimits limits;
  private final WeightedSemaphore.Reservation baseReservation;
  private final WeightedSemaphore.Reservation largeRequestReservation;
  private final WeightedSemaphore.Reservation parsedReservation;
  private final WeightedSemaphore.Reservation responseReservation;

  /** This call's part of {@link ConnectionUsage#writeBytes}. */
  private long writeBytes;

  CallMemory(GatewayMemory memory, RequestLimits limits, ConnectionUsage usage) {
    this.memory = memory;
    this.usage = usage;
    this.limits = limits;
    baseReservation =
        (limits.isRowWrite() ? memory.writeCalls : memory.readCalls).createReservation();
    largeRequestReservation = memory.largeRequests.createReservation();
    parsedReservation =
        (limits.isRowWrite() ? memory.parsedWrites : memory.parsedReads).createReservation(usage);
    responseReservation = memory.unsentResponses.createReservation();
  }

  /**
   * Accounts for an unparsed request of which {@code sizeBytes} have arrived. It never waits, since
   * partial requests would deadlock.
   *
   * @throws StoreException {@code INVALID_ARGUMENT} above the method's limit, and {@code
   *     UNAVAILABLE} if a pool is exhausted
   */
  void reserveUnparsedBytes(long sizeBytes) {
    Limits.checkLength("received part of the request", sizeBytes, limits.maxSizeBytes());
    long largeBytes = Math.max(0, sizeBytes - MAX_SMALL_MESSAGE_BYTES);
    resizeBaseReservation(sizeBytes - largeBytes);
    // The threshold rises with a request's progress, so new requests cannot starve advanced ones.
    long thresholdBytes =
        memory.largeRequests.getCapacityBytes() / (isLightWrite() ? 2 : 3) + 4 * largeBytes;
    if (largeBytes > 0 && !largeRequestReservation.tryResize(largeBytes, thresholdBytes)) {
      throw createExhaustionError(ErrorCode.UNAVAILABLE, largeRequestReservation);
    }
    setWriteBytes(CALL_OVERHEAD_BYTES + sizeBytes);
  }

  /** Runs {@code callback} once the request may be parsed: at once, or later on {@code loop}. */
  void acquireParsedBytes(long sizeBytes, long fieldCount, Executor loop, Runnable callback) {
    long parsedBytes =
        PARSED_COPY_COUNT * sizeBytes
            + fieldCount * (limits.isRowWrite() ? WRITE_FIELD_BYTES : PARSED_FIELD_BYTES);
    if (!limits.isRowWrite() && tryReserveSmallRead(parsedBytes)) {
      callback.run();
      return;
    }
    parsedReservation.acquireBytes(
        parsedBytes,
        loop,
        () -> {
          largeRequestReservation.releaseBytes();
          resizeBaseReservation(0);
          setWriteBytes(CALL_OVERHEAD_BYTES);
          callback.run();
        });
  }

  /** Accounts for the {@code sizeBytes} of responses that the transport holds. */
  void reserveUnsentBytes(long sizeBytes) {
    if (!responseReservation.tryResize(Math.max(0, sizeBytes - CALL_OVERHEAD_BYTES))) {
      // UNAVAILABLE would state that the call had no effect.
      throw createExhaustionError(ErrorCode.OUTCOME_UNKNOWN, responseReservation);
    }
  }

  /** A rejected upload must not displace the others until its stream has closed. */
  void releaseRequest() {
    baseReservation.tryResize(CALL_OVERHEAD_BYTES, getBaseLimitBytes());
    setWriteBytes(Math.min(writeBytes, CALL_OVERHEAD_BYTES));
    largeRequestReservation.releaseBytes();
    parsedReservation.releaseBytes();
  }

  void releaseAll() {
    releaseRequest();
    baseReservation.releaseBytes();
    setWriteBytes(0);
    responseReservation.releaseBytes();
  }

  /** Row sets get half of the pool, and wait in that of large reads beyond it. */
  private boolean tryReserveSmallRead(long parsedBytes) {
    if (parsedBytes <= MAX_POINT_READ_BYTES) {
      resizeBaseReservation(parsedBytes);
      return true;
    }
    return parsedBytes <= MAX_SMALL_MESSAGE_BYTES
        && baseReservation.tryResize(
            CALL_OVERHEAD_BYTES + parsedBytes, memory.readCalls.getCapacityBytes() / 2);
  }

  private void resizeBaseReservation(long requestBytes) {
    if (!baseReservation.tryResize(CALL_OVERHEAD_BYTES + requestBytes, getBaseLimitBytes())) {
      throw createExhaustionError(ErrorCode.UNAVAILABLE, baseReservation);
    }
  }

  private long getBaseLimitBytes() {
    return limits.isRowWrite() && !isLightWrite() ? memory.regularWriteCallBytes : Long.MAX_VALUE;
  }

  /** Returns whether this call is a write, and the other writes of its connection hold little. */
  private boolean isLightWrite() {
    return limits.isRowWrite() && usage.writeBytes - writeBytes <= memory.maxLightConnectionBytes;
  }

  private void setWriteBytes(long sizeBytes) {
    if (limits.isRowWrite()) {
      usage.writeBytes += sizeBytes - writeBytes;
      writeBytes = sizeBytes;
    }
  }

  private static StoreException createExhaustionError(
      ErrorCode code, WeightedSemaphore.Reservation reservation) {
    return new StoreException(code, "the gateway's " + reservation.describeExhaustion());
  }
}
