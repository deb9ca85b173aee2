package io.regionstore.faulttest.simulation.backup;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.BackupInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A simulated cluster whose table has several files, and a real directory for its backups. */
abstract class BackupFixture {
  static final String RESTORED = "restored";

  /** A transfer of the table lasts for minutes, which is above every lease and sweep interval. */
  static final BackupOptions SLOW =
      BackupOptions.DEFAULT.withParallelism(1).withMaxBytesPerSecond(1 << 10);

  @TempDir Path directory;

  final ScriptedCluster script;
  final List<String> expectedValues = new ArrayList<>();

  BackupFixture() {
    this(Map.of());
  }

  BackupFixture(Map<String, String> extraSettings) {
    script = startCluster(1, extraSettings);
  }

  @BeforeEach
  void writeRows() {
    var random = new Random(1);
    for (String key : List.of("a", "b", "c", "d")) {
      var value = new byte[40_000];
      random.nextBytes(value);
      expectedValues.add(Base64.getEncoder().encodeToString(value));
      script.splitAt(key);
      script.put(key, expectedValues.getLast());
      script.await(script.admin.flushTable(TABLE));
    }
  }

  static ScriptedCluster startCluster(long seed) {
    return startCluster(seed, Map.of());
  }

  private static ScriptedCluster startCluster(long seed, Map<String, String> extraSettings) {
    var settings =
        new HashMap<>(
            Map.of(
                "backup.destinations",
                "s3://backups",
                "region.flush-size",
                "16MiB",
                "region.log-max-size",
                "64MiB",
                "storage.block-cache-size",
                "16MiB",
                "storage.max-file-size",
                "1GiB"));
    settings.putAll(extraSettings);
    return new ScriptedCluster(seed, ScriptedCluster.defineTable(), settings);
  }

  BackupInfo createBackup() {
    return script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
  }

  List<String> restoreAndScan(ScriptedCluster target) {
    target.await(target.admin.restoreBackup(directory, RESTORED, BackupOptions.DEFAULT));
    return target.scanValues(RESTORED);
  }

  /** Starts {@code operation} with {@link #SLOW}, and runs until it is inside the third file. */
  <T> CompletableFuture<T> runPartially(Function<BackupOptions, CompletableFuture<T>> operation) {
    var isReached = new AtomicBoolean();
    CompletableFuture<T> result =
        operation.apply(
            SLOW.withProgressListener(
                (completed, total) -> isReached.set(completed > 0.6 * total)));
    script.simulation.runUntil(isReached::get, Duration.ofMinutes(10));
    return result;
  }

  <T> T awaitSlowOperation(CompletableFuture<T> operation) {
    return script.simulation.await(operation, Duration.ofMinutes(10));
  }

  void assertFailure(
      CompletableFuture<?> operation, ErrorCode expectedCode, String... expectedTexts) {
    StoreException failure = script.simulation.awaitFailure(operation, Duration.ofMinutes(10));
    assertThat(failure).hasMessageContainingAll(expectedTexts);
    assertThat(failure.getCode()).isEqualTo(expectedCode);
  }

  /** Also asserts that no temporary snapshot and no unreferenced file remains. */
  void assertOnlyTables(String... expectedNames) {
    new GarbageInspector(script.cluster).awaitGarbageDrained();
    assertThat(script.await(script.admin.listTables()))
        .extracting(TableDefinition::name)
        .containsExactlyInAnyOrder(expectedNames);
  }

  void restartAfterPowerLoss(Node.Role role) {
    script.cluster.getNodes(role).forEach(Node::losePower);
    script.simulation.runFor(Duration.ofSeconds(5));
    script.cluster.healAll();
  }

  List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
