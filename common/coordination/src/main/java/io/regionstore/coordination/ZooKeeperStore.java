package io.regionstore.coordination;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ZooKeeperSession.Reply;
import io.regionstore.coordination.ZooKeeperSession.Request;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.common.PathUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link CoordinationStore} on a ZooKeeper ensemble.
 *
 * <p>ZooKeeper's writes, failed ones included, are ordered by a quorum. Its reads are local, and
 * {@code sync()} is served by a leader alone, even a deposed one. So each read here follows a
 * <b>barrier</b>: an empty transaction that a quorum commits, and that the session's member has
 * applied before it responds. The reads of one turn of the event loop share a barrier.
 *
 * <p>A read is retried on other members. A write is retried only if it was never sent.
 */
public final class ZooKeeperStore implements CoordinationStore, AutoCloseable {
  /** Path and value together. A member drops a connection whose request reaches 1 MiB. */
  public static final int MAX_RECORD_BYTES = 1_000_000;

  /** No attempt of a call starts later than this. */
  private static final Duration RETRY_WINDOW = Duration.ofSeconds(5);

  /** An unresponsive member is left after 10 intervals, or 5 while connecting. */
  private static final Duration RESPONSIVENESS_CHECK_INTERVAL = Duration.ofMillis(100);

  private static final Logger LOGGER = LoggerFactory.getLogger(ZooKeeperStore.class);
  private static final byte[] EMPTY_VALUE = {};

  private final Environment environment;
  private final SessionProvider sessions;
  private volatile boolean isClosed;

  /** A barrier that has not been sent, so that any call which begins now may use it. */
  private @Nullable CompletableFuture<ZooKeeperSession> nextBarrier;

  public ZooKeeperStore(Environment environment, List<Address> members, Duration checkInterval) {
    this(environment, () -> members, checkInterval);
  }

  private ZooKeeperStore(
      Environment environment, Supplier<List<Address>> memberSupplier, Duration checkInterval) {
    this.environment = environment;
    this.sessions = new SessionProvider(environment, memberSupplier, checkInterval);
  }

  /** Returns at once, on any thread. Calls wait for the connection. */
  public static ZooKeeperStore connect(Environment environment, List<Address> members) {
    return connect(environment, () -> members);
  }

  /** Opens each session on one of the members that {@code memberSupplier} returns at that time. */
  static ZooKeeperStore connect(Environment environment, Supplier<List<Address>> memberSupplier) {
    if (memberSupplier.get().isEmpty()) {
      throw new StoreException(ErrorCode.INVALID_ARGUMENT, "the list of coordinators is empty");
    }
    return new ZooKeeperStore(environment, memberSupplier, RESPONSIVENESS_CHECK_INTERVAL);
  }

  @Override
  public CompletableFuture<Optional<VersionedRecord>> read(String path) {
    return sendRead(path, buildReadRequest(path))
        .thenApply(reply -> Optional.ofNullable(reply.value()));
  }

  /** Sends one request. Unlike a transaction, a multi-read continues after a missing node. */
  @Override
  public CompletableFuture<List<Optional<VersionedRecord>>> readAll(List<String> paths) {
    if (paths.isEmpty()) {
      return completedFuture(List.of());
    }
    Request<List<OpResult>> request =
        (client, callback) ->
            client.multi(
                paths.stream().map(Op::getData).toList(),
                (code, _, _, results) -> callback.accept(code, results),
                null);
    return sendRead(paths.getFirst(), request)
        .thenApply(
            reply ->
                Objects.requireNonNull(reply.value()).stream()
                    .map(ZooKeeperStore::convertReadResult)
                    .toList());
  }

  private static Optional<VersionedRecord> convertReadResult(OpResult result) {
    if (result instanceof OpResult.GetDataResult found) {
      return Optional.of(
          new VersionedRecord(
              Objects.requireNonNullElse(found.getData(), EMPTY_VALUE),
              found.getStat().getVersion()));
    }
    Code code = Code.get(((OpResult.ErrorResult) result).getErr());
    if (code != Code.NONODE) {
      throw new StoreException(ErrorCode.UNAVAILABLE, "ZooKeeper reported " + code);
    }
    return Optional.empty();
  }

  @Override
  public CompletableFuture<List<String>> listChildren(String path) {
    Request<List<String>> request =
        (client, callback) ->
            client.getChildren(
                path,
                false,
                (code, _, _, names) ->
                    callback.accept(code, names == null ? null : names.stream().sorted().toList()),
                null);
    return sendRead(path, request)
        .thenApply(reply -> Objects.requireNonNullElse(reply.value(), List.of()));
  }

