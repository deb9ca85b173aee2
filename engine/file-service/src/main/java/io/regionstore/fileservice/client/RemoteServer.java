package io.regionstore.fileservice.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.DiskBoundCalls;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.CatalogVersions;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.disk.LogSpace;
import io.regionstore.fileservice.wire.CatalogVersionRequest;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one client knows about one file server. It may be stale, so it never proves an action safe.
 */
public final class RemoteServer {
  public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration WRITE_PENALTY = Duration.ofSeconds(5);
  private static final Duration READ_PENALTY = Duration.ofSeconds(2);
  private static final int PROBES_PER_FREE_SPACE = 32;

  /** Less than the time in which the loss of a machine is detected. */
  private static final Duration RECENT_RESPONSE_AGE = Duration.ofMillis(100);

  private final ProcessContext context;
  private final EventLoop loop;
  private final Catalog catalog;
  private final String name;
  private final StoreFilePacer storeFilePacer;
  private final ServerRoute route;
  private @Nullable ServerRecord published;
  private @Nullable CompletableFuture<ServerRecord> recordLoad;
  private @Nullable Address address;

  /** The response to the last probe, or null if there was none. */
  private @Nullable ServerStatus status;

  private @Nullable CompletableFuture<Void> probe;
  private @Nullable ServerStatus lastStatus;
  private long lastResponsiveNanos;
  private long recentResponseEndNanos;
  private long writePenaltyEndNanos;
  private long readPenaltyEndNanos;
  private boolean isUnresponsiveSinceReadFailure;
  private long bulkResponseCount;
  private long appendedBytesSinceProbe;
  private boolean isDeclaredLost;

  /** {@code peerSupplier} lists the file servers that may relay calls to this one. */
  public RemoteServer(
      ProcessContext context,
      Catalog catalog,
      String name,
      Supplier<List<RemoteServer>> peerSupplier) {
    this.context = context;
    this.loop = context.environment().getEventLoop();
    this.catalog = catalog;
    this.name = name;
    this.route = new ServerRoute(context, peerSupplier);
    this.storeFilePacer =
        new StoreFilePacer(loop, context.settings().get(FileServiceSettings.MIN_REPLICA_RATE));
    lastResponsiveNanos = loop.getMonotonicNanos();
    writePenaltyEndNanos = lastResponsiveNanos;
    readPenaltyEndNanos = lastResponsiveNanos;
    recentResponseEndNanos = lastResponsiveNanos;
  }

  public String getName() {
    return name;
  }

  StoreFilePacer getStoreFilePacer() {
    return storeFilePacer;
  }

  public Optional<Address> getAddress() {
    return Optional.ofNullable(address);
  }

  /** Returns whether the server runs on the host of this process. */
  boolean isLocal() {
    return address != null && address.host().equals(context.address().host());
  }

  public Optional<String> getFailureDomain() {
    return getStatus()
        .map(ServerStatus::getFailureDomain)
        .or(() -> Optional.ofNullable(published).map(ServerRecord::getFailureDomain));
  }

  /** Returns the server's status, or nothing if it did not respond to its last probe. */
  public Optional<ServerStatus> getStatus() {
    return Optional.ofNullable(status);
  }

  /** Returns the last status, even if later probes have failed. */
  public Optional<ServerStatus> getLastStatus() {
    return Optional.ofNullable(lastStatus);
  }

  public boolean isResponsive() {
    return status != null;
  }

  /** Returns whether calls reach the server through another file server. */
  public boolean isRelayed() {
    return route.isRelayed();
  }

  /** Returns whether the server is responsive and reports no failure of its disk. */
  public boolean isOperational() {
    return status != null && !FileRecords.hasFailedDisk(status);
  }

  /** Returns whether the server responds, and reports that its disk is slow or has failed. */
  public boolean hasSlowDisk() {
    return status != null && status.getIsDiskSlow();
  }

  /** Returns whether the server responds, but only on connections that are already open. */
  public boolean hasInvalidCertificate() {
    return status != null && status.getHasInvalidCertificate();
  }

  /** Returns whether the server is declared lost, and has not been operational since. */
  public boolean isDeclaredLost() {
    return isDeclaredLost;
  }

  /**
   * Returns whether the server has responded to no probe for {@code duration}, or is declared lost.
   */
  public boolean isUnresponsiveFor(Duration duration) {
    return status == null
        && (isDeclaredLost || loop.getMonotonicNanos() - lastResponsiveNanos >= duration.toNanos());
  }

  public boolean hasWritePenalty() {
    return loop.getMonotonicNanos() - writePenaltyEndNanos < 0;
  }

  boolean hasRespondedRecently() {
    return loop.getMonotonicNanos() - recentResponseEndNanos < 0;
  }

  boolean hasReadPenalty() {
    return loop.getMonotonicNanos() - readPenaltyEndNanos < 0;
  }

  /** Returns whether no call has succeeded since the last {@link #reportReadFailure}. */
  boolean isUnresponsiveSinceReadFailure() {
    return isUnresponsiveSinceReadFailure;
  }

  /** Makes new files avoid the server for a while, unless it has restarted since. */
  void reportWriteFailure(long incarnation) {
    if (status == null || status.getIncarnation() == incarnation) {
      writePenaltyEndNanos = loop.getMonotonicNanos() + WRITE_PENALTY.toNanos();
    }
    Futures.logFailure(probeStatus(), "probing " + name);
  }

  /** Makes reads prefer other servers for a while. */
  void reportReadFailure() {
    readPenaltyEndNanos = loop.getMonotonicNanos() + READ_PENALTY.toNanos();
    isUnresponsiveSinceReadFailure = true;
  }

