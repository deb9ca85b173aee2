package io.regionstore.client.internal.routing;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.rpc.ClusterTransport;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * What all parts of one client share, and the only way from another thread onto its event loop.
 *
 * <p>Unless it states otherwise, every package-private class with mutable state is confined to that
 * loop. A public method never runs protocol code inline, so a dependent action that calls the
 * client cannot re-enter it.
 */
public final class ClientContext {
  public static final String CLOSED_MESSAGE = "the client is closed";

  public final Environment environment;
  public final EventLoop loop;
  public final RandomGenerator random;
  public final ClusterTransport transport;
  public final ClientOptions options;
  public final RetryTiming timing;
  public final OperationIdGenerator operationIds;
  public final ServerDirectory directory;

  /**
   * The routers whose deadline check is scheduled, which include all with an unfinished operation.
   */
  public final Set<TableRouter> activeRouters = new LinkedHashSet<>();

  public final SubmissionQueue submissions;

  /**
   * Results that wait for a timer, which a stopped loop never runs. Closing the client fails them.
   */
  public final Set<CompletableFuture<?>> timedResults = ConcurrentHashMap.newKeySet();

  private volatile boolean isClosed;

  public ClientContext(Environment environment, Transport transport, ClientOptions options) {
    this.environment = environment;
    this.loop = environment.getEventLoop();
    this.random = environment.getRandom();
    this.transport = new ClusterTransport(transport, options.seeds()::contains);
    this.options = options;
    this.timing = new RetryTiming(loop, random);
    this.operationIds = new OperationIdGenerator(loop, random);
    this.directory = new ServerDirectory(loop, random, this.transport, options);
    this.submissions = new SubmissionQueue(this);
  }

  /** Thread-safe. */
  public boolean isClosed() {
    return isClosed;
  }

  /** Thread-safe. */
  public void markClosed() {
    isClosed = true;
    timedResults.forEach(
        result -> result.completeExceptionally(new RequestRefusedException(CLOSED_MESSAGE)));
  }

  /** Queues {@code task} on the loop, or returns false if the loop has stopped. Thread-safe. */
  public boolean tryExecute(Runnable task) {
    try {
      loop.execute(task);
      return true;
    } catch (RejectedExecutionException stopped) {
      return false;
    }
  }

  /**
   * Runs {@code action} on the loop, unless the client is closed or its {@link SubmissionQueue} is
   * full. Thread-safe.
   *
   * @param payloadBytes the heap that the action holds until it completes
   */
  public <T> CompletableFuture<T> submit(long payloadBytes, Supplier<CompletableFuture<T>> action) {
    return submissions.submitAction(payloadBytes + Arguments.OPERATION_OVERHEAD_BYTES, action);
  }
}
