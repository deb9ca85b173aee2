package io.regionstore.coordination;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.StoreMessages.OperationResult;
import io.regionstore.coordination.StoreMessages.StoreOperation;
import io.regionstore.coordination.StoreMessages.StoreOperation.Kind;
import io.regionstore.rpc.Address;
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
    return sendOperation(StoreOperation.newBuilder().setKind(Kind.READ).addAllPaths(paths).build())
        .thenApply(
            result -> result.getRecordsList().stream().map(ZooKeeperStore::convertRecord).toList());
  }

  @Override
  public CompletableFuture<List<String>> listChildren(String path) {
    return sendOperation(startOperation(Kind.LIST, path).build())
        .thenApply(result -> List.copyOf(result.getNamesList()));
  }

  @Override
  public CompletableFuture<Boolean> create(String path, byte[] value) {
    return sendWrite(startOperation(Kind.CREATE, path).setValue(ByteString.copyFrom(value)));
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String path, int expectedVersion, byte[] value) {
    if (expectedVersion < 0) {
      // ZooKeeper would treat -1 as any version.
      return Futures.fail(
          ErrorCode.INVALID_ARGUMENT, "expectedVersion=" + expectedVersion + " is negative");
    }
    return sendWrite(
        startOperation(Kind.UPDATE, path)
            .setExpectedVersion(expectedVersion)
            .setValue(ByteString.copyFrom(value)));
  }

  @Override
  public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
    return sendWrite(startOperation(Kind.DELETE, path).setExpectedVersion(expectedVersion));
  }

  /** Fails later calls, and ends the retries of pending ones. It may be called on any thread. */
  @Override
  public void close() {
    isClosed = true;
  }

  private static StoreOperation.Builder startOperation(Kind kind, String path) {
    return StoreOperation.newBuilder().setKind(kind).addPaths(path);
  }

  private static Optional<VersionedRecord> convertRecord(OperationResult.Record record) {
    return record.hasVersion()
        ? Optional.of(new VersionedRecord(record.getValue().toByteArray(), record.getVersion()))
        : Optional.empty();
  }

  private CompletableFuture<Boolean> sendWrite(StoreOperation.Builder operation) {
    return sendOperation(operation.build()).thenApply(OperationResult::getIsApplied);
  }

  private CompletableFuture<OperationResult> sendOperation(StoreOperation operation) {
    return Futures.retryFor(
        environment,
        RETRY_WINDOW,
        failure -> !isClosed && isRetryable(operation, failure),
        () -> {
          operation.getPathsList().forEach(path -> checkRecord(path, operation.getValue().size()));
          return isClosed
              ? Futures.fail(ErrorCode.UNAVAILABLE, "the coordination store is closed")
              : locator.awaitRoute().thenCompose(route -> route.sendOperation(operation));
        });
  }

  private static boolean isRetryable(StoreOperation operation, Throwable failure) {
    return StoreMethods.isWrite(operation)
        ? StoreException.getCode(failure) == ErrorCode.UNAVAILABLE
        : Futures.isTransient(failure);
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
