package io.regionstore.coordination;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ZKConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One ZooKeeper session on one member. It ends at its first failure, because a new session starts
 * in milliseconds, whereas ZooKeeper's client sleeps for up to a second before it reconnects.
 *
 * <p>Confined to the event loop. Futures complete in the order in which the member responded.
 */
public final class ZooKeeperSession {
  /** The result of a request. {@code value} may be null unless {@code code} is {@code OK}. */
  record Reply<T>(Code code, @Nullable T value) {}

  /** Calls one asynchronous method of ZooKeeper. */
  interface Request<T> {
    void send(ZooKeeper client, ReplyCallback<T> callback);
  }

  /** Receives ZooKeeper's result, on any thread. */
  interface ReplyCallback<T> {
    void accept(int resultCode, @Nullable T value);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ZooKeeperSession.class);
  private static final int SESSION_TIMEOUT_MILLIS = 30_000;
  private static final int MAX_PENDING_REQUESTS = 1 << 16;

  private static final Request<Void> BARRIER =
      (client, callback) ->
          client.multi(
              List.of(Op.check("/", CoordinationStore.ANY_VERSION)),
              (code, _, _, _) -> callback.accept(code, null),
              null);

  /** Lifts the client's 1 MiB bound on a response, which a long listing exceeds. */
  private static final int MAX_RESPONSE_BYTES = 256 << 20;

  /**
   * The time without a response is counted in checks, so a pause of this process adds at most one.
   */
  private static final int MIN_UNRESPONSIVE_CHECKS = 10;

  /** A request may take this many times as long as opening the session, which is also a write. */
  private static final int SLOW_ENSEMBLE_FACTOR = 3;

  /** Two checks span at least one whole interval. */
  private static final int MIN_STALLED_CHECKS = 2;

  private final EventLoop loop;
  private final Address address;
  private final Duration checkInterval;
  private final Runnable stallListener;
  private final ClusterIdCheck clusterIdCheck;
  private final CompletableFuture<Void> established = new CompletableFuture<>();
  private final Map<Long, CompletableFuture<?>> pendingReplies = new LinkedHashMap<>();
  private long lastRequestId;
  private int pendingBarrierCount;
  private @Nullable Client client;
  private int maxUnresponsiveChecks;
  private int unresponsiveCheckCount;
  private boolean isCheckScheduled;
  private boolean hasTimedOut;
  private boolean isReplaced;
  private boolean isClosed;

  /**
   * The session closes if it is not established within {@code maxConnectChecks} intervals. Each
   * check at which it {@link #isStalled} runs {@code stallListener}.
   */
  ZooKeeperSession(
      EventLoop loop,
      Address address,
      Duration checkInterval,
      int maxConnectChecks,
      ClusterIdCheck clusterIdCheck,
      Runnable stallListener) {
    this.loop = loop;
    this.address = address;
    this.checkInterval = checkInterval;
    this.maxUnresponsiveChecks = maxConnectChecks;
    this.stallListener = stallListener;
    this.clusterIdCheck = clusterIdCheck;
  }

  /**
   * Connects. ZooKeeper's constructor loads classes and starts threads, so it runs off the loop.
   */
  void open() {
    if (!isClosed) {
      Thread.ofPlatform().daemon().name("zookeeper-open").start(this::createClient);
    }
  }

  /**
   * Completes when the member has shown the cluster's id, and fails with {@code UNAVAILABLE}
   * otherwise.
   */
  CompletableFuture<Void> awaitEstablished() {
    return established;
  }

  boolean isEstablished() {
    return established.state() == Future.State.SUCCESS;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isStalled() {
    return unresponsiveCheckCount >= MIN_STALLED_CHECKS;
  }

  boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Fails with {@code UNAVAILABLE} if nothing was sent, and else with {@code OUTCOME_UNKNOWN}. */
  <T> CompletableFuture<Reply<T>> send(Request<T> request) {
    if (client == null || isClosed) {
      return failedFuture(createFailure(ErrorCode.UNAVAILABLE, "the session has ended"));
    }
    if (pendingReplies.size() >= MAX_PENDING_REQUESTS) {
      return failedFuture(createFailure(ErrorCode.UNAVAILABLE, "too many pending requests"));
    }
    long requestId = ++lastRequestId;
    var reply = new CompletableFuture<Reply<T>>();
    request.send(
        client,
        (resultCode, value) ->
            executeOnLoop(
                () -> handleReply(requestId, reply, new Reply<>(Code.get(resultCode), value))));
    pendingReplies.put(requestId, reply);
    scheduleResponsivenessCheck();
    return reply;
  }

  /** Commits an empty transaction. */
  public CompletableFuture<?> sendBarrier() {
    pendingBarrierCount++;
    return send(BARRIER).whenComplete((_, _) -> pendingBarrierCount--);
  }

  /**
   * Closes the session as soon as only barriers are pending, which are cheap to repeat. A write
   * would get an unknown outcome, and a long listing would never finish.
   */
  void markReplaced() {
    isReplaced = true;
    closeIfReplaced();
  }

  void close(String reason) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (isEstablished()) {
      LOGGER.info("Leaving coordinator {}: {}", address, reason);
    }
    if (client != null) {
      client.disconnectInBackground();
    }
    established.completeExceptionally(createFailure(ErrorCode.UNAVAILABLE, reason));
    StoreException failure = createFailure(ErrorCode.OUTCOME_UNKNOWN, reason);
    List.copyOf(pendingReplies.values()).forEach(reply -> reply.completeExceptionally(failure));
    pendingReplies.clear();
  }

