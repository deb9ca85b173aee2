package io.regionstore.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.client.Admin;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * The program from which the JVM records an {@link AotCache}. This JVM replaces one region server
 * of a temporary cluster, and serves requests, splits, moves, a recovery and a compaction.
 */
public final class AotTraining {
  private static final String TRAINED_SERVER = "region-server-1";
  private static final String OTHER_SERVER = "region-server-2";
  private static final String TABLE = "training";
  private static final String FAMILY = "family";
  private static final int SERIES_COUNT = 24;
  private static final int VALUE_BYTES = 400;
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(30);

  private final Admin admin;
  private final Table table;
  private int rowCount;

  private AotTraining(RegionStoreClient client) {
    admin = client.getAdmin();
    table = client.getTable(TABLE);
  }

  /** Takes the directory of the cluster, which the caller deletes. */
  public static void main(String[] arguments) throws IOException {
    // The server's threads would keep this JVM running after a failure.
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          LoggerFactory.getLogger(AotTraining.class).error("the training failed", failure);
          System.exit(1);
        });
    LocalCluster cluster = LocalCluster.openOrCreate(Path.of(arguments[0]));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    cluster.start(
        new ClusterOptions()
            .setBasePort(LocalPorts.reserveBlock())
            .setRegionServerCount(2)
            .setFileServerCount(3)
            .putSetting(ServerSettings.WARMUP_ENABLED.key(), "false")
            .putSetting(ServerSettings.STOP_TIMEOUT.key(), "1ms")
            .putSetting(RegionSettings.MEMTABLE_MEMORY.key(), "64MiB")
            .putSetting(StorageSettings.BLOCK_CACHE_SIZE.key(), "32MiB"));
    cluster.signalProcess(TRAINED_SERVER, Signal.KILL);
    Path configurationFile =
        cluster.getDirectory().resolve(TRAINED_SERVER, LocalProcess.CONFIGURATION_FILE_NAME);
    ServerProcess.startRole(
        ServerConfiguration.load(Role.REGION_SERVER, configurationFile), ProcessHooks.NONE);
    try (var client = RegionStoreClient.connect(cluster.createClientOptions())) {
      new AotTraining(client).runWorkload(cluster);
    }
    System.exit(0);
  }

  private void runWorkload(LocalCluster cluster) throws IOException {
    admin.createTable(
        TableDefinition.create(TABLE)
            .withFamily(FAMILY, Retention.keepFor(Duration.ofDays(1)))
            .withSeriesPrefixLength(formatPrefix(0).length()));
    for (int series = 0; series < SERIES_COUNT; series++) {
      sendRequests(series);
      admin.splitRegion(TABLE, formatPrefix(series).getBytes(UTF_8));
    }
    Polling.waitUntil(
        REGISTRATION_TIMEOUT, () -> admin.getClusterStatus().regionServers().size() == 2);
    for (RegionInfo region : admin.listRegions(TABLE)) {
      moveRegion(region, TRAINED_SERVER);
    }
    for (RegionInfo region : admin.listRegions(TABLE)) {
      IntStream.range(0, SERIES_COUNT).forEach(this::sendRequests);
      moveRegion(region, OTHER_SERVER);
    }
    cluster.signalProcess(OTHER_SERVER, Signal.KILL);
    IntStream.range(0, SERIES_COUNT).forEach(this::sendRequests);
    admin.compactTable(TABLE);
  }

  /** On busy CPUs the target can be declared dead, and is absent until it has registered again. */
  private void moveRegion(RegionInfo region, String serverName) {
    long deadlineNanos = System.nanoTime() + REGISTRATION_TIMEOUT.toNanos();
    while (true) {
      try {
        admin.moveRegion(region.id(), serverName);
        return;
      } catch (RegionStoreException exception) {
        if (!Polling.sleepBeforeNextPoll(deadlineNanos)) {
          throw exception;
        }
      }
    }
  }

  private void sendRequests(int series) {
    String prefix = formatPrefix(series);
    table
        .mutateBatch(
            IntStream.rangeClosed(0, series % 8)
                .mapToObj(
                    _ ->
                        RowMutation.create(prefix + rowCount++)
                            .setCell(FAMILY, "q", "x".repeat(VALUE_BYTES)))
                .toList())
        .throwIfFailed();
    table.get(prefix + (rowCount - 1));
    table.scanToList(Scan.forPrefix(prefix).withReverseOrder().withLimit(1 + series));
  }

  private static String formatPrefix(int series) {
    return "series-" + (char) ('a' + series);
  }
}
