package io.regionstore.simulation;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A discrete-event simulation of processes, a network and a coordination store, on the calling
 * thread. The same seed and the same calls give the same run.
 *
 * <p>Between runs a test may call the code of any process directly, as if on its event loop.
 */
public final class Simulation {
  private static final int DEFAULT_PORT = 7000;
  private static final int MIN_PURGED_EVENT_COUNT = 256;

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SimulatedNetwork network = new SimulatedNetwork(this);
  private final SimulatedCoordination coordination = new SimulatedCoordination(this);
  private final Map<String, SimulatedCoordination> coordinationsByNamePrefix = new TreeMap<>();
  private BiConsumer<SimulatedProcess, Failpoint> failpointListener = (process, failpoint) -> {};
  private @Nullable AssertionError failure;
  private String activeProcessName = "";
  private long nowNanos;
  private long nextSequence;
  private long traceHash;
  private int eventCountAtNextPurge = MIN_PURGED_EVENT_COUNT;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  /** Returns the address of a process that was started by {@code name} alone. */
  public static Address getDefaultAddress(String name) {
    return new Address(name, DEFAULT_PORT);
  }

  /** Starts a process with the default address and settings. */
  public SimulatedProcess startProcess(String name) {
    return startProcess(name, new Settings(Map.of()));
  }

  /** Starts a process with the default address. */
  public SimulatedProcess startProcess(String name, Settings settings) {
    return startProcess(name, getDefaultAddress(name), settings);
  }

  /** Starts a process that listens at {@code address}, which no live process may be using. */
  public SimulatedProcess startProcess(String name, Address address, Settings settings) {
    var process = new SimulatedProcess(this, name, address, settings, random.split());
    network.bindAddress(process);
    return process;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /**
   * Creates the store of a further cluster, whose processes' names start with {@code namePrefix}.
   */
  public SimulatedCoordination addCoordination(String namePrefix) {
    var added = new SimulatedCoordination(this);
    coordinationsByNamePrefix.put(namePrefix, added);
    return added;
  }

  SimulatedCoordination selectCoordination(String processName) {
    return coordinationsByNamePrefix.entrySet().stream()
        .filter(entry -> processName.startsWith(entry.getKey()))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(coordination);
  }

  public SimulatedCoordination getCoordination() {
    return coordination;
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the generator of the run, from which tests draw their faults and workloads. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the simulated time since the start of the run. */
  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns a hash of the time and order of every event so far, and of every message's bytes. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Returns the name of the process whose task is running, or an empty string. */
  public String getActiveProcessName() {
    return activeProcessName;
  }

  /** Sets the listener that runs at every failpoint. It may kill or pause any process. */
  public void setFailpointListener(BiConsumer<SimulatedProcess, Failpoint> listener) {
    failpointListener = listener;
  }

  /** Runs {@code task} after {@code delay}, outside any process. */
  public EventLoop.ScheduledTask schedule(Duration delay, Runnable task) {
    return scheduleNanos(delay.toNanos(), task);
  }

  /** Advances the simulated time by {@code duration}. */
  public void runFor(Duration duration) {
    runEvents(() -> false, duration);
  }

  /**
   * Runs until {@code condition} holds, and throws {@link AssertionError} after {@code timeout}.
   */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!runEvents(condition, timeout)) {
      throw createFailure("the condition did not hold within timeout=" + timeout, null);
    }
  }

  /** Runs until {@code future} completes, and returns its value or throws its failure. */
  public <T> T await(CompletableFuture<T> future, Duration timeout) {
    if (!runEvents(future::isDone, timeout)) {
      throw createFailure("the future did not complete within timeout=" + timeout, null);
    }
    try {
      return future.join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw createFailure("the future failed", exception.getCause());
    }
  }

  /** Runs until {@code future} fails, which it must, and returns its operating error. */
  public StoreException awaitFailure(CompletableFuture<?> future, Duration timeout) {
    Throwable cause = await(future.handle((_, thrown) -> thrown), timeout);
    if (cause != null && Futures.unwrap(cause) instanceof StoreException exception) {
      return exception;
    }
    throw createFailure("expected a StoreException, but the future is " + future, cause);
  }

  /** Makes the run throw {@link AssertionError} after the present event. */
  public void failRun(String message, @Nullable Throwable cause) {
    if (failure == null) {
      failure = createFailure(message, cause);
    }
  }

  EventLoop.ScheduledTask scheduleNanos(long delayNanos, Runnable task) {
    var event = new Event(nowNanos + Math.max(0, delayNanos), nextSequence++, task);
    events.add(event);
    if (events.size() >= eventCountAtNextPurge) {
      purgeCancelledEvents();
    }
    return event;
  }

  /** Returns {@code minNanos} to twice that, or for 1 call in 50, up to 20 times that. */
  long drawLatencyNanos(long minNanos) {
    return minNanos + random.nextLong(1 + minNanos * (random.nextInt(50) == 0 ? 19 : 1));
  }

  void runTaskOf(SimulatedProcess process, Runnable task) {
    activeProcessName = process.getName();
    task.run();
    activeProcessName = "";
  }

  void addToTrace(long value) {
    traceHash = Long.rotateLeft(traceHash ^ value, 23) * 0x9E3779B97F4A7C15L;
  }

  void reportFailpoint(SimulatedProcess process, Failpoint failpoint) {
    addToTrace(failpoint.name().hashCode());
    failpointListener.accept(process, failpoint);
  }

  /** Most events are the timeouts of finished calls, which would make the queue deep. */
  private void purgeCancelledEvents() {
    events.removeIf(event -> event.task == null);
    eventCountAtNextPurge = MIN_PURGED_EVENT_COUNT + 2 * events.size();
  }

  private boolean runEvents(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (failure == null) {
      if (condition.getAsBoolean()) {
        return true;
      }
      if (events.isEmpty() || events.element().timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      runEvent(events.remove());
    }
    throw failure;
  }

  private void runEvent(Event event) {
    Runnable task = event.task;
    if (task == null) {
      return;
    }
    nowNanos = event.timeNanos;
    addToTrace(event.timeNanos + event.sequence);
    try {
      task.run();
    } catch (RuntimeException | AssertionError exception) {
      failRun("a task threw " + exception, exception);
    }
  }

  private AssertionError createFailure(String message, @Nullable Throwable cause) {
    return new AssertionError(
        "seed=%d time=%s: %s".formatted(seed, Duration.ofNanos(nowNanos), message), cause);
  }

  private static final class Event implements Comparable<Event>, EventLoop.ScheduledTask {
    final long timeNanos;
    final long sequence;
    @Nullable Runnable task;

    Event(long timeNanos, long sequence, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
