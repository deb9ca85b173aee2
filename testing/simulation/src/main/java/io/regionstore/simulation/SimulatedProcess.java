package io.regionstore.simulation;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a process.
 *
 * <p>A kill or pause at a failpoint lets the present task run to its end, but the messages,
 * coordination calls and tasks that it issues afterwards are discarded, or held until {@link
 * #resume}. No other process can tell that from a halt at the failpoint itself.
 */
public final class SimulatedProcess {
  /** The least delay of a disk or background task, unless a test sets another. */
  public static final Duration DEFAULT_POOL_LATENCY = Duration.ofNanos(100_000);

  /** The wall clock at the start of a run: 2026-01-01T00:00:00Z. */
  private static final long START_TIME_MICROS = 1_767_225_600_000_000L;

  private static final long LOOP_TURN_NANOS = 1_000;

  private enum State {
    RUNNING,
    PAUSED,
    /**
     * As paused, except for the thread that responds to {@link io.regionstore.rpc.LivenessProbe}.
     */
    BLOCKED,
    KILLED
  }

  private final Simulation simulation;
  private final ProcessContext context;
  private final SimulatedTransport transport;
  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  private final Queue<Runnable> heldEffects = new ArrayDeque<>();
  private final Queue<Runnable> blockedDiskTasks = new ArrayDeque<>();
  private boolean isDiskBlocked;
  private State state = State.RUNNING;
  private boolean isTurnScheduled;
  private Duration clockOffset = Duration.ZERO;
  private long diskLatencyNanos = DEFAULT_POOL_LATENCY.toNanos();
  private long backgroundLatencyNanos = DEFAULT_POOL_LATENCY.toNanos();
  private long nanosPerClockRead;
  private long omittedNanos;
  private SimulatedBootClock bootClock;
  private double loopBusyShare;
  private double loopCpuShare;
  private long cpuNanos;
  private long externalPauseNanos;
  private long lastCpuUpdateNanos;
  private long idleNanos;
  private long lastIdleUpdateNanos;

  SimulatedProcess(
      Simulation simulation,
      String name,
      Address address,
      Settings settings,
      RandomGenerator random) {
    this.simulation = simulation;
    bootClock = new SimulatedBootClock(simulation);
    lastIdleUpdateNanos = simulation.getNowNanos();
    this.transport = new SimulatedTransport(simulation, this);
    this.context =
        new ProcessContext(
            name,
            address,
            settings,
            new SimulatedEnvironment(random),
            transport,
            simulation.selectCoordination(name).createClient(this));
  }

  public ProcessContext getContext() {
    return context;
  }

  /** Returns the contexts of {@code shardCount} shards, whose tasks interleave on one loop. */
  public List<ProcessContext> createShardContexts(int shardCount) {
    return IntStream.range(0, shardCount)
        .mapToObj(
            index ->
                new ProcessContext(
                    getName(),
                    getAddress().withShardIndex(index),
                    context.settings(),
                    context.environment(),
                    transport.createShardTransport(index),
                    context.coordinationStore()))
        .toList();
  }

  public String getName() {
    return context.name();
  }

  public Address getAddress() {
    return context.address();
  }

  /** Returns whether the process is running or paused. */
  public boolean isAlive() {
    return state != State.KILLED;
  }

  /** Ends the process as SIGKILL does. Messages that it has already sent may still arrive. */
  public void kill() {
    if (isAlive()) {
      state = State.KILLED;
      readyTasks.clear();
      heldEffects.clear();
      simulation.getNetwork().releaseAddress(this);
    }
  }

  /** Stops the process as SIGSTOP does. Its clocks advance and its connections stay open. */
  public void pause() {
    if (isAlive()) {
      state = State.PAUSED;
    }
  }

  /** Stops all work, as a long task on each thread would, but still responds to liveness probes. */
  public void blockEventLoop() {
    if (isAlive()) {
      state = State.BLOCKED;
    }
  }

  boolean isEventLoopBlocked() {
    return state == State.BLOCKED;
  }

  /** Continues a paused or blocked process. Has no effect on any other. */
  public void resume() {
    if (state == State.PAUSED || state == State.BLOCKED) {
      state = State.RUNNING;
      while (!heldEffects.isEmpty()) {
        heldEffects.remove().run();
      }
      scheduleTurn();
    }
  }

  /** Removes {@code duration} of the present pause from the monotonic clock, as a suspend does. */
  public void omitMonotonicTime(Duration duration) {
    omittedNanos += duration.toNanos();
  }

  /** Steps the wall clock to the true time plus {@code offset}. */
  public void setClockOffset(Duration offset) {
    clockOffset = offset;
  }

  /** Runs the process on a machine that may have booted earlier. */
  public void setBootClock(SimulatedBootClock bootClock) {
    this.bootClock = bootClock;
  }

  /** Sets the least delay of a task on the disk executor. */
  public void setDiskLatency(Duration latency) {
    diskLatencyNanos = latency.toNanos();
  }

  /** While {@code isBlocked}, no new task on the disk executor runs, as if its first call hung. */
  public void setDiskBlocked(boolean isBlocked) {
    isDiskBlocked = isBlocked;
    while (!isBlocked && !blockedDiskTasks.isEmpty()) {
      runDiskTask(blockedDiskTasks.remove());
    }
  }

  /**
   * Makes each read of the monotonic clock advance it by {@code duration}, so that tasks use up
   * their time budgets.
   */
  public void setTimePerClockRead(Duration duration) {
    nanosPerClockRead = duration.toNanos();
  }

  /** Sets the share of the time in which the event loop reports being busy. It delays no task. */
  public void setLoopBusyShare(double busyShare) {
    updateIdleNanos();
    loopBusyShare = busyShare;
  }

  private void updateIdleNanos() {
    long nowNanos = simulation.getNowNanos();
    idleNanos += Math.round((1 - loopBusyShare) * (nowNanos - lastIdleUpdateNanos));
    lastIdleUpdateNanos = nowNanos;
  }

  /** Sets the share of the time in which the event loop reports using a CPU. It delays no task. */
  public void setLoopCpuShare(double cpuShare) {
    updateCpuNanos();
    loopCpuShare = cpuShare;
  }

  /** Adds to the external pauses that the event loop reports. It delays no task. */
  public void addExternalPause(Duration duration) {
    externalPauseNanos += duration.toNanos();
  }

  private void updateCpuNanos() {
    long nowNanos = simulation.getNowNanos();
    cpuNanos += Math.round(loopCpuShare * (nowNanos - lastCpuUpdateNanos));
    lastCpuUpdateNanos = nowNanos;
  }

  /** Sets the least delay of a task on the background executor. */
  public void setBackgroundLatency(Duration latency) {
    backgroundLatencyNanos = latency.toNanos();
  }

  @Override
  public String toString() {
    return getName();
  }

  SimulatedTransport getTransport() {
    return transport;
  }

  /** Runs {@code effect}, which is visible outside the process, once the process is running. */
  void emitEffect(Runnable effect) {
    switch (state) {
      case RUNNING -> effect.run();
      case PAUSED, BLOCKED -> heldEffects.add(effect);
      case KILLED -> {}
    }
  }

  /** Hands {@code task} to the process. Only a simulation event may call this. */
  void deliverTask(Runnable task) {
    if (state == State.RUNNING && readyTasks.isEmpty()) {
      simulation.runTaskOf(this, task);
    } else {
      enqueueTask(task);
    }
  }

  private void enqueueTask(Runnable task) {
    if (isAlive()) {
      readyTasks.add(task);
      scheduleTurn();
    }
  }

  private void scheduleTurn() {
    if (state == State.RUNNING && !isTurnScheduled && !readyTasks.isEmpty()) {
      isTurnScheduled = true;
      simulation.scheduleNanos(LOOP_TURN_NANOS, this::runTurn);
    }
  }

  private void runTurn() {
    for (int count = readyTasks.size(); count > 0 && state == State.RUNNING; count--) {
      simulation.runTaskOf(this, readyTasks.remove());
    }
    isTurnScheduled = false;
    scheduleTurn();
  }

  private void runDiskTask(Runnable task) {
    if (isDiskBlocked) {
      blockedDiskTasks.add(task);
    } else {
      runOnPool(diskLatencyNanos, task);
    }
  }

  private void runOnPool(long latencyNanos, Runnable task) {
    emitEffect(
        () ->
            simulation.scheduleNanos(
                simulation.drawLatencyNanos(latencyNanos), () -> deliverTask(task)));
  }

  private final class SimulatedEnvironment implements Environment, EventLoop {
    private final RandomGenerator random;
    private long monotonicOriginNanos;

    SimulatedEnvironment(RandomGenerator random) {
      this.random = random;
      this.monotonicOriginNanos = random.nextLong(1L << 50);
    }

    @Override
    public EventLoop getEventLoop() {
      return this;
    }

    @Override
    public Executor getBackgroundExecutor() {
      return task -> runOnPool(backgroundLatencyNanos, task);
    }

    @Override
    public Executor getRecoveryExecutor() {
      return getBackgroundExecutor();
    }

    @Override
    public Executor getLogExecutor() {
      return getBackgroundExecutor();
    }

    @Override
    public Executor getDiskExecutor() {
      return SimulatedProcess.this::runDiskTask;
    }

    @Override
    public long getWallClockMicros() {
      return START_TIME_MICROS
          + simulation.getNowNanos() / 1_000
          + TimeUnit.MICROSECONDS.convert(clockOffset);
    }

    @Override
    public BootClockReading readBootClock() {
      return bootClock.read();
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public void reachFailpoint(Failpoint failpoint) {
      if (state == State.RUNNING) {
        simulation.reportFailpoint(SimulatedProcess.this, failpoint);
      }
    }

    @Override
    public void execute(Runnable task) {
      enqueueTask(task);
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
      var timer = new Timer(task);
      emitEffect(() -> simulation.schedule(delay, () -> deliverTask(timer)));
      return timer;
    }

    @Override
    public OptionalLong getIdleNanos() {
      updateIdleNanos();
      return OptionalLong.of(idleNanos);
    }

    @Override
    public OptionalLong getCpuNanos() {
      updateCpuNanos();
      return OptionalLong.of(cpuNanos);
    }

    @Override
    public long getExternalPauseNanos() {
      return externalPauseNanos;
    }

    @Override
    public boolean isCurrentThread() {
      return true;
    }

    @Override
    public long getMonotonicNanos() {
      monotonicOriginNanos += nanosPerClockRead;
      return monotonicOriginNanos + simulation.getNowNanos() - omittedNanos;
    }
  }

  /** A task that can be cancelled even while it waits in the queue of a paused process. */
  private static final class Timer implements Runnable, EventLoop.ScheduledTask {
    private @Nullable Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
