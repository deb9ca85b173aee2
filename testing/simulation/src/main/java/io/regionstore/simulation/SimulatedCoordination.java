package io.regionstore.simulation;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The coordination store and its faults. A call takes effect at one moment between its start and
 * its reply. Concurrent calls, also those of one process, take effect in any order.
 */
public final class SimulatedCoordination {
  /** How long a call waits for an unreachable store before it fails. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration MAX_LATE_DELAY = Duration.ofSeconds(3);

  /** What happens to a write whose caller gets {@code OUTCOME_UNKNOWN}. */
  public enum UnknownOutcome {
    APPLIED,
    NOT_APPLIED,
    /** The write is attempted up to 3 s after its caller has seen the failure. */
    APPLIED_LATE
  }

  private record PlannedFailure(Predicate<String> pathSelector, UnknownOutcome outcome) {}

  private final Simulation simulation;
  private final RecordTree tree = new RecordTree();
  private final Set<Address> partitionedAddresses = new HashSet<>();
  private final List<PlannedFailure> plannedFailures = new ArrayList<>();
  private boolean isAvailable = true;
  private double failureProbability;
  private long latencyNanos = 300_000;

  SimulatedCoordination(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Sets the least one-way latency. The default is 0.3 ms. */
  public void setLatency(Duration latency) {
    latencyNanos = latency.toNanos();
  }

  /** Starts or ends an outage for all processes. */
  public void setAvailable(boolean isAvailable) {
    this.isAvailable = isAvailable;
  }

  /** Makes the store unreachable for the process at {@code address}. */
  public void partition(Address address) {
    partitionedAddresses.add(address);
  }

  public void heal(Address address) {
    partitionedAddresses.remove(address);
  }

  /** Ends every outage, partition and injected failure. */
  public void healAll() {
    isAvailable = true;
    failureProbability = 0;
    partitionedAddresses.clear();
    plannedFailures.clear();
  }

  /** Makes each call fail with {@code probability}, with a random {@link UnknownOutcome}. */
  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  /** Makes the next write to a path that {@code pathSelector} accepts fail with {@code outcome}. */
  public void failNextWrite(Predicate<String> pathSelector, UnknownOutcome outcome) {
    plannedFailures.add(new PlannedFailure(pathSelector, outcome));
  }

  /** Returns the present record at {@code path}, regardless of faults. */
  public Optional<VersionedRecord> read(String path) {
    return tree.read(path);
  }

  /** Creates a record without latency or faults. Returns false if it exists. */
  public boolean createRecord(String path, byte[] value) {
    return tree.create(path, value);
  }

  /** Returns the present names below {@code path}, regardless of faults. */
  public List<String> listChildren(String path) {
    return tree.listChildren(path);
  }

  /** Returns all records by path. */
  public Map<String, VersionedRecord> takeSnapshot() {
    return tree.takeSnapshot();
  }

  /** Replaces all records with a result of {@link #takeSnapshot}. */
  public void restoreSnapshot(Map<String, VersionedRecord> snapshot) {
    tree.restoreSnapshot(snapshot);
  }

  CoordinationStore createClient(SimulatedProcess process) {
    return new Client(process);
  }

  private Optional<UnknownOutcome> takePlannedFailure(String path) {
    Optional<PlannedFailure> planned =
        plannedFailures.stream().filter(failure -> failure.pathSelector().test(path)).findFirst();
    planned.ifPresent(plannedFailures::remove);
    return planned.map(PlannedFailure::outcome);
  }

  private UnknownOutcome drawOutcome() {
    UnknownOutcome[] outcomes = UnknownOutcome.values();
    return outcomes[simulation.getRandom().nextInt(outcomes.length)];
  }

  private void runAfterLatency(Runnable task) {
    simulation.scheduleNanos(simulation.drawLatencyNanos(latencyNanos), task);
  }

  private final class Client implements CoordinationStore {
    private final SimulatedProcess process;

    Client(SimulatedProcess process) {
      this.process = process;
    }

    @Override
    public CompletableFuture<Optional<VersionedRecord>> read(String path) {
      return submit(path, false, () -> tree.read(path));
    }

    @Override
    public CompletableFuture<Boolean> create(String path, byte[] value) {
      byte[] copy = value.clone();
      return submit(path, true, () -> tree.create(path, copy));
    }

    @Override
    public CompletableFuture<Boolean> compareAndSet(
        String path, int expectedVersion, byte[] value) {
      byte[] copy = value.clone();
      return submit(path, true, () -> tree.compareAndSet(path, expectedVersion, copy));
    }

    @Override
    public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
      return submit(path, true, () -> tree.delete(path, expectedVersion));
    }

    @Override
    public CompletableFuture<List<String>> listChildren(String path) {
      return submit(path, false, () -> tree.listChildren(path));
    }

    private <T> CompletableFuture<T> submit(String path, boolean isWrite, Supplier<T> operation) {
      var result = new CompletableFuture<T>();
      process.emitEffect(
          () -> {
            if (isReachable()) {
              runAfterLatency(() -> execute(path, isWrite, operation, result));
            } else {
              simulation.schedule(CALL_TIMEOUT, () -> fail(result, ErrorCode.UNAVAILABLE, path));
            }
          });
      return result;
    }

    private <T> void execute(
        String path, boolean isWrite, Supplier<T> operation, CompletableFuture<T> result) {
      Optional<UnknownOutcome> failure = isWrite ? takePlannedFailure(path) : Optional.empty();
      if (failure.isEmpty()
          && (!isReachable() || simulation.getRandom().nextDouble() < failureProbability)) {
        failure = Optional.of(drawOutcome());
      }
      if (failure.isEmpty()) {
        T value = operation.get();
        runAfterLatency(() -> process.deliverTask(() -> result.complete(value)));
        return;
      }
      Runnable application =
          () -> {
            T unusedResult = operation.get();
          };
      switch (failure.get()) {
        case APPLIED -> application.run();
        case NOT_APPLIED -> {}
        case APPLIED_LATE ->
            simulation.scheduleNanos(
                simulation.getRandom().nextLong(MAX_LATE_DELAY.toNanos())
                    >> simulation.getRandom().nextInt(12),
                application);
      }
      runAfterLatency(() -> fail(result, ErrorCode.OUTCOME_UNKNOWN, path));
    }

    private boolean isReachable() {
      return isAvailable && !partitionedAddresses.contains(process.getAddress());
    }

    private void fail(CompletableFuture<?> result, ErrorCode code, String path) {
      process.deliverTask(
          () ->
              result.completeExceptionally(
                  new StoreException(code, "the coordination store did not respond for " + path)));
    }
  }
}