  @Override
  public CompletableFuture<Boolean> create(String path, byte[] value) {
    return sendWrite(path, value, buildCreateRequest(path, value))
        .thenCompose(
            code ->
                code == Code.NONODE
                    ? create(path.substring(0, path.lastIndexOf('/')), EMPTY_VALUE)
                        .thenCompose(_ -> create(path, value))
                    : completedFuture(code == Code.OK));
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String path, int expectedVersion, byte[] value) {
    if (expectedVersion < 0) {
      // ZooKeeper would treat -1 as any version.
      return Futures.fail(
          ErrorCode.INVALID_ARGUMENT, "expectedVersion=" + expectedVersion + " is negative");
    }
    return sendWrite(path, value, buildSetRequest(path, expectedVersion, value))
        .thenApply(code -> code == Code.OK);
  }

  @Override
  public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
    Request<Void> request =
        (client, callback) ->
            client.delete(path, expectedVersion, (code, _, _) -> callback.accept(code, null), null);
    return sendWrite(path, EMPTY_VALUE, request).thenApply(code -> code == Code.OK);
  }

  /** Fails the pending calls and ends the session. It may be called on any thread. */
  @Override
  public void close() {
    isClosed = true;
    try {
      environment.getEventLoop().execute(sessions::close);
    } catch (RejectedExecutionException exception) {
      LOGGER.debug("The event loop was closed first, so the session ends with the process");
    }
  }

  static Request<VersionedRecord> buildReadRequest(String path) {
    return (client, callback) ->
        client.getData(
            path,
            false,
            (code, _, _, value, stat) ->
                callback.accept(
                    code,
                    stat == null
                        ? null
                        : new VersionedRecord(
                            Objects.requireNonNullElse(value, EMPTY_VALUE), stat.getVersion())),
            null);
  }

  static Request<Void> buildSetRequest(String path, int expectedVersion, byte[] value) {
    return (client, callback) ->
        client.setData(
            path, value, expectedVersion, (code, _, _, _) -> callback.accept(code, null), null);
  }

  static Request<Void> buildCreateRequest(String path, byte[] value) {
    return (client, callback) ->
        client.create(
            path,
            value,
            ZooDefs.Ids.OPEN_ACL_UNSAFE,
            CreateMode.PERSISTENT,
            (code, _, _, _) -> callback.accept(code, null),
            null);
  }

  private <T> CompletableFuture<Reply<T>> sendRead(String path, Request<T> request) {
    return retryWithinWindow(
        Futures::isTransient,
        () -> {
          checkRecord(path, EMPTY_VALUE);
          return awaitBarrier().thenCompose(session -> session.send(request));
        });
  }

  private CompletableFuture<Code> sendWrite(String path, byte[] value, Request<Void> request) {
    return retryWithinWindow(
            failure -> StoreException.getCode(failure) == ErrorCode.UNAVAILABLE,
            () -> {
              checkRecord(path, value);
              return awaitSession().thenCompose(session -> session.send(request));
            })
        .thenApply(
            reply ->
                switch (reply.code()) {
                  case NOTEMPTY -> throw createInvalidPathFailure(path, "the record has children");
                  case BADARGUMENTS ->
                      throw createInvalidPathFailure(path, "ZooKeeper reserves it");
                  default -> reply.code();
                });
  }

  /** Returns a session whose member has applied every write that completed before this call. */
  private CompletableFuture<ZooKeeperSession> awaitBarrier() {
    if (nextBarrier == null) {
      var barrier = new CompletableFuture<ZooKeeperSession>();
      nextBarrier = barrier;
      environment.getEventLoop().execute(() -> sendBarrier(barrier));
    }
    return nextBarrier;
  }

  private void sendBarrier(CompletableFuture<ZooKeeperSession> barrier) {
    nextBarrier = null;
    Futures.forward(
        awaitSession().thenCompose(session -> session.sendBarrier().thenApply(_ -> session)),
        barrier);
  }

  private CompletableFuture<ZooKeeperSession> awaitSession() {
    return isClosed
        ? Futures.fail(ErrorCode.UNAVAILABLE, "the coordination store is closed")
        : sessions.awaitSession();
  }

  private <T> CompletableFuture<T> retryWithinWindow(
      Predicate<Throwable> isRetryable, Supplier<CompletableFuture<T>> attempt) {
    return Futures.retryFor(
        environment, RETRY_WINDOW, failure -> !isClosed && isRetryable.test(failure), attempt);
  }

  private static void checkRecord(String path, byte[] value) {
    try {
      PathUtils.validatePath(path);
    } catch (IllegalArgumentException exception) {
      throw createInvalidPathFailure(path, String.valueOf(exception.getMessage()));
    }
    long recordBytes = (long) path.getBytes(StandardCharsets.UTF_8).length + value.length;
    if (recordBytes > MAX_RECORD_BYTES) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the coordination record %s has %d bytes, and the limit is %d"
              .formatted(path, recordBytes, MAX_RECORD_BYTES));
    }
  }

  private static StoreException createInvalidPathFailure(String path, String reason) {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT, "cannot use path '" + path + "': " + reason);
  }
}
