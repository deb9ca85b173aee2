package io.regionstore.storage;

import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.Throttle;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An engine in a simulated process, with a schema and a time that tests may change. */
public final class EngineFixture {
  public static final long START_MICROS = 1_800_000_000_000_000L;

  public final MemoryFileAccess fileAccess;

  /** The regions whose references a compaction is told about. */
  List<TestRegion> hostedRegions = List.of();

  final LargeRowMemory largeRows = new LargeRowMemory();

  boolean areFeaturesEnabled = true;

  public StorageEngine engine;
  public TableSchema schema;
  public long nowMicros = START_MICROS;

  private final Simulation simulation;
  private final Environment environment;
  private final Settings settings;

  public EngineFixture(long seed, TableSchema schema, Map<String, String> settingValues) {
    this.schema = schema;
    simulation = new Simulation(seed);
    settings = new Settings(settingValues);
    environment = simulation.startProcess("server", settings).getContext().environment();
    EventLoop loop = environment.getEventLoop();
    fileAccess =
        new MemoryFileAccess(
            task ->
                loop.schedule(Duration.ofNanos(simulation.getRandom().nextInt(1, 500_000)), task));
    restartEngine();
  }

  /** Replaces the engine with one that has nothing cached. */
  public void restartEngine() {
    engine =
        new LsmStorageEngine(
            environment,
            fileAccess,
            settings,
            /* maxFileCount= */ Integer.MAX_VALUE,
            largeRows,
            /* isFeatureEnabled= */ _ -> areFeaturesEnabled);
  }

  /** Replaces a family's rule, as the master does. */
  void changeRule(int familyId, RetentionRule rule) {
    TableSchema.Builder next = schema.toBuilder();
    next.addRetiredRulesBuilder()
        .setRetiredAtMicros(nowMicros)
        .getRulesBuilder()
        .addFamilies(schema.getFamilies(familyId - 1));
    next.getFamiliesBuilder(familyId - 1).setRetention(rule);
    schema = next.build();
  }

  CompletableFuture<List<JobOutput>> startFlush(List<FlushInput> inputs) {
    return engine.flush(inputs, getTimes(), Throttle.createUnlimited(environment.getEventLoop()));
  }

  /** Waits out the pause that follows a write to a row near its size limit. */
  void runForOneSecond() {
    simulation.runFor(Duration.ofSeconds(1));
  }

  public <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, Duration.ofHours(1));
  }

  /** Repeats {@code attempt} with one context until it lacks no block. */
  public <T> T runRead(Function<ReadContext, T> attempt) {
    ReadContext context = engine.createReadContext();
    try {
      while (true) {
        try {
          return attempt.apply(context);
        } catch (WouldBlockException blocked) {
          await(blocked.awaitReady());
        }
      }
    } finally {
      context.releaseBlocks();
    }
  }

  StorageTimes getTimes() {
    return new StorageTimes(nowMicros, nowMicros, nowMicros);
  }
}
