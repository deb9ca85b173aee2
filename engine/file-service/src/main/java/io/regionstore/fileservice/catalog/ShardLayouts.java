package io.regionstore.fileservice.catalog;

import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ShardLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Builds and queries the shard layouts of catalog records. */
public final class ShardLayouts {
  /** No file server's name contains it. */
  private static final String SEPARATOR = "/";

  /** A shard that a record lists on a server. */
  public record ShardLocation(long shardId, String serverName) {}

  private ShardLayouts() {}

  /** Returns a layout without checksums. */
  public static ShardLayout createLayout(ErasureCode code, List<String> serverNames) {
    String prefix = serverNames.stream().reduce(ShardLayouts::findCommonPrefix).orElseThrow();
    return ShardLayout.newBuilder()
        .setDataShardCount(code.getDataShardCount())
        .setServerNames(
            serverNames.stream()
                .map(name -> name.substring(prefix.length()))
                .collect(Collectors.joining(SEPARATOR, prefix + SEPARATOR, "")))
        .build();
  }

  /** Returns the name of each shard's server, by index. */
  public static List<String> getServerNames(ShardLayout layout) {
    String[] parts = layout.getServerNames().split(SEPARATOR, -1);
    return Arrays.stream(parts, 1, parts.length).map(parts[0]::concat).toList();
  }

  /** Returns the committed and the pending shards of {@code file}. */
  public static List<ShardLocation> listShards(long fileId, FileRecord file) {
    var shards = new ArrayList<ShardLocation>();
    for (ShardLayout layout : List.of(file.getShards(), file.getPendingShards())) {
      List<String> names = getServerNames(layout);
      for (int index = 0; index < names.size(); index++) {
        shards.add(
            new ShardLocation(
                ErasureCode.fromLayout(layout).getShardId(fileId, index), names.get(index)));
      }
    }
    return shards;
  }

  /** Returns whether {@code file} lists the replica or shard {@code replicaId} on a server. */
  public static boolean isListed(long fileId, FileRecord file, long replicaId, String serverName) {
    return replicaId == fileId
        ? FileRecords.getServerNames(file).contains(serverName)
        : listShards(fileId, file).contains(new ShardLocation(replicaId, serverName));
  }

  /** Returns whether {@code file} lists the targets of a change that has not been committed. */
  public static boolean hasPendingTargets(FileRecord file) {
    return file.hasPendingShards() || (file.hasShards() && file.getReplicasCount() > 0);
  }

  public static FileRecord.Builder clearPendingTargets(FileRecord file) {
    FileRecord.Builder cleared = file.toBuilder().clearPendingShards();
    return file.hasShards() ? cleared.clearReplicas() : cleared;
  }

  private static String findCommonPrefix(String first, String second) {
    String prefix = first;
    while (!second.startsWith(prefix)) {
      prefix = prefix.substring(0, prefix.offsetByCodePoints(prefix.length(), -1));
    }
    return prefix;
  }
}
