package io.regionstore.backup;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AppendRestoreFileRequest;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.CreateRestoreFileRequest;
import io.regionstore.protocol.CreateRestoreFileResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The cluster's side of a transfer. A region server uses the file service, and a client calls
 * region servers.
 */
public interface ClusterFiles {
  /** The server of one attempt to write a file. */
  interface UploadTarget {
    CompletableFuture<CreateRestoreFileResponse> createFile(CreateRestoreFileRequest request);

    /** The append that reaches the file's size also seals it. */
    CompletableFuture<Void> appendChunk(AppendRestoreFileRequest request);

    /** Deletes an unfinished file. Otherwise its server does so once it is idle. */
    default void abandonFile(long fileId) {}
  }

  /** Returns the maximum length of the next chunk to or from the cluster. */
  int getChunkLength();

  /**
   * Reads a part of the store file of {@code task}: from any copy if {@code alternativeNumber} is
   * 0, and otherwise from the replica or combination of shards that it selects.
   */
  CompletableFuture<ByteString> readChunk(
      BackupTask.Copy task, long offset, int length, int alternativeNumber);

  /** Runs {@code attempt}. It may repeat it with other targets. */
  <T> CompletableFuture<T> runUpload(Function<UploadTarget, CompletableFuture<T>> attempt);
}
