package io.regionstore.fileservice.repair;

import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What the users of the file service still need, according to a source other than the catalog. */
public interface ReferenceSource {
  /** Returns those of {@code fileIds} that nothing references. Fails if that is not certain. */
  CompletableFuture<Set<Long>> selectUnreferenced(Set<Long> fileIds);

  /** Returns whether a master needs the file to become active. Such a file keeps its replicas. */
  default boolean isMetadataFile(long fileId) {
    return false;
  }

  /** Returns whether the metadata references a store file. Others may be incomplete. */
  default boolean isFileReferenced(long fileId) {
    return true;
  }
}
