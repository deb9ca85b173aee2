package io.regionstore.fileservice;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.rpc.Address;

/**
 * A file server, as of its last probe. Only {@code name} and {@code address} are known of a server
 * that is {@link State#UNREACHABLE}.
 */
public record FileServerSummary(
    String name,
    String address,
    String failureDomain,
    State state,
    int replicaCount,
    long freeBytes,
    boolean isSpaceLow) {
  /** Whether a file server takes new replicas, or why it does not. */
  public enum State {
    SERVING,
    FULL,
    /** It takes no files until earlier servers have recorded its registration. */
    JOINING,
    DECOMMISSIONING,
    DISK_FAILED,
    UNREACHABLE
  }

  public static FileServerSummary fromServer(RemoteServer server) {
    ServerStatus status = server.getStatus().orElse(ServerStatus.getDefaultInstance());
    return new FileServerSummary(
        server.getName(),
        server.getAddress().map(Address::toString).orElse(""),
        status.getFailureDomain(),
        server.isResponsive() ? getState(status) : State.UNREACHABLE,
        status.getReplicaCount(),
        status.getFreeBytes(),
        status.getIsSpaceLow());
  }

  private static State getState(ServerStatus status) {
    if (FileRecords.hasFailedDisk(status)) {
      return State.DISK_FAILED;
    }
    if (status.getIsDecommissioning()) {
      return State.DECOMMISSIONING;
    }
    if (status.getIsJoining()) {
      return State.JOINING;
    }
    return status.getAcceptsStoreFiles() ? State.SERVING : State.FULL;
  }
}
