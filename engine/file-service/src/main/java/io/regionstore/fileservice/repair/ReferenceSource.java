package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.erasure.RangeSource;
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

  /** Returns whether a store file of {@code length} bytes passes the checksums in its content. */
  default CompletableFuture<Boolean> verifyChecksums(long length, RangeSource content) {
    return CompletableFuture.completedFuture(true);
  }
}
