package io.regionstore.client;

import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Wires the parts of one client together. Thread-safe. */
final class DefaultClient implements GatewayClient {
  /** A table that has left the cache keeps working for callers that reference it. */
  static final int MAX_CACHED_TABLE_COUNT = 10_000;

  private final ClientContext context;
  private final BlockingCaller caller;
  private final DefaultAsyncAdmin admin;
  private final Runnable runtimeCloser;

  /** Least recently used first. Guarded by itself. */
  private final Map<String, AsyncTable> tablesByName =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** {@code runtimeCloser} stops the event loop after its queued tasks, if the client owns it. */
  DefaultClient(
      Environment environment, Transport transport, ClientOptions options, Runnable runtimeCloser) {
    this.context = new ClientContext(environment, transport, options);
    this.caller = new BlockingCaller(context.loop);
    this.admin = new DefaultAsyncAdmin(context);
    this.runtimeCloser = runtimeCloser;
  }

  @Override
  public Table getTable(String name) {
    return new Table(getAsyncTable(name), caller);
  }

  @Override
  public AsyncTable getAsyncTable(String name) {
    synchronized (tablesByName) {
      AsyncTable table =
          tablesByName.computeIfAbsent(
              name, unused -> new DefaultAsyncTable(name, context, caller));
      if (tablesByName.size() > MAX_CACHED_TABLE_COUNT) {
        tablesByName.remove(tablesByName.keySet().iterator().next());
      }
      return table;
    }
  }

  @Override
  public Admin getAdmin() {
    return new Admin(admin, caller);
  }

  @Override
  public AsyncAdmin getAsyncAdmin() {
    return admin;
  }

  @Override
  public AsyncTable getGuardedTable(String name, AttemptGuard guard) {
    return ((DefaultAsyncTable) getAsyncTable(name)).withGuard(guard);
  }

  @Override
  public AsyncAdmin getGuardedAdmin(AttemptGuard guard) {
    return admin.withGuard(guard);
  }

  @Override
  public RowSetReader createRowSetReader(AsyncTable table) {
    return ((DefaultAsyncTable) table).createRowSetReader();
  }

  @Override
  public long getPendingBytes() {
    return context.submissions.getPendingBytes();
  }

  @Override
  public CompletableFuture<Boolean> refreshServers() {
    return context
        .submit(0, context.directory::fetchClusterInfo)
        .thenApply(info -> info.getRegionServerAddressesCount() > 0);
  }

  @Override
  public void sendHeartbeat(NodeHeartbeat heartbeat) {
    context.directory.broadcastRequest(NodeMethods.RECORD_NODE_HEARTBEAT, heartbeat);
  }

  @Override
  public void close() {
    context.markClosed();
    if (context.tryExecute(this::abortOperations)) {
      runtimeCloser.run();
    }
  }

  private void abortOperations() {
    List.copyOf(context.activeRouters).forEach(TableRouter::abortOperations);
    admin.abortCalls();
  }
}
