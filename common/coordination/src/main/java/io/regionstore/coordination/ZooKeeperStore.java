package io.regionstore.coordination;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import io.regionstore.coordination.StoreMessages.ReadRecordsResponse;
import io.regionstore.coordination.StoreMessages.StoreRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.zookeeper.common.PathUtils;

/**
 * The {@link CoordinationStore} of the coordinators. It sends {@link StoreMethods} to their leader,
 * and has no ZooKeeper session, thread or connection of its own.
 *
 * <p>A read is retried. A write is retried only if it had no effect.
 */
public final class ZooKeeperStore implements CoordinationStore, AutoCloseable {
  /** Path and value together. ZooKeeper cannot read a transaction of over 1 MiB from its log. */
  public static final int MAX_RECORD_BYTES = 1_000_000;

  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /** No attempt of a call starts later than this. */
  private static final Duration RETRY_WINDOW = Duration.ofSeconds(5);

  private final Environment environment;
  private final LeaderLocator locator;
  private volatile boolean isClosed;

  /**
   * Returns at once, on any thread. Each search for the leader calls the members that {@code
   * memberSupplier} returns at that time.
   */
  public ZooKeeperStore(
      Environment environment,
      Transport transport,
      Supplier<List<Address>> memberSupplier,
      Duration callTimeout) {
    StoreException.checkArgument(
        !memberSupplier.get().isEmpty(), "the list of coordinators is empty");
    this.environment = environment;
    locator = new LeaderLocator(environment.getEventLoop(), transport, memberSupplier, callTimeout);
  }

  @Override
  public CompletableFuture<Optional<VersionedRecord>> read(String path) {
    return readAll(List.of(path)).thenApply(List::getFirst);
  }

  @Override
  public CompletableFuture<List<Optional<VersionedRecord>>> readAll(List<String> paths) {
    if (paths.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return sendRequest(
            StoreMethods.READ_RECORDS,
            StoreRequest.newBuilder().addAllPaths(paths),
            Futures::isTransient)
        .thenApply(
            response ->
                response.getResultsList().stream().map(ZooKeeperStore::convertResult).toList());
  }

  @Override
  public CompletableFuture<List<String>> listChildren(String path) {
    return sendRequest(StoreMethods.LIST_RECORDS, buildRequest(path), Futures::isTransient)
        .thenApply(response -> List.copyOf(response.getNamesList()));
  }

  @Override
  public CompletableFuture<Boolean> create(String path, byte[] value) {
    return sendWrite(
        StoreMethods.CREATE_RECORD, buildRequest(path).setValue(ByteString.copyFrom(value)));
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String path, int expectedVersion, byte[] value) {
    if (expectedVersion < 0) {
      // ZooKeeper would treat -1 as any version.
      return Futures.fail(
          ErrorCode.INVALID_ARGUMENT, "expectedVersion=" + expectedVersion + " is negative");
    }
    return sendWrite(
        StoreMethods.UPDATE_RECORD,
        buildRequest(path)
            .setExpectedVersion(expectedVersion)
            .setValue(ByteString.copyFrom(value)));
  }

  @Override
  public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
    return sendWrite(
        StoreMethods.DELETE_RECORD, buildRequest(path).setExpectedVersion(expectedVersion));
  }

  /** Fails later calls, and ends the retries of pending ones. It may be called on any thread. */
  @Override
  public void close() {
    isClosed = true;
  }

  private static StoreRequest.Builder buildRequest(String path) {
    return StoreRequest.newBuilder().addPaths(path);
  }

  private static Optional<VersionedRecord> convertResult(ReadRecordsResponse.Result result) {
    return result.hasVersion()
        ? Optional.of(new VersionedRecord(result.getValue().toByteArray(), result.getVersion()))
        : Optional.empty();
  }

  private CompletableFuture<Boolean> sendWrite(
      RpcMethod<StoreRequest, BoolValue> method, StoreRequest.Builder request) {
    return sendRequest(
            method, request, failure -> StoreException.getCode(failure) == ErrorCode.UNAVAILABLE)
        .thenApply(BoolValue::getValue);
  }

  private <R> CompletableFuture<R> sendRequest(
      RpcMethod<StoreRequest, R> method,
      StoreRequest.Builder request,
      Predicate<Throwable> isRetryable) {
    return Futures.retryFor(
        environment,
        RETRY_WINDOW,
        failure -> !isClosed && isRetryable.test(failure),
        () -> {
          request.getPathsList().forEach(path -> checkRecord(path, request.getValue().size()));
          return isClosed
              ? Futures.fail(ErrorCode.UNAVAILABLE, "the coordination store is closed")
              : locator.awaitRoute().thenCompose(route -> route.sendRequest(method, request));
        });
  }

  private static void checkRecord(String path, int valueBytes) {
    try {
      PathUtils.validatePath(path);
    } catch (IllegalArgumentException exception) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "cannot use path '" + path + "': " + exception.getMessage());
    }
    long recordBytes = (long) path.getBytes(StandardCharsets.UTF_8).length + valueBytes;
    if (recordBytes > MAX_RECORD_BYTES) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the coordination record %s has %d bytes, and the limit is %d"
              .formatted(path, recordBytes, MAX_RECORD_BYTES));
    }
  }
}
