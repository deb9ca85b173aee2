package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.Environment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Which servers may have each file. A record also lists the servers that have missed a write, and
 * the targets of a repair, which a partition can keep without a copy.
 */
public final class FileHolders {
  private final ReplicaInventory inventory;
  private final Set<String> inventoriedNames;

  private FileHolders(ReplicaInventory inventory) {
    this.inventory = inventory;
    inventoriedNames = inventory.getServers().getServerNames();
  }

  /** Collects an inventory of the catalog and the file servers now. */
  public static CompletableFuture<FileHolders> collect(
      Environment environment, FileServiceClient client) {
    return ReplicaInventory.collect(environment, client).thenApply(FileHolders::new);
  }

  /** Returns the record of a sealed, non-empty file, without the replicas that are known absent. */
  public Optional<FileRecord> findFile(long fileId) {
    FileRecord file = inventory.getFileOrDefault(fileId);
    if (file.getSealedLength() == 0) {
      return Optional.empty();
    }
    List<String> holderNames =
        inventory.getServers().findHolders(fileId, file).stream()
            .map(ServerStatus::getServerName)
            .toList();
    return Optional.of(
        file.toBuilder()
            .clearReplicas()
            .addAllReplicas(
                file.getReplicasList().stream()
                    .filter(
                        it ->
                            holderNames.contains(it.getServerName())
                                || !inventoriedNames.contains(it.getServerName()))
                    .toList())
            .build());
  }
}
