package io.regionstore.master.store;

import com.google.protobuf.MessageLite;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.TableRequest;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the heap that requests hold while they wait for the metadata log, which can stall for
 * longer than their callers wait. Each method has its own limit, so that none can starve another.
 */
public final class PendingRequestLimiter {
  private static final int HEAP_DIVISOR = 64;

  /** The futures and the transport's state of one call. */
  private static final long REQUEST_OVERHEAD_BYTES = 1 << 10;

  /** A region's summary and its encoding. */
  private static final long LISTED_REGION_BYTES = 300;

  /** A list element that refers to a message of the state. */
  private static final long LIST_ELEMENT_BYTES = 8;

  /** The parsed records of one {@link RegionBatch}, or a read of the metadata table. */
  private static final long PAGE_BYTES = 5 << 20;

  private final MetadataState state;
  private final long maxBytesPerMethod;
  private final Map<String, Long> pendingBytesByMethodName = new HashMap<>();

  public PendingRequestLimiter(long heapBytes, MetadataState state) {
    this.state = state;
    maxBytesPerMethod = heapBytes / HEAP_DIVISOR;
  }

  /**
   * Runs {@code handler}, or fails with {@code UNAVAILABLE} if the method is above its limit. So a
   * request of any size is admitted once the earlier ones have completed.
   */
  public <Q, R> CompletableFuture<R> runRequest(
      RpcMethod<Q, R> method, Q request, Supplier<CompletableFuture<R>> handler) {
    String methodName = method.name();
    long pendingBytes = pendingBytesByMethodName.getOrDefault(methodName, 0L);
    if (pendingBytes > maxBytesPerMethod) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE,
          "pending %s requests hold %d bytes of the master's heap, and the limit is %d"
              .formatted(methodName, pendingBytes, maxBytesPerMethod));
    }
    long requestBytes =
        REQUEST_OVERHEAD_BYTES
            + (request instanceof MessageLite message ? message.getSerializedSize() : 0)
            + estimateResultBytes(method, request);
    pendingBytesByMethodName.merge(methodName, requestBytes, Long::sum);
    return Futures.invoke(handler)
        .whenComplete(
            (_, _) -> pendingBytesByMethodName.merge(methodName, -requestBytes, Long::sum));
  }

  private <Q> long estimateResultBytes(RpcMethod<Q, ?> method, Q request) {
    if (method.id() == AdminMethods.LIST_REGIONS.id()) {
      long listingBytes = LISTED_REGION_BYTES * state.getRegionCount();
      return request instanceof TableRequest listing && listing.hasPageToken()
          ? Math.min(listingBytes, PAGE_BYTES)
          : listingBytes;
    }
    if (method.equals(AdminMethods.LIST_TABLES)) {
      return LIST_ELEMENT_BYTES * state.getTables().size();
    }
    if (method.equals(AdminMethods.LIST_SNAPSHOTS)) {
      return LIST_ELEMENT_BYTES * state.getSnapshots().getRecords().size();
    }
    return method.equals(AdminMethods.READ_SNAPSHOT)
            || method.equals(DataMethods.GET)
            || method.equals(DataMethods.SCAN)
            || method.equals(DataMethods.MULTI_SCAN)
        ? PAGE_BYTES
        : 0;
  }
}
