package io.regionstore.faulttest;

import io.regionstore.client.Admin;
import io.regionstore.faulttest.injection.FaultyServer;
import io.regionstore.launcher.Directories;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Wipes, rolls back and corrupts data directories, inside the fault model: no other file server
 * loses its disk until the last one is repaired. A coordinator is repaired once it serves again.
 */
final class DiskFaults {
  /** Longer than a disk epoch, so that the process can detect the rollback. */
  private static final Duration ROLLBACK_DISTANCE = Duration.ofSeconds(5);

  private static final int MAX_CORRUPTED_FILE_COUNT = 20;
  private static final Pattern REPLICA_FILE_NAME =
      Pattern.compile(".*\\.replica|journal-[0-9]+-[0-9a-f]+");

  private final FaultyCluster cluster;
  private final Admin admin;
  private final RandomGenerator random;
  // Repair replaces a replica with a file of another name. A journal file is renamed once it has no
  // live bytes.
  private final List<Path> corruptedReplicas = new ArrayList<>();
  private @Nullable ProcessStatus lastFileServer;
  private boolean selectsJournal;

  DiskFaults(FaultyCluster cluster, Admin admin, RandomGenerator random) {
    this.cluster = cluster;
    this.admin = admin;
    this.random = random;
  }

  /** Returns {@code candidate}, or else the file server whose disk is still being repaired. */
  ProcessStatus selectTarget(ProcessStatus candidate) {
    if (candidate.role() != Role.FILE_SERVER) {
      return candidate;
    }
    corruptedReplicas.removeIf(Files::notExists);
    if (lastFileServer == null
        || (corruptedReplicas.isEmpty() && admin.checkCluster().underReplicatedFiles() == 0)) {
      lastFileServer = candidate;
    }
    return lastFileServer;
  }

  void wipeDisk(ProcessStatus target) throws IOException {
    wipeDirectory(target, selectDirectory(target));
  }

  void rollBackDisk(ProcessStatus target) throws IOException, InterruptedException {
    Path directory = selectDirectory(target);
    Path snapshot = target.dataDirectory().resolveSibling("snapshot");
    cluster.signalProcess(target.name(), Signal.KILL);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, snapshot.resolve(directory.relativize(path)));
      }
    }
    cluster.undoFaults();
    Thread.sleep(ROLLBACK_DISTANCE);
    wipeDirectory(target, directory);
    Files.move(snapshot, directory);
  }

  private void wipeDirectory(ProcessStatus target, Path directory) throws IOException {
    cluster.signalProcess(target.name(), Signal.KILL);
    Directories.deleteRecursively(directory);
  }

  /** Alternates between a separate journal directory and the whole data directory. */
  private Path selectDirectory(ProcessStatus target) {
    Path journalDirectory = target.dataDirectory().resolve(FaultyServer.JOURNAL_DIRECTORY_NAME);
    selectsJournal = !selectsJournal && Files.exists(journalDirectory);
    return selectsJournal ? journalDirectory : target.dataDirectory();
  }

  /** Inverts one byte in each of some files, near the start, where no file is merely reserved. */
  void corruptDisk(ProcessStatus target) throws IOException {
    cluster.signalProcess(target.name(), Signal.KILL);
    var files = new ArrayList<Path>();
    try (Stream<Path> paths = Files.walk(target.dataDirectory())) {
      paths
          .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
          .forEach(files::add);
    }
    Collections.shuffle(files, random);
    int count = Math.min(files.size(), random.nextInt(1, MAX_CORRUPTED_FILE_COUNT));
    for (Path path : files.subList(0, count)) {
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        long offset = random.nextLong(Math.min(file.length(), 1L << random.nextInt(8, 18)));
        file.seek(offset);
        int oldByte = file.read();
        file.seek(offset);
        file.write(~oldByte);
      }
      if (REPLICA_FILE_NAME.matcher(path.getFileName().toString()).matches()) {
        corruptedReplicas.add(path);
      }
    }
  }
}
