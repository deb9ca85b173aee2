package io.regionstore.client;

import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Wires the parts of one client together. Thread-safe. */
final class DefaultClient implements RegionStoreClient {
  private final ClientContext context;
  private final BlockingCaller caller;
  private final DefaultAsyncAdmin admin;
  private final Runnable runtimeCloser;
  private final Map<String, DefaultAsyncTable> tablesByName = new ConcurrentSkipListMap<>();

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
    return tablesByName.computeIfAbsent(
        name, unused -> new DefaultAsyncTable(name, context, caller));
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
  public void close() {
    context.markClosed();
    if (context.tryExecute(this::abortOperations)) {
      runtimeCloser.run();
    }
  }

  private void abortOperations() {
    tablesByName.values().forEach(DefaultAsyncTable::abortOperations);
    admin.abortCalls();
  }
}
