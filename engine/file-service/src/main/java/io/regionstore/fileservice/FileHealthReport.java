package io.regionstore.fileservice;

import java.util.List;
import java.util.OptionalDouble;

/**
 * The state of all replicas and shards at about one moment. An erasure-coded file is
 * under-replicated unless every shard is intact in a failure domain of its own, and unavailable if
 * too few are intact to decode it.
 *
 * @param underReplicatedFileCount sealed files with intact replicas in fewer than three failure
 *     domains, on responsive file servers that are not being drained, and open files with a replica
 *     on a lost or failed disk. An open or empty file also counts while it is on a server that is
 *     being drained, or on two servers of one failure domain
 * @param underReplicatedSamples describes up to ten of those files and their replicas
 * @param unavailableFiles sealed files with no intact replica on a responsive file server
 * @param emptyOpenFiles open files without a byte on a responsive file server. Only the writer
 *     knows whether one has lost any
 */
public record FileHealthReport(
    int fileCount,
    int underReplicatedFileCount,
    List<String> underReplicatedSamples,
    List<UnavailableFile> unavailableFiles,
    List<UnavailableFile> emptyOpenFiles,
    Usage usage) {
  /**
   * The space that the files take.
   *
   * @param logicalBytes the sum of the files' lengths
   * @param diskBytes the pages of all intact replicas and shards on the responsive file servers
   * @param daysUntilFull infinite if free space does not fall, and empty if that is not known yet
   */
  public record Usage(
      int erasureCodedFileCount, long logicalBytes, long diskBytes, OptionalDouble daysUntilFull) {}

  /** A file that cannot be read until one of {@code neededServerNames} returns with its replica. */
  public record UnavailableFile(long fileId, List<String> neededServerNames) {}
}
