package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** One responsive server's replicas, in 16 bytes each. Immutable. */
final class ServerInventory {
  private static final long DAMAGED_LENGTH = -1;

  /** The replicas of one response, in id order. It is not empty. */
  static final class Batch {
    private final long[] fileIds;
    private final long[] intactLengths;

    Batch(List<ReplicaSummary> replicas) {
      fileIds = replicas.stream().mapToLong(ReplicaSummary::getFileId).toArray();
      intactLengths =
          replicas.stream()
              .mapToLong(it -> it.getIsDamaged() ? DAMAGED_LENGTH : it.getLength())
              .toArray();
    }

    long getLastFileId() {
      return fileIds[fileIds.length - 1];
    }
  }

  private final ServerStatus status;
  private final List<Batch> batches;
  private final long[] lastFileIds;

  ServerInventory(ServerStatus status, List<Batch> batches) {
    this.status = status;
    this.batches = batches;
    this.lastFileIds = batches.stream().mapToLong(Batch::getLastFileId).toArray();
  }

  ServerStatus getStatus() {
    return status;
  }

  /** Returns whether the server has {@code length} bytes of a file, with no known damage. */
  boolean hasIntactReplica(long fileId, long length) {
    int position = Arrays.binarySearch(lastFileIds, fileId);
    int batchIndex = position < 0 ? -position - 1 : position;
    int index =
        batchIndex == batches.size()
            ? -1
            : Arrays.binarySearch(batches.get(batchIndex).fileIds, fileId);
    return (index < 0 ? 0 : batches.get(batchIndex).intactLengths[index]) >= length;
  }

  LongStream streamFileIds() {
    return batches.stream().flatMapToLong(batch -> Arrays.stream(batch.fileIds));
  }

  long sumIntactBytes() {
    return batches.stream()
        .flatMapToLong(batch -> Arrays.stream(batch.intactLengths))
        .filter(length -> length > 0)
        .sum();
  }
}
