package io.regionstore.bench.local;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A child of this process's cgroup v2, without limits. It labels the new sockets of its members.
 */
final class ControlGroup implements Closeable {
  private static final String MEMBERSHIP_PREFIX = "0::/";
  private static final String MEMBERS_FILE_NAME = "cgroup.procs";

  /** {@code nft} resolves a path against this directory, wherever the hierarchy is mounted. */
  private static final Path NFT_ROOT = Path.of("/sys/fs/cgroup");

  private final Path relativePath;
  private final Path directory;

  ControlGroup() throws IOException {
    String parentPath =
        Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
            .filter(line -> line.startsWith(MEMBERSHIP_PREFIX))
            .findAny()
            .orElseThrow(
                () ->
                    new IOException(
                        "a partition needs cgroup v2, which /proc/self/cgroup does not list"))
            .substring(MEMBERSHIP_PREFIX.length());
    String mountPoint =
        Commands.runCommand(
                List.of("findmnt", "--types=cgroup2", "--noheadings", "--output=TARGET"))
            .getFirst();
    relativePath = Path.of(parentPath, "regionstore-" + ProcessHandle.current().pid());
    directory = Path.of(mountPoint).resolve(relativePath);
    try {
      Files.createDirectory(directory);
    } catch (IOException exception) {
      throw new IOException(
          "a partition needs the right to create the cgroup %s: run it as root, or in a delegated cgroup"
              .formatted(directory),
          exception);
    }
  }

  void addProcesses(List<Long> pids) throws IOException {
    for (long pid : pids) {
      Files.writeString(directory.resolve(MEMBERS_FILE_NAME), Long.toString(pid));
    }
  }

  /** Returns the nftables expression that matches the packets of the labelled sockets. */
  String formatSocketMatch() {
    return "socket cgroupv2 level %d \"%s\""
        .formatted(relativePath.getNameCount(), NFT_ROOT.relativize(directory));
  }

  /** Deletes the group, whose members must have exited. */
  @Override
  public void close() throws IOException {
    Files.deleteIfExists(directory);
  }
}
