package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Chooses the servers on which repair builds a new layout of one file.
 *
 * <p>Such a change commits only if all builds succeed, and a degraded file keeps what a failed one
 * has built. So a server is chosen only if its running builds and this one fit, and a server that
 * still has the replica or shard is chosen again. A margin is the space that must stay free, as a
 * multiple of {@code file-server.reserved-space}.
 */
record LayoutTargets(
    ServerDirectory directory,
    ShardMover mover,
    ReplicaInventory inventory,
    long fileId,
    long fileLength) {
  /** Replicas take twice the space of shards, and must not make it low. */
  static final double REPLICA_MARGIN = 4;

  /** Leaves space for flushes. */
  static final double DEFAULT_MARGIN = 1.5;

  /** File servers reject builds below it. */
  private static final double MIN_MARGIN = 1;

  /** Page headers take less than this fraction of the payload. */
  private static final int PAGE_OVERHEAD_DIVISOR = 64;

  private static final int FREE_SPACE_DIVISOR = 4;

  /** Returns the free space of {@code servers} above {@link #REPLICA_MARGIN}. */
  static long sumReplicaSpace(ServerInventories servers) {
    return servers.getInventoriesByName().values().stream()
        .map(ServerInventory::getStatus)
        .filter(ServerInventories::keepsReplicas)
        .mapToLong(status -> Math.max(0, computeBytesAboveMargin(status, REPLICA_MARGIN)))
        .sum();
  }

  private static long computeBytesAboveMargin(ServerStatus status, double margin) {
    return status.getFreeBytes()
        + status.getHeldLogBytes()
        - (long) (margin * status.getReservedBytes());
  }

  /** Returns up to three servers. Unless {@code mayFillDisks}, each keeps a quarter free. */
  List<ServerStatus> chooseReplicaTargets(double margin, boolean mayFillDisks) {
    return chooseTargets(
        Collections.nCopies(FileRecords.REPLICA_COUNT, fileId),
        fileLength,
        margin,
        server -> mayFillDisks || keepsQuarterFree(server, fileLength));
  }

  /**
   * Returns the server of each shard. If {@code mayFillDisks}, the last space goes to one file at a
   * time. Otherwise each server keeps a quarter of its space free.
   */
  Optional<List<RemoteServer>> chooseShardTargets(ErasureCode code, boolean mayFillDisks) {
    long length = code.getShardLength(fileLength);
    Predicate<RemoteServer> isEligible =
        server ->
            server.getStatus().filter(ServerStatus::getSupportsSourceLayout).isPresent()
                && (mayFillDisks || keepsQuarterFree(server, length));
    return Optional.of(
            chooseTargets(
                code.streamIndexes().map(index -> code.getShardId(fileId, index)).toList(),
                length,
                mover.hasRecentCodeChange() ? DEFAULT_MARGIN : MIN_MARGIN,
                isEligible))
        .filter(targets -> targets.size() == code.getShardCount())
        .map(targets -> targets.stream().map(this::getServer).toList());
  }

  /** Returns whether {@code server} has space for one more shard of {@code code}. */
  boolean hasSpaceForShard(RemoteServer server, ErasureCode code) {
    return computeSpareBytes(server, code.getShardLength(fileLength), DEFAULT_MARGIN) >= 0;
  }

  /** Both terms of the capacity are from one inventory, so later builds do not reduce it. */
  private boolean keepsQuarterFree(RemoteServer server, long length) {
    ServerInventory stored = inventory.getServers().getInventoriesByName().get(server.getName());
    return stored != null
        && computeSpareBytes(server, length, DEFAULT_MARGIN)
            >= (stored.sumIntactBytes() + stored.getStatus().getFreeBytes()) / FREE_SPACE_DIVISOR;
  }

  /** Returns a server for each of {@code replicaIds} in their order, or fewer servers. */
  private List<ServerStatus> chooseTargets(
      List<Long> replicaIds, long length, double margin, Predicate<RemoteServer> isEligible) {
    List<Set<String>> holderNames =
        replicaIds.stream()
            .map(id -> inventory.findUnlistedHolderNames(fileId, id, length))
            .toList();
    List<Integer> indexes =
        IntStream.range(0, replicaIds.size())
            .boxed()
            .sorted(Comparator.comparing(index -> holderNames.get(index).isEmpty()))
            .toList();
    var targetsByIndex = new TreeMap<Integer, ServerStatus>();
    for (int index : indexes) {
      List<RemoteServer> peers = targetsByIndex.values().stream().map(this::getServer).toList();
      Optional<ServerStatus> target =
          chooseTarget(peers, holderNames.get(index), length, margin, isEligible);
      if (target.isEmpty()) {
        break;
      }
      targetsByIndex.put(index, target.get());
    }
    return List.copyOf(targetsByIndex.values());
  }

  private Optional<ServerStatus> chooseTarget(
      List<RemoteServer> peers,
      Set<String> holderNames,
      long length,
      double margin,
      Predicate<RemoteServer> isEligible) {
    Predicate<RemoteServer> isHolder = server -> holderNames.contains(server.getName());
    Predicate<RemoteServer> isFit =
        server ->
            !server.hasInvalidCertificate()
                && isEligible.test(server)
                && (isHolder.test(server) || computeSpareBytes(server, length, margin) >= 0);
    Comparator<RemoteServer> order =
        Comparator.<RemoteServer, Boolean>comparing(isFit.negate()::test)
            .thenComparing(isHolder.negate()::test)
            .thenComparing(mover::hasFailedRecently)
            .thenComparingLong(server -> -computeSpareBytes(server, length, margin));
    return directory.chooseServers(FileKind.STORE_FILE, 1, peers, order).stream()
        .filter(status -> isFit.test(getServer(status)))
        .findFirst();
  }

  private long computeSpareBytes(RemoteServer server, long length, double margin) {
    ServerStatus status = server.getStatus().orElse(ServerStatus.getDefaultInstance());
    long builtBytes = mover.getIncomingBytes(server) + length;
    return computeBytesAboveMargin(status, margin)
        - builtBytes
        - builtBytes / PAGE_OVERHEAD_DIVISOR;
  }

  private RemoteServer getServer(ServerStatus status) {
    return directory.getServer(status.getServerName());
  }
}
