package io.regionstore.backup;

import io.regionstore.protocol.BackupFailure;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;

/** Classifies and encodes the failures of jobs and their tasks. */
public final class BackupFailures {
  /** A job has more files than {@link JobContext#maxFileCount}. */
  public static final class FileCountException extends StoreException {
    private static final long serialVersionUID = 1;

    private FileCountException(String message) {
      super(ErrorCode.INVALID_ARGUMENT, message);
    }
  }

  private BackupFailures() {}

  /** Returns whether another attempt, perhaps on another server, may succeed. */
  public static boolean isRetryable(Throwable failure) {
    return Futures.isTransient(failure) || StoreException.getCode(failure) == ErrorCode.FENCED;
  }

  public static BackupFailure encodeFailure(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return BackupFailure.newBuilder()
        .setCode(StoreException.getCode(cause).getNumber())
        .setMessage(
            cause instanceof StoreException ? String.valueOf(cause.getMessage()) : cause.toString())
        .build();
  }

  /** Throws {@code INVALID_ARGUMENT} if a restore would bring formats that are not enabled. */
  public static void checkFeatureLevel(int backupLevel, int clusterLevel) {
    if (backupLevel > clusterLevel) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the backup requires feature level %d, and the cluster has at most level %d: upgrade every process, and run 'regionstore upgrade finalize'"
              .formatted(backupLevel, clusterLevel));
    }
  }

  static StoreException createFileCountError(String subject, int maxFileCount) {
    return new FileCountException(
        "%s has over %d files, which is the limit of one job: raise the master's heap"
            .formatted(subject, maxFileCount));
  }
}
