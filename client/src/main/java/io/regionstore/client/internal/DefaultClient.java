package io.regionstore.client.internal;

import io.regionstore.client.Admin;
import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.ChangePageReader;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.GatewayClient;
import io.regionstore.client.LoadFile;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.QueryReader;
import io.regionstore.client.Row;
import io.regionstore.client.RowFailure;
import io.regionstore.client.RowSetReader;
import io.regionstore.client.Scan;
import io.regionstore.client.Table;
import io.regionstore.client.TableChange;
import io.regionstore.client.WriteSheddingPolicy;
import io.regionstore.client.internal.call.AdminCaller;
import io.regionstore.client.internal.call.MasterCall.Kind;
import io.regionstore.client.internal.core.BlockingCaller;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.client.internal.routing.SharedLocationCache;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.client.internal.scan.ScanIterator;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Wires the parts of one client together. Thread-safe. */
public final class DefaultClient implements GatewayClient, OperatorClient {
  /** A table that has left the cache keeps working for callers that reference it. */
  public static final int MAX_CACHED_TABLE_COUNT = 10_000;

  /**
   * Callers share no request, lookup, schema or failure, so none gets the result of another's
   * rights.
   */
  private record TableKey(String name, CallerIdentity identity) {}

  private final ClientContext context;
  private final BlockingCaller caller;
  private final AdminCaller adminCaller;
  private final DefaultAsyncAdmin admin;
  private final Runnable runtimeCloser;

  /** Least recently used first. Guarded by itself. */
  private final Map<TableKey, DefaultAsyncTable> tablesByKey =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** {@code runtimeCloser} stops the event loop after its queued tasks, if the client owns it. */
  public DefaultClient(
      Environment environment, Transport transport, ClientOptions options, Runnable runtimeCloser) {
    this.context = new ClientContext(environment, transport, options);
    this.caller = new BlockingCaller(context.loop);
    this.adminCaller = new AdminCaller(context);
    this.admin = new DefaultAsyncAdmin(context, adminCaller);
    this.runtimeCloser = runtimeCloser;
  }

  @Override
  public Table getTable(String name) {
    return new Table(getAsyncTable(name), caller);
  }

  @Override
  public AsyncTable getAsyncTable(String name) {
    return getCachedTable(name, CallerIdentity.SELF);
  }

  private DefaultAsyncTable getCachedTable(String name, CallerIdentity identity) {
    var key = new TableKey(name, identity);
    synchronized (tablesByKey) {
      DefaultAsyncTable table = tablesByKey.get(key);
      if (table == null) {
        SharedLocationCache locations =
            identity.equals(CallerIdentity.SELF)
                ? new SharedLocationCache()
                : getCachedTable(name, CallerIdentity.SELF).getSharedLocations();
        table = new DefaultAsyncTable(new TableRouter(name, identity, context, locations), caller);
        tablesByKey.put(key, table);
        if (tablesByKey.size() > MAX_CACHED_TABLE_COUNT) {
          tablesByKey.remove(tablesByKey.keySet().iterator().next());
        }
      }
      return table;
    }
  }

