package io.regionstore.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a flush or compaction wrote.
 *
 * @param files durable files with disjoint bounds, in key order; none if no data remains
 * @param discardedOperationTimeNanos the newest time among the deduplication records left out, or 0
 * @param changeFiles durable files of the table's change stream
 */
public record JobOutput(
    List<FileReference> files, long discardedOperationTimeNanos, List<ChangeFile> changeFiles) {
  public JobOutput(List<FileReference> files, long discardedOperationTimeNanos) {
    this(files, discardedOperationTimeNanos, List.of());
  }

  public JobOutput withChangeFiles(List<ChangeFile> newChangeFiles) {
    return new JobOutput(files, discardedOperationTimeNanos, newChangeFiles);
  }

  /** Returns the store files and the change files. */
  public Stream<FileReference> streamAllFiles() {
    return Stream.concat(files.stream(), changeFiles.stream().map(ChangeFile::getFile));
  }
}
