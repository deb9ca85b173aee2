package io.regionstore.client.internal.routing;

import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.DataMethods;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects the operations of one turn of the event loop into bounded requests, per server. A small
 * request to a busy server first waits for further operations.
 *
 * <p>Retries get requests of their own, which a server can hold while their region is opening. They
 * are sent oldest first, and a backlog of small operations does not become a bulk request.
 */
public final class RequestGrouper<O extends Operation> {
  /** Sends one request for {@code operations}, which have about {@code sizeBytes} bytes. */
  public interface RequestSender<O> {
    void sendRequest(Schema schema, Address server, List<O> operations, int sizeBytes);
  }

  /** Keeps one request from occupying a server's event loop for long. One row may exceed it. */
  public static final int MAX_REQUEST_BYTES = 512 << 10;

  /** Below {@link DataMethods#LARGE_WRITE_BYTES}, from which a request yields to newer ones. */
  private static final int MAX_BACKLOG_REQUEST_BYTES = DataMethods.LARGE_WRITE_BYTES / 2;

  private static final int MIN_REQUESTS_PER_WINDOW = 4;

  /** Below this size, a request's system calls cost more than its rows. */
  private static final int SMALL_REQUEST_BYTES = 4 << 10;

  /** A write request expires with its earliest deadline, so only similar timeouts share one. */
  private record GroupKey(Address server, int timeoutClass, boolean isRetry, int maxBytes) {}

  private record Retry<O>(Schema schema, Address server, O operation, int sizeBytes) {}

  private final class Group {
    final Schema schema;
    final List<O> operations = new ArrayList<>();
    int sizeBytes;
    long maxBytes;

    Group(Schema schema, long maxBytes) {
      this.maxBytes = maxBytes;
      this.schema = schema;
    }
  }

  private final EventLoop loop;
  private final RequestSender<O> sender;
  private final CallTracker calls;
  private final int maxRequestBytes;
  private final Map<GroupKey, Group> openGroups = new LinkedHashMap<>();
  private List<Retry<O>> ungroupedRetries = new ArrayList<>();

  public RequestGrouper(TableRouter router, RequestSender<O> sender) {
    this(router, sender, MAX_REQUEST_BYTES);
  }

  public RequestGrouper(TableRouter router, RequestSender<O> sender, int maxRequestBytes) {
    this.loop = router.context.loop;
    this.calls = router.calls;
    this.sender = sender;
    this.maxRequestBytes = maxRequestBytes;
  }

  public void add(Schema schema, Address server, O operation, int sizeBytes) {
    if (operation.retryCause == null) {
      addToGroup(schema, server, operation, sizeBytes);
      return;
    }
    if (ungroupedRetries.isEmpty()) {
      loop.execute(this::groupRetries);
    }
    ungroupedRetries.add(new Retry<>(schema, server, operation, sizeBytes));
  }

  private void groupRetries() {
    List<Retry<O>> retries = ungroupedRetries;
    ungroupedRetries = new ArrayList<>();
    retries.sort(
        (first, second) -> Long.signum(first.operation.startNanos - second.operation.startNanos));
    for (Retry<O> retry : retries) {
      addToGroup(retry.schema, retry.server, retry.operation, retry.sizeBytes);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Each schema version has one instance.
  private void addToGroup(Schema schema, Address server, O operation, int sizeBytes) {
    boolean isRetry = operation.retryCause != null;
    var key =
        new GroupKey(
            server,
            operation.isWrite()
                ? RetryTiming.classifyTimeout(operation.deadlineNanos - operation.startNanos)
                : 0,
            isRetry,
            isRetry && !operation.wasSentAsBulk
                ? Math.min(maxRequestBytes, MAX_BACKLOG_REQUEST_BYTES)
                : maxRequestBytes);
    Group group = openGroups.get(key);
    if (group == null || group.schema != schema || group.sizeBytes + sizeBytes > group.maxBytes) {
      var newGroup = new Group(schema, key.maxBytes);
      openGroups.put(key, newGroup);
      loop.execute(() -> sendOrLinger(key, newGroup));
      group = newGroup;
    }
    group.operations.add(operation);
    group.sizeBytes += sizeBytes;
  }

  private void sendOrLinger(GroupKey key, Group group) {
    boolean isWrite = group.operations.get(0).isWrite();
    // Retries are the oldest operations, and are released in groups anyway.
    long lingerNanos = key.isRetry() ? 0 : calls.getRequestLingerNanos(key.server(), isWrite);
    if (lingerNanos > 0) {
      // A window that holds few requests could not keep their latency near its target.
      group.maxBytes =
          Math.min(
              Math.min(group.maxBytes, MAX_BACKLOG_REQUEST_BYTES),
              calls.getWriteWindowBytes(key.server()) / MIN_REQUESTS_PER_WINDOW);
      lingerNanos = group.sizeBytes < group.maxBytes ? lingerNanos : 0;
    }
    if (isWrite && group.sizeBytes < SMALL_REQUEST_BYTES) {
      lingerNanos = Math.max(lingerNanos, calls.getWriteLingerNanos(key.server()));
    }
    if (lingerNanos > 0) {
      loop.schedule(Duration.ofNanos(lingerNanos), () -> sendGroup(key, group));
    } else {
      sendGroup(key, group);
    }
  }

  private void sendGroup(GroupKey key, Group group) {
    openGroups.remove(key, group);
    // An operation that has been reported as rejected meanwhile must not be sent.
    group.operations.removeIf(operation -> operation.isFinished);
    if (!group.operations.isEmpty()) {
      sender.sendRequest(group.schema, key.server(), group.operations, group.sizeBytes);
    }
  }
}
