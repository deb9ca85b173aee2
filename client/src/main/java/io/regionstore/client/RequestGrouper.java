package io.regionstore.client;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Collects the operations of one turn of the event loop into bounded requests, per server. Retries
 * get requests of their own, which a server can hold while their region is opening.
 */
final class RequestGrouper<O extends Operation> {
  /** Sends one request for {@code operations}, which have about {@code sizeBytes} bytes. */
  interface RequestSender<O> {
    void sendRequest(Schema schema, Address server, List<O> operations, int sizeBytes);
  }

  /** Keeps one request from occupying a server's event loop for long. One row may exceed it. */
  static final int MAX_REQUEST_BYTES = 512 << 10;

  /** Below this size, a request's system calls cost more than its rows. */
  private static final int SMALL_REQUEST_BYTES = 4 << 10;

  private final class Group {
    final Schema schema;
    final List<O> operations = new ArrayList<>();
    int sizeBytes;

    Group(Schema schema) {
      this.schema = schema;
    }
  }

  private final EventLoop loop;
  private final RequestSender<O> sender;
  private final ToLongFunction<Address> lingerNanosByServer;
  private final int maxRequestBytes;
  private final Map<Address, Group> firstAttemptGroups = new LinkedHashMap<>();
  private final Map<Address, Group> retryGroups = new LinkedHashMap<>();

  RequestGrouper(EventLoop loop, RequestSender<O> sender) {
    this(loop, sender, server -> 0);
  }

  /** A small request first waits for {@code lingerNanosByServer}, and takes further operations. */
  RequestGrouper(
      EventLoop loop, RequestSender<O> sender, ToLongFunction<Address> lingerNanosByServer) {
    this(loop, sender, lingerNanosByServer, MAX_REQUEST_BYTES);
  }

  RequestGrouper(
      EventLoop loop,
      RequestSender<O> sender,
      ToLongFunction<Address> lingerNanosByServer,
      int maxRequestBytes) {
    this.maxRequestBytes = maxRequestBytes;
    this.lingerNanosByServer = lingerNanosByServer;
    this.loop = loop;
    this.sender = sender;
  }

  @SuppressWarnings("ReferenceEquality") // Each schema version has one instance.
  void add(Schema schema, Address server, O operation, int sizeBytes) {
    Map<Address, Group> openGroups =
        operation.retryCause == null ? firstAttemptGroups : retryGroups;
    Group group = openGroups.get(server);
    if (group == null || group.schema != schema || group.sizeBytes + sizeBytes > maxRequestBytes) {
      var newGroup = new Group(schema);
      openGroups.put(server, newGroup);
      loop.execute(() -> sendOrLinger(openGroups, server, newGroup));
      group = newGroup;
    }
    group.operations.add(operation);
    group.sizeBytes += sizeBytes;
  }

  private void sendOrLinger(Map<Address, Group> openGroups, Address server, Group group) {
    long lingerNanos =
        group.sizeBytes < SMALL_REQUEST_BYTES ? lingerNanosByServer.applyAsLong(server) : 0;
    if (lingerNanos > 0) {
      loop.schedule(Duration.ofNanos(lingerNanos), () -> sendGroup(openGroups, server, group));
    } else {
      sendGroup(openGroups, server, group);
    }
  }

  private void sendGroup(Map<Address, Group> openGroups, Address server, Group group) {
    openGroups.remove(server, group);
    // An operation that has been reported as rejected meanwhile must not be sent.
    group.operations.removeIf(operation -> operation.isFinished);
    if (!group.operations.isEmpty()) {
      sender.sendRequest(group.schema, server, group.operations, group.sizeBytes);
    }
  }
}
