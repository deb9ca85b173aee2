package io.regionstore.protocol;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;

/**
 * The calls of a client that backs up or restores a table. Either operation works on a temporary
 * snapshot, which the master drops once the client stops renewing its lease.
 */
public final class BackupMethods {
  /** The most region records in one {@link #ADD_RESTORE_REGIONS}. */
  public static final int MAX_BATCH_REGION_COUNT = 2_000;

  /** The tasks that a region server runs at a time, for all jobs. Each buffers up to 12 MiB. */
  public static final int MAX_TASKS_PER_SERVER = 4;

  // The active master serves these. Each is safe to repeat.
  public static final RpcMethod<BeginBackupRequest, BeginBackupResponse> BEGIN_BACKUP =
      AdminMethods.defineMethod(
          150, "BeginBackup", BeginBackupRequest.parser(), BeginBackupResponse.parser());
  public static final RpcMethod<BeginRestoreRequest, SnapshotHandle> BEGIN_RESTORE =
      AdminMethods.defineMethod(
          151, "BeginRestore", BeginRestoreRequest.parser(), SnapshotHandle.parser());

  /** The last record of a batch may be as large as a value of the metadata table. */
  public static final RpcMethod<AddRestoreRegionsRequest, Empty> ADD_RESTORE_REGIONS =
      AdminMethods.defineMethod(
          152,
          "AddRestoreRegions",
          AddRestoreRegionsRequest.parser(),
          Empty.parser(),
          FieldLimitCodec.MAX_SMALL_REQUEST_BYTES + Limits.MAX_VALUE_BYTES);

  public static final RpcMethod<SnapshotHandle, Empty> RENEW_SNAPSHOT_LEASE =
      AdminMethods.defineMethod(153, "RenewSnapshotLease", SnapshotHandle.parser(), Empty.parser());

  // The active master serves these, for the jobs that it runs on object storage.
  public static final RpcMethod<BackupJobSpec, BackupJobStatus> START_JOB =
      AdminMethods.defineMethod(
          154, "StartBackupJob", BackupJobSpec.parser(), BackupJobStatus.parser());
  public static final RpcMethod<BackupJobId, BackupJobStatus> GET_JOB =
      AdminMethods.defineMethod(
          155, "GetBackupJob", BackupJobId.parser(), BackupJobStatus.parser());
  public static final RpcMethod<Empty, BackupJobList> LIST_JOBS =
      AdminMethods.defineMethod(156, "ListBackupJobs", Empty.parser(), BackupJobList.parser());
  public static final RpcMethod<BackupJobId, Empty> CANCEL_JOB =
      AdminMethods.defineMethod(157, "CancelBackupJob", BackupJobId.parser(), Empty.parser());

  // Every region server serves these. All appends to a file go to the server that created it.
  public static final RpcMethod<ReadSnapshotFileRequest, FileChunk> READ_SNAPSHOT_FILE =
      defineTransfer(160, "ReadSnapshotFile", ReadSnapshotFileRequest.parser(), FileChunk.parser());
  public static final RpcMethod<CreateRestoreFileRequest, CreateRestoreFileResponse>
      CREATE_RESTORE_FILE =
          defineTransfer(
              161,
              "CreateRestoreFile",
              CreateRestoreFileRequest.parser(),
              CreateRestoreFileResponse.parser());
  public static final RpcMethod<AppendRestoreFileRequest, Empty> APPEND_RESTORE_FILE =
      defineTransfer(162, "AppendRestoreFile", AppendRestoreFileRequest.parser(), Empty.parser());

  private BackupMethods() {}

  private static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> defineTransfer(
      int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {
    return new RpcMethod<>(
        id,
        name,
        TrafficClass.BULK,
        new FieldLimitCodec<>(
            Codec.forAliasedProtobuf(requestParser), FieldLimitCodec.MAX_SMALL_REQUEST_BYTES),
        Codec.forAliasedProtobuf(responseParser));
  }
}
