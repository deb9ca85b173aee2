package io.regionstore.fileservice;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.LocalFileCluster.Client;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Measures four file servers and three clients on the real disk, in one JVM. Load is open loop, and
 * latency counts from the scheduled time. CPU time is that of the whole process.
 *
 * <p>Run it on the test class path, with an empty directory and then any of the phases {@code
 * appends}, {@code store-files}, {@code reads}, {@code recovery} and {@code mixed} as arguments.
 */
final class FileServiceBenchmark {
  private static final int SEGMENT_BYTES = 32 << 20;
  private static final int STORE_FILE_BYTES = 256 << 20;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(5);
  private static final byte[] CONTENT = createContent(1, 1 << 20);

  private final List<Client> clients = new ArrayList<>();

  public static void main(String[] arguments) throws IOException {
    try (var cluster = new LocalFileCluster(Path.of(arguments[0]))) {
      cluster.startServers(4);
      var benchmark = new FileServiceBenchmark();
      for (int index = 0; index < 3; index++) {
        benchmark.clients.add(cluster.startClient());
      }
      Arrays.stream(arguments).skip(1).forEach(benchmark::runPhase);
    }
  }

  private void runPhase(String phase) {
    Client client = clients.getFirst();
    switch (phase) {
      case "appends" -> {
        measureAppends("warm-up", 40_000, 1000);
        measureAppends("appends of 600 B", 600, 500);
        measureAppends("appends of 12.5 KB", 12_500, 1000);
        measureAppends("appends of 78 KB", 78_000, 1000);
        measureAppends("appends of 312 KB", 312_000, 250);
      }
      case "store-files" -> writeStoreFiles(client);
      case "reads" -> {
        long fileId = writeStoreFile(client);
        measureReads("first reads", fileId);
        measureReads("repeated reads", fileId);
        measureReads("repeated reads", fileId);
      }
      case "recovery" -> measureRecovery(client, clients.getLast());
      case "mixed" -> {
        var bulkWrites = CompletableFuture.runAsync(() -> writeStoreFiles(client));
        measureAppends("appends of 12.5 KB beside store files", 12_500, 1000);
        bulkWrites.join();
      }
      default -> throw new IllegalArgumentException("unknown phase=" + phase);
    }
  }

  private void measureAppends(String name, int appendBytes, int ratePerClient) {
    measure(name, ratePerClient, client -> new RollingLog(client, appendBytes)::append);
  }

  private void measureReads(String name, long fileId) {
    measure(
        name + " of 2 to 16 KiB",
        5000,
        client -> {
          RandomGenerator random = new SplittableRandom(clients.indexOf(client));
          return () -> {
            int length = random.nextInt(2048, 16_384);
            return client.files().read(fileId, random.nextInt(STORE_FILE_BYTES - length), length);
          };
        });
  }

  /** Fences segments while their writer has an append in flight. */
  private static void measureRecovery(Client owner, Client recoverer) {
    var latencies = new ArrayList<Long>();
    for (int index = 0; index < 200; index++) {
      FileWriter writer = owner.run(() -> owner.files().createFile(FileKind.LOG_SEGMENT, 1));
      owner.run(() -> writer.append(CONTENT, 0, CONTENT.length));
      var _ = owner.submit(() -> writer.append(CONTENT, 0, 78_000));
      long startNanos = System.nanoTime();
      recoverer.run(() -> recoverer.files().fenceAndSeal(writer.getFileId()));
      latencies.add(System.nanoTime() - startNanos);
      recoverer.run(() -> recoverer.files().deleteFile(writer.getFileId()));
    }
    System.out.println("fence and seal: " + formatLatencies(latencies));
  }

  private static String formatLatencies(List<Long> latenciesNanos) {
    List<Long> sorted = latenciesNanos.stream().sorted().toList();
    return "p50 %.2f, p99 %.2f, max %.1f ms"
        .formatted(
            sorted.get(sorted.size() / 2) / 1e6,
            sorted.get(sorted.size() * 99 / 100) / 1e6,
            sorted.getLast() / 1e6);
  }

