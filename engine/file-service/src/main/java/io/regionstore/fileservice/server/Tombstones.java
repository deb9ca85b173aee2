package io.regionstore.fileservice.server;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.LinkedHashMap;

/**
 * The files that were fenced or deleted on this incarnation of a file server, which must never be
 * created on it afterwards.
 *
 * <p>A create carries a generation from before its file entered the catalog, and so from before any
 * fence or deletion of that file. A tombstone can therefore expire once creates of its generation
 * are refused.
 */
final class Tombstones {
  private static final int RETAINED_GENERATION_COUNT = 300;

  /** The generation at which each file was added, oldest first. */
  private final LinkedHashMap<Long, Long> generationsByFileId = new LinkedHashMap<>();

  private long oldestRetainedGeneration;

  void addFile(long fileId, long generation) {
    generationsByFileId.putIfAbsent(fileId, generation);
    oldestRetainedGeneration = generation - RETAINED_GENERATION_COUNT;
    while (generationsByFileId.firstEntry().getValue() < oldestRetainedGeneration) {
      generationsByFileId.pollFirstEntry();
    }
  }

  /** Throws {@code FENCED} if {@code fileId} has a tombstone. */
  void checkNotFenced(long fileId) {
    if (generationsByFileId.containsKey(fileId)) {
      throw new StoreException(
          ErrorCode.FENCED, "fileId=%d is fenced or deleted".formatted(fileId));
    }
  }

  /** Throws unless a create of {@code fileId} that carries {@code generation} may proceed. */
  void checkCreatable(long fileId, long generation) {
    checkNotFenced(fileId);
    if (generation < oldestRetainedGeneration) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the create of fileId=%d has expired: generation=%d is below %d"
              .formatted(fileId, generation, oldestRetainedGeneration));
    }
  }
}
