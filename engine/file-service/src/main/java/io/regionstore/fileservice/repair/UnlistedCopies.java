package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.fileservice.wire.ShardLayout;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The replicas or shards from which a store file can be restored, whatever its record lists. A
 * record from older coordinators may list only what a later conversion or move has removed.
 */
sealed interface UnlistedCopies {
  record Replicas(List<ServerStatus> holders) implements UnlistedCopies {}

  /** An index outside {@code intactIndexes} has an arbitrary server in {@code layout}. */
  record Shards(ShardLayout layout, Set<Integer> intactIndexes) implements UnlistedCopies {}

  static Optional<UnlistedCopies> findCopies(
      long fileId, FileRecord file, Collection<ServerInventory> inventories) {
    List<ServerStatus> holders = findHolders(fileId, file.getSealedLength(), inventories);
    if (!holders.isEmpty()) {
      return Optional.of(new Replicas(holders.stream().limit(FileRecords.REPLICA_COUNT).toList()));
    }
    return Arrays.stream(ErasureCode.values())
        .flatMap(code -> findShards(fileId, file, code, inventories).stream())
        .findFirst();
  }

  private static Optional<UnlistedCopies> findShards(
      long fileId, FileRecord file, ErasureCode code, Collection<ServerInventory> inventories) {
    long shardLength = code.getShardLength(file.getSealedLength());
    var namesByIndex = new TreeMap<Integer, String>();
    for (int index = 0; index < code.getShardCount(); index++) {
      for (ServerStatus holder :
          findHolders(code.getShardId(fileId, index), shardLength, inventories)) {
        namesByIndex.putIfAbsent(index, holder.getServerName());
      }
    }
    if (namesByIndex.size() < code.getDataShardCount()) {
      return Optional.empty();
    }
    String defaultName = namesByIndex.firstEntry().getValue();
    List<String> names =
        code.streamIndexes().map(index -> namesByIndex.getOrDefault(index, defaultName)).toList();
    ShardLayout.Builder layout = ShardLayouts.createLayout(code, names).toBuilder();
    if (file.getShards().getDataShardCount() == code.getDataShardCount()) {
      layout.addAllChecksums(file.getShards().getChecksumsList());
    }
    return Optional.of(new Shards(layout.build(), namesByIndex.keySet()));
  }

  private static List<ServerStatus> findHolders(
      long replicaId, long length, Collection<ServerInventory> inventories) {
    return inventories.stream()
        .filter(inventory -> inventory.hasIntactReplica(replicaId, length))
        .map(ServerInventory::getStatus)
        .toList();
  }
}