  private void writeStoreFiles(Client client) {
    for (int index = 0; index < 4; index++) {
      long fileId = writeStoreFile(client);
      client.run(() -> client.files().deleteFile(fileId));
    }
  }

  private static long writeStoreFile(Client client) {
    Duration startCpuTime = getCpuTime();
    long startNanos = System.nanoTime();
    FileWriter writer = client.run(() -> client.files().createFile(FileKind.STORE_FILE, 1));
    for (int offset = 0; offset < STORE_FILE_BYTES; offset += CONTENT.length) {
      client.run(() -> writer.append(CONTENT, 0, CONTENT.length));
    }
    client.run(writer::seal);
    System.out.printf(
        "store file: %.0f MB/s, CPU %.0f us/MB%n",
        STORE_FILE_BYTES * 1e3 / (System.nanoTime() - startNanos),
        getCpuTime().minus(startCpuTime).toNanos() * 1e3 / STORE_FILE_BYTES);
    return writer.getFileId();
  }

  private void measure(
      String name,
      int ratePerClient,
      Function<Client, Supplier<CompletableFuture<?>>> createOperation) {
    var operations = clients.stream().map(createOperation).toList();
    Duration startCpuTime = getCpuTime();
    var runs = new ArrayList<CompletableFuture<List<Long>>>();
    for (int index = 0; index < clients.size(); index++) {
      var load = new OpenLoop(clients.get(index), ratePerClient, operations.get(index));
      runs.add(clients.get(index).submit(load::run));
    }
    List<Long> latencies = runs.stream().flatMap(run -> run.join().stream()).toList();
    System.out.printf(
        "%s, %d/s: %s; CPU %.0f us each%n",
        name,
        ratePerClient * clients.size(),
        formatLatencies(latencies),
        getCpuTime().minus(startCpuTime).toNanos() / 1e3 / latencies.size());
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** Starts one client's operations on schedule, and collects their latencies in nanoseconds. */
  private record OpenLoop(Client client, int rate, Supplier<CompletableFuture<?>> operation) {
    CompletableFuture<List<Long>> run() {
      var latencies = new ArrayList<CompletableFuture<Long>>();
      long startNanos = System.nanoTime();
      long operationCount = rate * PHASE_DURATION.toSeconds();
      EventLoop loop = client.environment().getEventLoop();
      return AsyncLoops.repeatWhile(
              loop,
              () -> latencies.size() < operationCount,
              () -> {
                long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(latencies.size()) / rate;
                return Futures.sleep(loop, Duration.ofNanos(dueNanos - System.nanoTime()))
                    .thenRun(
                        () ->
                            latencies.add(
                                operation.get().thenApply(_ -> System.nanoTime() - dueNanos)));
              })
          .thenCompose(_ -> Futures.collectAll(latencies));
    }
  }

  /** Appends to segments that are created ahead of time, and deletes each full one. */
  private static final class RollingLog {
    private final Client client;
    private final int appendBytes;
    private FileWriter current;
    private CompletableFuture<FileWriter> next;
    private int segmentLength;

    RollingLog(Client client, int appendBytes) {
      this.client = client;
      this.appendBytes = appendBytes;
      current = client.run(this::createSegment);
      next = client.submit(this::createSegment);
    }

    CompletableFuture<?> append() {
      if (segmentLength >= SEGMENT_BYTES && next.isDone()) {
        long fileId = current.getFileId();
        Futures.logFailure(
            current.seal().thenCompose(_ -> client.files().deleteFile(fileId)), "deleting");
        current = next.join();
        next = createSegment();
        segmentLength = 0;
      }
      segmentLength += appendBytes;
      return current.append(CONTENT, 0, appendBytes);
    }

    private CompletableFuture<FileWriter> createSegment() {
      return client.files().createFile(FileKind.LOG_SEGMENT, 1);
    }
  }
}
