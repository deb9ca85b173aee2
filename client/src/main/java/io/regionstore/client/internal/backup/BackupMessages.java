package io.regionstore.client.internal.backup;

import io.regionstore.backup.S3Location;
import io.regionstore.client.BackupInfo;
import io.regionstore.client.BackupJobInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.PruneResult;
import io.regionstore.client.internal.call.AdminMessages;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.protocol.BackupJobId;
import io.regionstore.protocol.BackupJobResult;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupJobStatus;
import io.regionstore.protocol.BackupSummary;
import io.regionstore.runtime.StoreException;
import java.net.URI;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** Converts between the public types of backups and their messages. */
public final class BackupMessages {
  private BackupMessages() {}

  public static BackupJobSpec.Builder encodeSpec(BackupJobSpec.Kind kind, BackupOptions options) {
    var spec = BackupJobSpec.newBuilder().setKind(kind).setParallelism(options.parallelism());
    options.number().ifPresent(spec::setNumber);
    options.maxBytesPerSecond().ifPresent(spec::setMaxBytesPerSecond);
    return spec;
  }

  /** Rejects a URL with a credential here, so that it reaches no audit log. */
  public static String encodeLocation(URI location) {
    try {
      return S3Location.parse(location.toString()).toString();
    } catch (StoreException invalid) {
      throw new InvalidRequestException(invalid.getCode(), Failures.getMessage(invalid), invalid);
    }
  }

  public static BackupJobId encodeJobId(String jobId) {
    if (!jobId.matches("[0-9a-fA-F]{16}")) {
      throw new InvalidRequestException("expected a job id of 16 hexadecimal digits");
    }
    return BackupJobId.newBuilder().setJobId(HexFormat.fromHexDigitsToLong(jobId)).build();
  }

  public static BackupJobInfo decodeJob(BackupJobStatus status) {
    BackupJobSpec spec = status.getSpec();
    return new BackupJobInfo(
        HexFormat.of().toHexDigits(spec.getJobId()),
        BackupJobInfo.Kind.valueOf(spec.getKind().name()),
        URI.create(spec.getLocation()),
        spec.getTableName(),
        BackupJobInfo.State.valueOf(status.getState().name()),
        AdminMessages.decodeTime(status.getStartTimeMicros()),
        status.getCompletedBytes(),
        status.getTotalBytes(),
        status.getResult().getVerifiedBytes(),
        status.hasFailure() ? Optional.of(status.getFailure().getMessage()) : Optional.empty());
  }

  public static BackupInfo decodeOnlyBackup(BackupJobResult result) {
    return decodeBackup(result.getBackups(0));
  }

  public static List<BackupInfo> decodeBackups(BackupJobResult result) {
    return result.getBackupsList().stream().map(BackupMessages::decodeBackup).toList();
  }

  public static PruneResult decodePruning(BackupJobResult result) {
    return new PruneResult(
        decodeBackups(result),
        result.getRemovedBackupCount(),
        result.getRemovedFileCount(),
        result.getRemovedBytes());
  }

  private static BackupInfo decodeBackup(BackupSummary backup) {
    return new BackupInfo(
        backup.getNumber(),
        backup.getTableName(),
        AdminMessages.decodeTime(backup.getCreationTimeMicros()),
        backup.getRegionCount(),
        backup.getFileCount(),
        backup.getSizeBytes(),
        backup.getCopiedBytes());
  }
}
