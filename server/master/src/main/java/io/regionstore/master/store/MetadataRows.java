package io.regionstore.master.store;

import io.regionstore.coordination.StoredMessages;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.HexFormat;

/**
 * Builds the rows of the metadata table, and derives their keys. A key is {@code counters}, {@code
 * cluster-time}, or the row's kind, a slash and its process name or its id in 16 hexadecimal
 * digits. The index of a snapshot's region follows in the same form.
 */
public final class MetadataRows {
  private MetadataRows() {}

  public static MetadataRow of(IdCounters counters) {
    return MetadataRow.newBuilder().setCounters(counters).build();
  }

  public static MetadataRow of(TableRecord table) {
    return MetadataRow.newBuilder().setTable(table).build();
  }

  public static MetadataRow of(RegionRecord region) {
    return MetadataRow.newBuilder().setRegion(region).build();
  }

  public static MetadataRow of(ServerRecord server) {
    return MetadataRow.newBuilder().setServer(server).build();
  }

  static MetadataRow of(SplitParent splitParent) {
    return MetadataRow.newBuilder().setSplitParent(splitParent).build();
  }

  public static MetadataRow of(ClockVoter voter) {
    return MetadataRow.newBuilder().setClockVoter(voter).build();
  }

  public static MetadataRow of(BackupJobRecord job) {
    return MetadataRow.newBuilder().setBackupJob(job).build();
  }

  public static MetadataRow of(BackupJobCheckpoint checkpoint) {
    return MetadataRow.newBuilder().setBackupJobCheckpoint(checkpoint).build();
  }

  public static MetadataRow of(SnapshotRecord snapshot) {
    return MetadataRow.newBuilder().setSnapshot(snapshot).build();
  }

  public static MetadataRow of(SnapshotRegion region) {
    return MetadataRow.newBuilder().setSnapshotRegion(region).build();
  }

  public static MetadataRow of(ClockState clock) {
    return MetadataRow.newBuilder().setClockState(clock).build();
  }

  public static MetadataRow ofClusterTime(long timeMicros) {
    return MetadataRow.newBuilder().setClusterTimeMicros(timeMicros).build();
  }

  public static MetadataRow ofGarbageFile(long fileId) {
    return MetadataRow.newBuilder().setGarbageFileId(fileId).build();
  }

  public static MetadataRow ofGarbageLog(long logId) {
    return MetadataRow.newBuilder().setGarbageLogId(logId).build();
  }

  public static boolean isGarbage(MetadataRow row) {
    return row.hasGarbageFileId() || row.hasGarbageLogId();
  }

  /** Returns the region record of a table or a snapshot. For other rows it references nothing. */
  public static RegionRecord getRegionRecord(MetadataRow row) {
    return row.hasSnapshotRegion() ? parseRecord(row.getSnapshotRegion()) : row.getRegion();
  }

  public static RegionRecord parseRecord(SnapshotRegion region) {
    return StoredMessages.parse(
        RegionRecord.parser(), region.getRecord().toByteArray(), "a region of a snapshot");
  }

  public static String getKey(MetadataRow row) {
    return switch (row.getContentCase()) {
      case COUNTERS -> "counters";
      case CLUSTER_TIME_MICROS -> "cluster-time";
      case CLOCK_STEPS, CLOCK_STATE -> "clock-steps";
      case CLOCK_VOTER -> "clock-voter/" + row.getClockVoter().getName();
      case TABLE -> formatKey("table", row.getTable().getSchema().getTableId());
      case REGION -> formatKey("region", row.getRegion().getRegionId());
      case SNAPSHOT -> formatKey("snapshot", row.getSnapshot().getSummary().getSnapshotId());
      case SNAPSHOT_REGION ->
          formatKey(
              formatKey("snapshot-region", row.getSnapshotRegion().getSnapshotId()),
              row.getSnapshotRegion().getIndex());
      case BACKUP_JOB -> formatKey("backup-job", BackupJobIndex.getJobId(row.getBackupJob()));
      case BACKUP_JOB_CHECKPOINT ->
          formatKey(
              formatKey("backup-job-checkpoint", row.getBackupJobCheckpoint().getJobId()),
              row.getBackupJobCheckpoint().getIndex());
      case SERVER -> formatKey("server", row.getServer().getServerId());
      case SPLIT_PARENT ->
          formatKey("split-parent", row.getSplitParent().getParent().getRegionId());
      case GARBAGE_FILE_ID -> formatKey("garbage-file", row.getGarbageFileId());
      case GARBAGE_LOG_ID -> formatKey("garbage-log", row.getGarbageLogId());
      case CONTENT_NOT_SET ->
          throw new StoreException(ErrorCode.CORRUPTED, "metadata row of an unknown kind: " + row);
    };
  }

  private static String formatKey(String kind, long id) {
    return kind + "/" + HexFormat.of().toHexDigits(id);
  }
}