  @Override
  public Alteration alterTableWithUndo(String tableName, List<TableChange> changes) {
    return caller.awaitWrite(() -> admin.alterTableWithUndo(tableName, changes));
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
  public AsyncTable getDelegatedTable(
      String name, CallerIdentity identity, WriteSheddingPolicy sheddingPolicy) {
    return getCachedTable(name, identity).withSheddingPolicy(sheddingPolicy);
  }

  @Override
  public AsyncAdmin getDelegatedAdmin(CallerIdentity identity) {
    return admin.withCaller(identity);
  }

  @Override
  public RowSetReader createRowSetReader(AsyncTable table) {
    return ((DefaultAsyncTable) table).createRowSetReader();
  }

  @Override
  public ChangePageReader createChangePageReader(
      AsyncTable table,
      ChangeToken token,
      int maxPageCount,
      Predicate<ChangeStreamPage> admission) {
    return ((DefaultAsyncTable) table).createChangePoller(token, maxPageCount, admission);
  }

  @Override
  public QueryReader createQueryReader(
      AsyncTable table, long tableId, Collection<String> families) {
    return ((DefaultAsyncTable) table).createQueryReader(tableId, families);
  }

  @Override
  public CompletableFuture<Void> checkAnyRight(CallerIdentity identity, Duration timeout) {
    CallerScope scope =
        CallerScope.createScope(identity, WriteSheddingPolicy.NEVER)
            .withDeadlineAfter(timeout, context.loop.getMonotonicNanos());
    return adminCaller
        .withScope(scope)
        .callAnyServer(
            DataMethods.GET_CLUSTER_INFO, Empty.getDefaultInstance(), /* isWrite= */ false)
        .thenAccept(info -> {});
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
  public List<CompletableFuture<ConfigurationRecord>> sendHeartbeat(NodeHeartbeat heartbeat) {
    return context.directory.broadcastRequest(NodeMethods.RECORD_NODE_HEARTBEAT, heartbeat);
  }

  @Override
  public <Q, R> R readFromAnyServer(RpcMethod<Q, R> method, Q request) {
    return caller.awaitRead(() -> adminCaller.callAnyServer(method, request, /* isWrite= */ false));
  }

  @Override
  public <Q, R> R writeToAnyServer(RpcMethod<Q, R> method, Q request) {
    return caller.awaitWrite(() -> adminCaller.callAnyServer(method, request, /* isWrite= */ true));
  }

  @Override
  public long lookUpTableId(String tableName) {
    LocateRequest request =
        LocateRequest.newBuilder().setTableName(tableName).setMaxLocationCount(1).build();
    return readFromAnyServer(DataMethods.LOCATE, request).getSchema().getTableId();
  }

  @Override
  public Iterator<Row> scanTable(String tableName, long tableId, Scan scan) {
    return new ScanIterator(
        getCachedTable(tableName, CallerIdentity.SELF)
            .createQueryReader(tableId, List.of())
            .createScanner(scan),
        caller);
  }

  @Override
  public Table getBoundTable(String tableName, long tableId) {
    return new Table(getCachedTable(tableName, CallerIdentity.SELF).withTableId(tableId), caller);
  }

  @Override
  public LoadStatus probeLoad(String tableName, LoadFile emptyFile) {
    return caller.awaitRead(
        () -> getCachedTable(tableName, CallerIdentity.SELF).probeLoad(emptyFile));
  }

  @Override
  public BulkWriter createBulkWriter(
      String tableName,
      BooleanSupplier cancellation,
      long maxBufferedBytes,
      Consumer<RowFailure> failureListener) {
    return getCachedTable(tableName, CallerIdentity.SELF)
        .createBulkWriter(cancellation, maxBufferedBytes, failureListener);
  }

  @Override
  public OptionalLong assignTimestampMicros(String tableName) {
    return caller.awaitRead(() -> startTimestampAssignment(tableName));
  }

  @Override
  public CompletableFuture<OptionalLong> startTimestampAssignment(String tableName) {
    return getCachedTable(tableName, CallerIdentity.SELF).assignTimestampMicros();
  }

  @Override
  public <Q, R> CompletableFuture<R> callMaster(
      RpcMethod<Q, R> method, Q request, boolean isWrite) {
    return adminCaller.submitCall(isWrite ? Kind.WRITE : Kind.READ, method, () -> request);
  }

  @Override
  public CompletableFuture<ChangeStreamPage> readSourcePage(
      ReplicaSource source, ChangeCursor cursor, boolean isSmall, boolean isLinkSlow) {
    return getCachedTable(source.getTableName(), CallerIdentity.SELF)
        .readSourcePage(source.getReplicationId(), cursor, isSmall, isLinkSlow);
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
    adminCaller.abortCalls();
  }
}
