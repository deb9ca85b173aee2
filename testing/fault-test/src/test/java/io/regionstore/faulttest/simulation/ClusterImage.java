package io.regionstore.faulttest.simulation;

import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.simulation.SimulatedCoordination;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * All that a simulated cluster has stored, as a ZIP archive: {@code records/VERSION/PATH} for the
 * coordination store, {@code disks/SERVER/FILE} for the file servers, and {@code backup/FILE} for
 * backups.
 */
public record ClusterImage(NavigableMap<String, byte[]> contentsByName) {
  private static final Pattern RECORD_NAME = Pattern.compile("records/([0-9]+)(/.*)");
  private static final String BACKUP_PREFIX = "backup/";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  public static ClusterImage capture(SimulatedCluster cluster) throws IOException {
    var image = new ClusterImage(new TreeMap<>());
    image.captureRecords(cluster.getSimulation().getCoordination(), "");
    for (Node node : cluster.getNodes(Node.Role.FILE_SERVER)) {
      for (String name : node.getDisk().listFiles()) {
        try (DiskFile file = node.getDisk().openFile(name)) {
          ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
          file.read(0, content);
          image.contentsByName.put(getDiskPrefix(node) + name, content.array());
        }
      }
    }
    return image;
  }

  public static ClusterImage read(InputStream input) throws IOException {
    var image = new ClusterImage(new TreeMap<>());
    try (var archive = new ZipInputStream(input)) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        image.contentsByName.put(entry.getName(), archive.readAllBytes());
      }
    }
    return image;
  }

  public void write(Path path) throws IOException {
    try (var archive = new ZipOutputStream(Files.newOutputStream(path))) {
      for (Map.Entry<String, byte[]> entry : contentsByName.entrySet()) {
        archive.putNextEntry(new ZipEntry(entry.getKey()));
        archive.write(entry.getValue());
      }
    }
  }

  public void addBackups(Path backupDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(backupDirectory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        contentsByName.put(
            BACKUP_PREFIX + backupDirectory.relativize(path), Files.readAllBytes(path));
      }
    }
  }

  public void extractBackups(Path backupDirectory) throws IOException {
    for (Map.Entry<String, byte[]> entry : contentsByName.entrySet()) {
      if (entry.getKey().startsWith(BACKUP_PREFIX)) {
        Path path = backupDirectory.resolve(entry.getKey().substring(BACKUP_PREFIX.length()));
        Files.createDirectories(path.getParent());
        Files.write(path, entry.getValue());
      }
    }
  }

  /** Starts a cluster on this image's records and disks. */
  public SimulatedCluster restore(Simulation simulation, int fileServerCount) throws IOException {
    return restore(simulation, Map.of(), fileServerCount);
  }

  public SimulatedCluster restore(
      Simulation simulation, Map<String, String> settings, int fileServerCount) throws IOException {
    restoreRecords(simulation);
    var cluster = new SimulatedCluster(simulation, settings, fileServerCount);
    for (Node node : cluster.getNodes(Node.Role.FILE_SERVER)) {
      String prefix = getDiskPrefix(node);
      for (Map.Entry<String, byte[]> entry :
          contentsByName.subMap(prefix, prefix + Character.MAX_VALUE).entrySet()) {
        String name = entry.getKey().substring(prefix.length());
        node.getDisk().createFile(name);
        try (DiskFile file = node.getDisk().openFile(name)) {
          file.write(0, ByteBuffer.wrap(entry.getValue()));
          file.sync();
        }
      }
      node.getDisk().syncDirectory();
    }
    return cluster;
  }

  private void captureRecords(SimulatedCoordination coordination, String path) {
    List<String> children = coordination.listChildren(path.isEmpty() ? "/" : path);
    Optional<VersionedRecord> record =
        children.isEmpty() ? coordination.read(path) : Optional.empty();
    record.ifPresent(leaf -> contentsByName.put("records/" + leaf.version() + path, leaf.value()));
    children.forEach(child -> captureRecords(coordination, path + "/" + child));
  }

  private void restoreRecords(Simulation simulation) {
    ProcessContext loader = simulation.startProcess("loader").getContext();
    contentsByName.forEach(
        (name, value) -> {
          Matcher matcher = RECORD_NAME.matcher(name);
          if (matcher.matches()) {
            simulation.await(loader.coordinationStore().create(matcher.group(2), value), TIMEOUT);
            for (int version = 0; version < Integer.parseInt(matcher.group(1)); version++) {
              simulation.await(
                  loader.coordinationStore().compareAndSet(matcher.group(2), version, value),
                  TIMEOUT);
            }
          }
        });
  }

  private static String getDiskPrefix(Node node) {
    return "disks/" + node.getName() + "/";
  }
}
