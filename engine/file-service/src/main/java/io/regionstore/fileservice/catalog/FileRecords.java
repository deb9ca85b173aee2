package io.regionstore.fileservice.catalog;

import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.IncarnationRange;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.List;

/** Queries on catalog records. */
public final class FileRecords {
  public static final int REPLICA_COUNT = 3;

  /** How many replicas have synced an append before it is acknowledged. */
  public static final int WRITE_QUORUM = 2;

  /** The start of every message about a rollback of the coordinators. */
  static final String ROLLBACK_MESSAGE_PREFIX =
      "the coordinators are older than the data of file server ";

  private FileRecords() {}

  public static String describeRollback(
      String serverName, long recordedEpoch, long publishedEpoch) {
    return "%s%s: they have diskEpoch=%d, but had stored diskEpoch=%d"
        .formatted(ROLLBACK_MESSAGE_PREFIX, serverName, recordedEpoch, publishedEpoch);
  }

  public static String describeVersionRollback(
      String serverName, int recordedVersion, int storedVersion) {
    return "%s%s: they have catalogVersion=%d, but had stored catalogVersion=%d"
        .formatted(ROLLBACK_MESSAGE_PREFIX, serverName, recordedVersion, storedVersion);
  }

  public static List<String> getServerNames(FileRecord file) {
    return file.getReplicasList().stream().map(ReplicaLocation::getServerName).toList();
  }

  /** Returns whether the disk of {@code server} has kept every write to {@code replica}. */
  public static boolean isCurrent(ReplicaLocation replica, ServerStatus server) {
    return server.getFirstCurrentIncarnation() <= replica.getIncarnation()
        || isCreatedIn(replica, server.getEarlierCurrentIncarnationsList());
  }

  public static boolean isCreatedIn(ReplicaLocation replica, List<IncarnationRange> ranges) {
    long incarnation = replica.getIncarnation();
    return ranges.stream()
        .anyMatch(it -> it.getFirst() <= incarnation && incarnation <= it.getLast());
  }

  /** Returns whether a server has ever started under the name of {@code server}. */
  public static boolean isRegistered(Versioned<ServerRecord> server) {
    return server.value().getIncarnation() > 0;
  }

  public static boolean hasFailedDisk(ServerStatus server) {
    return !server.getDiskFailure().isEmpty();
  }

  public static ReplicaLocation createLocation(ServerStatus server) {
    return ReplicaLocation.newBuilder()
        .setServerName(server.getServerName())
        .setIncarnation(server.getIncarnation())
        .build();
  }
}