  private void closeIfReplaced() {
    if (isReplaced && pendingReplies.size() == pendingBarrierCount) {
      close("another member responds sooner");
    }
  }

  private void createClient() {
    try {
      ZooKeeperLogging.applyDefaultLevel();
      var config = new ZKClientConfig();
      config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
      config.setProperty(ZKConfig.JUTE_MAXBUFFER, Integer.toString(MAX_RESPONSE_BYTES));
      // Fails early for an unknown host, for which ZooKeeper would log an error at every attempt.
      if (new InetSocketAddress(address.host(), address.port()).isUnresolved()) {
        throw new IOException("cannot resolve the host name");
      }
      Watcher watcher =
          event -> {
            if (event.getState() == Watcher.Event.KeeperState.AuthFailed) {
              executeOnLoop(() -> close(ReleaseAuthentication.OLD_MEMBER_MESSAGE));
            } else if (event.getState() != Watcher.Event.KeeperState.SyncConnected) {
              executeOnLoop(() -> close("the session is " + event.getState()));
            }
          };
      var newClient = new Client(address, watcher, config);
      ReleaseAuthentication.announceRelease(newClient);
      if (!executeOnLoop(() -> probeMember(newClient))) {
        newClient.disconnectInBackground();
      }
    } catch (IOException | RuntimeException exception) {
      executeOnLoop(() -> close(exception.toString()));
    }
  }

  /** ZooKeeper reports a failed first connection only by failing a request, so this sends one. */
  private void probeMember(Client newClient) {
    if (isClosed) {
      newClient.disconnectInBackground();
      return;
    }
    client = newClient;
    Futures.handleOutcome(
        clusterIdCheck.verifySession(this),
        (_, failure) -> {
          if (failure == null) {
            established.complete(null);
          } else {
            close(String.valueOf(failure.getMessage()));
          }
        });
  }

  private <T> void handleReply(long requestId, CompletableFuture<Reply<T>> future, Reply<T> reply) {
    switch (reply.code()) {
      case OK, NONODE, NODEEXISTS, BADVERSION, NOTEMPTY, BADARGUMENTS -> {
        if (requestId == 1) {
          maxUnresponsiveChecks =
              Math.max(MIN_UNRESPONSIVE_CHECKS, SLOW_ENSEMBLE_FACTOR * unresponsiveCheckCount);
        }
        unresponsiveCheckCount = 0;
        pendingReplies.remove(requestId);
        future.complete(reply);
        closeIfReplaced();
      }
      case AUTHFAILED -> close(ReleaseAuthentication.OLD_MEMBER_MESSAGE);
      default -> close("ZooKeeper reported " + reply.code());
    }
  }

  private void scheduleResponsivenessCheck() {
    if (!isCheckScheduled && !pendingReplies.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(checkInterval, this::checkResponsiveness);
    }
  }

  private void checkResponsiveness() {
    isCheckScheduled = false;
    if (!pendingReplies.isEmpty() && ++unresponsiveCheckCount >= maxUnresponsiveChecks) {
      hasTimedOut = true;
      close(
          "no response within "
              + checkInterval.multipliedBy(maxUnresponsiveChecks).toMillis()
              + " ms");
    } else if (isStalled() && !isClosed) {
      stallListener.run();
    }
    scheduleResponsivenessCheck();
  }

  private StoreException createFailure(ErrorCode code, String reason) {
    return new StoreException(code, "coordinator " + address + ": " + reason);
  }

  /** Returns false if the loop has been shut down, as it may be before ZooKeeper's threads end. */
  private boolean executeOnLoop(Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException exception) {
      return false;
    }
  }

  @SuppressWarnings("try") // The inherited close() throws InterruptedException, and is never used.
  private static final class Client extends ZooKeeper {
    Client(Address address, Watcher watcher, ZKClientConfig config) throws IOException {
      super(address.toString(), SESSION_TIMEOUT_MILLIS, watcher, config);
    }

    /** Unlike {@code close()}, this awaits no response. The session owns nothing, and expires. */
    void disconnectInBackground() {
      Thread.ofPlatform().daemon().name("zookeeper-close").start(cnxn::disconnect);
    }
  }
}
