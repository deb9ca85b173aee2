package io.regionstore.client;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Collects the operations of one turn of the event loop into bounded requests, per server. Retries
 * get requests of their own, which a server can leave unanswered while their region is opening.
 */
final class RequestGrouper<O extends Operation> {
  /** Sends one request for {@code operations}, which have about {@code sizeBytes} bytes. */
  interface RequestSender<O> {
    void sendRequest(Schema schema, Address server, List<O> operations, int sizeBytes);
  }

  /** Keeps one request from occupying a server's event loop for long. One row may exceed it. */
  static final int MAX_REQUEST_BYTES = 512 << 10;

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
  private final Map<Address, Group> firstAttemptGroups = new LinkedHashMap<>();
  private final Map<Address, Group> retryGroups = new LinkedHashMap<>();

  RequestGrouper(EventLoop loop, RequestSender<O> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  @SuppressWarnings("ReferenceEquality") // Each schema version has one instance.
  void add(Schema schema, Address server, O operation, int sizeBytes) {
    Map<Address, Group> openGroups =
        operation.retryCause == null ? firstAttemptGroups : retryGroups;
    Group group = openGroups.get(server);
    if (group == null
        || group.schema != schema
        || group.sizeBytes + sizeBytes > MAX_REQUEST_BYTES) {
      var newGroup = new Group(schema);
      openGroups.put(server, newGroup);
      loop.execute(
          () -> {
            openGroups.remove(server, newGroup);
            sendGroup(server, newGroup);
          });
      group = newGroup;
    }
    group.operations.add(operation);
    group.sizeBytes += sizeBytes;
  }

  private void sendGroup(Address server, Group group) {
    // An operation that has been reported as refused meanwhile must not be sent.
    group.operations.removeIf(operation -> operation.isFinished);
    if (!group.operations.isEmpty()) {
      sender.sendRequest(group.schema, server, group.operations, group.sizeBytes);
    }
  }
}
