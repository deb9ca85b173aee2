package io.regionstore.fileservice;

import java.util.List;

/**
 * The state of all replicas at about one moment.
 *
 * @param underReplicatedFileCount sealed files with intact replicas in fewer than three failure
 *     domains, on responsive file servers that are not being drained, and open files with a replica
 *     on a lost or failed disk. An open or empty file also counts while it is on a server that is
 *     being drained, or on two servers of one failure domain
 * @param underReplicatedSamples describes up to ten of those files and their replicas
 * @param unavailableFiles sealed files with no intact replica on a responsive file server
 */
public record FileHealthReport(
    int fileCount,
    int underReplicatedFileCount,
    List<String> underReplicatedSamples,
    List<UnavailableFile> unavailableFiles) {

  /** A file that cannot be read until one of {@code neededServerNames} returns with its replica. */
  public record UnavailableFile(long fileId, List<String> neededServerNames) {}
}
