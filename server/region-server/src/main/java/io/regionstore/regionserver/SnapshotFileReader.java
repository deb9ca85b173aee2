package io.regionstore.regionserver;

import static io.regionstore.runtime.StoreException.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.fileservice.FileService;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.FileChunk;
import io.regionstore.protocol.FileChunks;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ReadSnapshotFileRequest;
import io.regionstore.protocol.SnapshotFileHandle;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a snapshot's store files for a client, which has no access to file servers. The master
 * resolves each handle, so a client reads only the table on which its right was checked.
 */
final class SnapshotFileReader {
  private static final int MAX_CACHED_REFERENCE_COUNT = 256;
  private static final int MAX_PENDING_READ_COUNT = 64;

  private final FileService fileService;
  private final MasterConnection master;

  /** Least recently used first. The file of a handle never changes. */
  private final SequencedMap<SnapshotFileHandle, FileReference> referencesByHandle =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private int pendingReadCount;

  SnapshotFileReader(FileService fileService, MasterConnection master) {
    this.fileService = fileService;
    this.master = master;
  }

  CompletableFuture<FileChunk> readChunk(ReadSnapshotFileRequest request) {
    Limits.checkLength("chunk", Integer.toUnsignedLong(request.getLength()), FileChunks.MAX_LENGTH);
    if (pendingReadCount >= MAX_PENDING_READ_COUNT) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE, pendingReadCount + " reads of backups are pending");
    }
    pendingReadCount++;
    return resolveHandle(request.getFile())
        .thenCompose(
            file ->
                readRange(
                    file, request.getOffset(), request.getLength(), request.getAlternativeNumber()))
        .whenComplete((_, _) -> pendingReadCount--)
        .thenApply(FileChunks::createChunk);
  }

  private CompletableFuture<FileReference> resolveHandle(SnapshotFileHandle handle) {
    FileReference cachedReference = referencesByHandle.get(handle);
    if (cachedReference != null) {
      return completedFuture(cachedReference);
    }
    return master
        .call(ClusterMethods.GET_SNAPSHOT_FILE, handle)
        .thenApply(
            reference -> {
              referencesByHandle.put(handle, reference);
              if (referencesByHandle.size() > MAX_CACHED_REFERENCE_COUNT) {
                referencesByHandle.pollFirstEntry();
              }
              return reference;
            });
  }

  private CompletableFuture<byte[]> readRange(
      FileReference file, long offset, int length, int alternativeNumber) {
    // The rest of the physical file may hold other tables.
    checkArgument(
        offset >= 0 && offset <= file.getFileSizeBytes() - length,
        "offset=%d and length=%d lie outside a store file of %d bytes"
            .formatted(offset, length, file.getFileSizeBytes()));
    return fileService.readAlternative(
        file.getFileId(), file.getStartOffset() + offset, length, alternativeNumber);
  }
}