  /**
   * Returns the space of the last status less this client's appends, or no limit without a status.
   */
  LogSpace estimateLogSpace() {
    return status == null
        ? new LogSpace(Long.MAX_VALUE, 0, 0)
        : new LogSpace(
            status.getFreeLogBytes() - appendedBytesSinceProbe,
            status.getHeldLogBytes(),
            status.getReservedBytes());
  }

  /** Returns the free space of the data disk that spills can use, with a safety margin. */
  long estimateSpareDataBytes() {
    return status == null
        ? 0
        : status.getFreeBytes() - appendedBytesSinceProbe - status.getReservedBytes() / 8;
  }

  /** Probes more often as the disk fills, because other clients use the same space. */
  void reportAppend(int byteCount) {
    appendedBytesSinceProbe += byteCount;
    if (appendedBytesSinceProbe > estimateLogSpace().getAdmissibleBytes() / PROBES_PER_FREE_SPACE) {
      Futures.logFailure(probeStatus(), "probing " + name);
    }
  }

  void reportBulkResponse() {
    bulkResponseCount++;
  }

  /** Returns the number of bulk reads to which the server has responded. */
  long getBulkResponseCount() {
    return bulkResponseCount;
  }

  /** Calls the server. The message of a failure begins with the server's name. */
  public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (address == null || published == null) {
      return loadRecord().thenCompose(_ -> call(method, request, timeout));
    }
    return DiskBoundCalls.callServer(
            route.getTransport(), address, published.getMountId(), method, request, timeout)
        .thenApply(
            response -> {
              isUnresponsiveSinceReadFailure = false;
              recentResponseEndNanos = loop.getMonotonicNanos() + RECENT_RESPONSE_AGE.toNanos();
              return response;
            })
        .exceptionallyCompose(
            failure -> {
              ErrorCode code = StoreException.getCode(failure);
              if (code == ErrorCode.CONNECTION_REFUSED) {
                status = null;
              } else if (code == ErrorCode.UNAVAILABLE && !method.equals(FileMethods.PROBE)) {
                // The server may have restarted with a new mount id.
                Futures.logFailure(probeStatus(), "probing " + name);
              }
              return Futures.fail(code, name + ": " + Futures.unwrap(failure).getMessage());
            });
  }

  /** Completes once the server has synced {@code version}, which the last status then includes. */
  CompletableFuture<Void> storeCatalogVersion(int version, Duration timeout) {
    var request = CatalogVersionRequest.newBuilder().setCatalogVersion(version).build();
    return call(FileMethods.STORE_CATALOG_VERSION, request, timeout)
        .thenRun(
            () -> {
              if (lastStatus != null
                  && !CatalogVersions.isOlder(version, lastStatus.getCatalogVersion())) {
                lastStatus = lastStatus.toBuilder().setCatalogVersion(version).build();
              }
            });
  }

  /** As {@link #storeCatalogVersion}, for {@link JoinWitnesses}. */
  CompletableFuture<NoContent> storeJoinEvidence(int version, Duration timeout) {
    var request =
        CatalogVersionRequest.newBuilder()
            .setCatalogVersion(version)
            .setIsJoinEvidence(true)
            .build();
    return call(FileMethods.STORE_CATALOG_VERSION, request, timeout);
  }

  /** Updates the status. The future never fails. */
  public CompletableFuture<Void> probeStatus() {
    if (probe == null || probe.isDone()) {
      probe =
          call(FileMethods.PROBE, NoContent.getDefaultInstance(), PROBE_TIMEOUT)
              .whenComplete((_, failure) -> updateRoute(failure))
              .thenCompose(this::reloadRecordIfMountIdDiffers)
              .exceptionally(failure -> ServerStatus.getDefaultInstance())
              .thenAccept(this::acceptStatus);
    }
    return probe;
  }

  /** Reads the server's address from the coordination store. */
  CompletableFuture<ServerRecord> loadRecord() {
    if (recordLoad == null || recordLoad.isDone()) {
      recordLoad =
          catalog
              .readServer(name)
              .thenApply(
                  stored -> {
                    if (stored.isEmpty()) {
                      throw new StoreException(
                          ErrorCode.UNAVAILABLE, "file server %s is unknown".formatted(name));
                    }
                    acceptRecord(stored.get().value());
                    return stored.get().value();
                  });
    }
    return recordLoad;
  }

  void acceptRecord(ServerRecord server) {
    published = server;
    address = Address.parse(server.getAddress());
    isDeclaredLost = server.getIsDeclaredLost();
  }

  private void updateRoute(@Nullable Throwable probeFailure) {
    if (address != null) {
      route.recordProbeOutcome(address, probeFailure, this::probeNewRoute);
    }
  }

  /** A probe in progress still uses the old route. */
  private void probeNewRoute() {
    Futures.logFailure(requireNonNull(probe).thenCompose(_ -> probeStatus()), "probing " + name);
  }

  private CompletableFuture<ServerStatus> reloadRecordIfMountIdDiffers(ServerStatus newStatus) {
    return hasPublishedMountId(newStatus)
        ? completedFuture(newStatus)
        : loadRecord().thenApply(_ -> newStatus);
  }

  private boolean hasPublishedMountId(ServerStatus newStatus) {
    return published != null
        && newStatus.getServerName().equals(name)
        && newStatus.getMountId() == published.getMountId();
  }

  private void acceptStatus(ServerStatus newStatus) {
    if (!hasPublishedMountId(newStatus)) {
      status = null;
      return;
    }
    lastResponsiveNanos = loop.getMonotonicNanos();
    if (status == null || status.getIncarnation() != newStatus.getIncarnation()) {
      writePenaltyEndNanos = lastResponsiveNanos;
    }
    status = newStatus;
    lastStatus = newStatus;
    appendedBytesSinceProbe = 0;
    isDeclaredLost &= !isOperational();
  }
}
