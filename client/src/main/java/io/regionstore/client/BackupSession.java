package io.regionstore.client;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The calls to the cluster of one backup or restore, and the lease of its temporary snapshot. */
final class BackupSession {
  /** A sixth of the master's lease timeout. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

  /** Above the time for which a region server waits for a file server. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(25);

  /** Applies only while bytes arrive. It lets all chunks in flight pass a link of 20 kB/s. */
  private static final Duration MAX_CALL_EXTENSION = Duration.ofHours(1);

  private final ClientContext context;
  private final DefaultAsyncAdmin admin;

  /** The region servers in round-robin order, without those that failed since the last refresh. */
  private final List<Address> servers = new ArrayList<>();

  BackupSession(ClientContext context, DefaultAsyncAdmin admin) {
    this.context = context;
    this.admin = admin;
  }

  /** Calls a method whose only effect is on the temporary snapshot, so it counts as a read. */
  <Q, R> CompletableFuture<R> callMaster(RpcMethod<Q, R> method, Q request) {
    return admin.submitCall(MasterCall.Kind.LONG_READ, method, () -> request);
  }

  <Q, R> CompletableFuture<R> callServer(Address server, RpcMethod<Q, R> method, Q request) {
    return context.transport.call(
        server, method.withMaxExtension(MAX_CALL_EXTENSION), request, CALL_TIMEOUT);
  }

  /** Creates the table of a restore, and drops {@code snapshot} in the same commit. */
  CompletableFuture<TableDefinition> cloneSnapshot(SnapshotHandle snapshot) {
    return admin.submitClone(snapshot, snapshot.getTableName(), /* dropsSnapshot= */ true);
  }

  /**
   * Renews the lease of {@code snapshot} during {@code action}, and then drops the snapshot. If
   * that fails, the lease expires.
   */
  <T> CompletableFuture<T> useSnapshot(
      SnapshotHandle snapshot, Supplier<CompletableFuture<T>> action) {
    CompletableFuture<T> result = Futures.invoke(action);
    PeriodicTasks.repeatWithDelay(
        context.loop,
        "renewing the lease of a snapshot",
        () -> RENEWAL_INTERVAL,
        () -> !result.isDone() && !context.isClosed(),
        () ->
            Futures.awaitEnd(
                callMaster(BackupMethods.RENEW_SNAPSHOT_LEASE, snapshot)
                    .thenCompose(unused -> refreshServers())));
    return Futures.awaitEnd(result)
        .thenCompose(unused -> Futures.awaitEnd(callMaster(AdminMethods.DROP_SNAPSHOT, snapshot)))
        .thenCompose(unused -> result);
  }

  /**
   * Runs {@code transfer} on the next region server, and repeats it on others within {@code
   * budget}.
   */
  <T> CompletableFuture<T> runTransfer(
      TransferRetryBudget budget, Function<Address, CompletableFuture<T>> transfer) {
    return Futures.retry(
        context.environment,
        budget::allowsRetry,
        () ->
            chooseServer()
                .thenCompose(
                    server ->
                        transfer
                            .apply(server)
                            .whenComplete(
                                (value, failure) -> {
                                  if (failure != null) {
                                    servers.remove(server);
                                  }
                                })));
  }

  private CompletableFuture<Address> chooseServer() {
    return (servers.isEmpty() ? refreshServers() : Futures.completedVoid())
        .thenApply(
            unused -> {
              if (servers.isEmpty()) {
                throw new StoreException(ErrorCode.UNAVAILABLE, "no region server is live");
              }
              Collections.rotate(servers, 1);
              return servers.get(0);
            });
  }

  private CompletableFuture<Void> refreshServers() {
    return context
        .directory
        .fetchClusterInfo()
        .thenAccept(
            info -> {
              List<Address> liveServers =
                  info.getRegionServerAddressesList().stream().map(Address::parse).toList();
              servers.retainAll(liveServers);
              liveServers.stream()
                  .filter(server -> !servers.contains(server))
                  .forEach(servers::add);
            });
  }
}
