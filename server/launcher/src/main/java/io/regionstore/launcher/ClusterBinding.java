package io.regionstore.launcher;

import io.netty.buffer.ByteBuf;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.DeploymentCheck;
import io.regionstore.coordination.GuardedStore;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallOptions;
import io.regionstore.rpc.ClusterTransport;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Restricts the calls of a master, region server or file server to its cluster, and tells clients
 * the cluster's id. On the wire that is the id of {@link DeploymentCheck}, which a copy of the
 * cluster does not share. Every access to the coordination store first reads that id, until it
 * exists. So the process has it before it learns of a peer or hosts a region.
 */
public final class ClusterBinding extends GuardedStore implements Transport {

  // Ranges of the calls of clients.
  private static final int MIN_NODE_METHOD_ID = 120;
  private static final int MIN_SNAPSHOT_METHOD_ID = 140;
  private static final int MAX_BACKUP_METHOD_ID = 169;

  private static final String OLD_CLIENT_MESSAGE =
      "the request has no cluster id, so it could be meant for another cluster. Clients of 0.1.0 and 0.2.0 are no longer served: upgrade the client library or command line to 0.3.0 or later";

  // The calls among masters, region servers and file servers.
  private static final int MIN_PEER_METHOD_ID = 200;
  private static final int MAX_PEER_METHOD_ID = 399;

  private final ClusterTransport transport;
  private final CoordinationStore store;

  private ClusterBinding(ProcessContext context) {
    super(context.coordinationStore());
    transport = new ClusterTransport(context.transport());
    store = context.coordinationStore();
  }

  public static ProcessContext bindContext(ProcessContext context) {
    var binding = new ClusterBinding(context);
    return new ProcessContext(
        context.name(),
        context.address(),
        context.settings(),
        context.environment(),
        binding,
        binding,
        context.features());
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return transport.call(address, method, request, timeout);
  }

  @Override
  public ByteBuf allocateBuffer(int initialCapacity) {
    return transport.allocateBuffer(initialCapacity);
  }

  @Override
  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    boolean revealsAddresses =
        method.id() == DataMethods.GET_CLUSTER_INFO.id() || method.id() == DataMethods.LOCATE.id();
    if (revealsAddresses) {
      transport.serve(method, request -> handler.apply(request).thenApply(this::addClusterId));
    } else if (method.id() >= MIN_PEER_METHOD_ID && method.id() <= MAX_PEER_METHOD_ID) {
      transport.serve(
          method,
          request ->
              transport.hasClusterId()
                  ? handler.apply(request)
                  : Futures.fail(
                      ErrorCode.UNAVAILABLE, "the server has not read its cluster id yet"));
    } else if (isTableMethod(method)) {
      transport.serve(
          method,
          request ->
              CurrentCaller.getCaller().clusterId() == CallOptions.NO_CLUSTER_ID
                  ? Futures.fail(ErrorCode.INVALID_ARGUMENT, OLD_CLIENT_MESSAGE)
                  : handler.apply(request));
    } else {
      transport.serve(method, handler);
    }
  }

  /**
   * Returns whether {@code method} reads or changes tables, snapshots or backups. A client makes
   * such a call only after a lookup, whose response has the cluster id.
   */
  private static boolean isTableMethod(RpcMethod<?, ?> method) {
    int id = method.id();
    return (id < MIN_NODE_METHOD_ID && id != AdminMethods.GET_CLUSTER_STATUS.id())
        || (id >= MIN_SNAPSHOT_METHOD_ID && id <= MAX_BACKUP_METHOD_ID);
  }

  @Override
  protected <T> CompletableFuture<T> accessStore(Supplier<CompletableFuture<T>> access) {
    if (transport.hasClusterId()) {
      return access.get();
    }
    return store
        .read(DeploymentCheck.PATH)
        .thenCompose(
            stored -> {
              stored.ifPresent(
                  record ->
                      transport.adoptClusterId(
                          DeploymentCheck.parseRecord(record).getDeploymentId()));
              return access.get();
            });
  }

  @SuppressWarnings("unchecked") // The copy has the type of response.
  private <R> R addClusterId(R response) {
    long clusterId = transport.getClusterId();
    return (R)
        (response instanceof ClusterInfo info
            ? info.toBuilder().setClusterId(clusterId).build()
            : ((LocateResponse) response).toBuilder().setClusterId(clusterId).build());
  }
}
