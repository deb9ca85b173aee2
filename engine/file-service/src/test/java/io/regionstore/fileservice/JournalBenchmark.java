package io.regionstore.fileservice;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.LocalFileCluster.Client;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes interleaved logs to three file servers in this JVM, and measures the replay of one before
 * and after their restart. It needs Linux.
 *
 * <p>Run it on the test class path, with the arguments {@code EMPTY_DIRECTORY LOG_COUNT
 * APPEND_BYTES APPEND_COUNT}.
 */
final class JournalBenchmark {
  private static final int READ_BYTES = 1 << 20;

  private JournalBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    int logCount = Integer.parseInt(arguments[1]);
    byte[] bytes = createContent(1, Integer.parseInt(arguments[2]));
    int appendCount = Integer.parseInt(arguments[3]);
    int length = bytes.length * appendCount;
    try (var cluster = new LocalFileCluster(Path.of(arguments[0]))) {
      cluster.startServers(FileRecords.REPLICA_COUNT);
      Client owner = cluster.startClient();
      List<FileWriter> writers =
          Stream.generate(() -> owner.run(() -> owner.files().createFile(FileKind.LOG_SEGMENT, 1)))
              .limit(logCount)
              .toList();
      double storedBytes = (double) FileRecords.REPLICA_COUNT * logCount * length;
      measureStep(
          "write",
          storedBytes,
          () -> {
            for (int count = 0; count < appendCount; count++) {
              owner.run(
                  () ->
                      Futures.awaitAll(
                          writers.stream()
                              .map(writer -> writer.append(bytes, 0, bytes.length))
                              .toList()));
            }
          });
      writers.forEach(writer -> owner.run(writer::seal));
      measureStep(
          "replay", length, () -> readSegment(owner, writers.getFirst().getFileId(), length));
      cluster.stopProcesses();
      measureStep(
          "three starts", storedBytes, () -> cluster.startServers(FileRecords.REPLICA_COUNT));
      Client recoverer = cluster.startClient();
      measureStep(
          "replay after them",
          length,
          () -> readSegment(recoverer, writers.getLast().getFileId(), length));
    }
  }

  private static void readSegment(Client client, long fileId, int length) {
    client.run(
        () ->
            Futures.awaitAll(
                IntStream.iterate(0, offset -> offset < length, offset -> offset + READ_BYTES)
                    .mapToObj(
                        offset ->
                            client
                                .files()
                                .read(fileId, offset, Math.min(READ_BYTES, length - offset)))
                    .toList()));
  }

  private static void measureStep(String name, double payloadBytes, DiskScheduler.DiskAction step)
      throws IOException {
    long startReadBytes = readIoCounter("read_bytes");
    long startWrittenBytes = readIoCounter("write_bytes");
    long startNanos = System.nanoTime();
    step.run();
    System.out.printf(
        "%s: %d ms, read %.2f and wrote %.2f times the payload%n",
        name,
        (System.nanoTime() - startNanos) / 1_000_000,
        (readIoCounter("read_bytes") - startReadBytes) / payloadBytes,
        (readIoCounter("write_bytes") - startWrittenBytes) / payloadBytes);
  }

  private static long readIoCounter(String name) throws IOException {
    String prefix = name + ": ";
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> Long.parseLong(line.substring(prefix.length())))
        .sum();
  }
}
