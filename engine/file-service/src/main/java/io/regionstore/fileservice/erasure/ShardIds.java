package io.regionstore.fileservice.erasure;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A file server stores a shard as a replica with an id of its own: the file's id with bit 63 set,
 * and bits 59 to 62 XORed with a slot that stands for the code and the index. Every page carries
 * that id, so no shard passes for another one or for a copy of the file. The id determines the
 * content, so a shard from an earlier attempt or an old disk is never stale.
 */
public final class ShardIds {
  private static final int SLOT_SHIFT = 59;
  private static final int SLOT_COUNT = 16;

  private ShardIds() {}

  static long createShardId(long fileId, int slot) {
    return (fileId ^ ((long) slot << SLOT_SHIFT)) | Long.MIN_VALUE;
  }

  public static boolean isShardId(long replicaId) {
    return replicaId < 0;
  }

  /** Returns {@code fileId}, and the ids that its shards have in any code. */
  public static List<Long> listReplicaIds(long fileId) {
    return Stream.concat(
            Stream.of(fileId),
            IntStream.range(0, SLOT_COUNT).mapToObj(slot -> createShardId(fileId, slot)))
        .toList();
  }

  /** Returns the ids of the files to which the replica or shard {@code replicaId} can belong. */
  public static List<Long> listOwnerIds(long replicaId) {
    return isShardId(replicaId) ? listAliasIds(replicaId) : List.of(replicaId);
  }

  /**
   * Returns the 16 file ids that have the same shard ids as {@code id}. A file is converted only if
   * no other of them exists.
   */
  public static List<Long> listAliasIds(long id) {
    return IntStream.range(0, SLOT_COUNT)
        .mapToObj(slot -> createShardId(id, slot) & Long.MAX_VALUE)
        .toList();
  }
}
