package io.regionstore.rpc;

import io.netty.util.concurrent.EventExecutor;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Failpoint;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Real time, randomness and threads, around a Netty event loop. */
final class NettyEnvironment implements Environment, EventLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyEnvironment.class);
  private static final long COALESCING_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private final EventExecutor loop;
  private final Executor backgroundExecutor;
  private final Executor recoveryExecutor;
  private final Executor logExecutor;
  private final Executor diskExecutor;
  private final long startNanos = System.nanoTime();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final long processBootId = random.nextLong();
  private volatile Supplier<BootClockReading> bootClock =
      () ->
          new BootClockReading(
              processBootId,
              System.nanoTime() / 1_000,
              /* suspendMicros= */ 0,
              /* slewMicros= */ 0,
              /* isSlewKnown= */ false);

  /** Each lookup of the bean takes a stream over all platform components. */
  private static final class ThreadBeanHolder {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }

  NettyEnvironment(
      EventExecutor loop,
      Executor backgroundExecutor,
      Executor recoveryExecutor,
      Executor logExecutor,
      Executor diskExecutor) {
    this.loop = loop;
    this.backgroundExecutor = backgroundExecutor;
    this.recoveryExecutor = recoveryExecutor;
    this.logExecutor = logExecutor;
    this.diskExecutor = diskExecutor;
  }

  /** Returns an environment around {@code shardLoop} that shares every other pool with this one. */
  NettyEnvironment createShardEnvironment(EventExecutor shardLoop, Executor shardLogExecutor) {
    var shardEnvironment =
        new NettyEnvironment(
            shardLoop, backgroundExecutor, recoveryExecutor, shardLogExecutor, diskExecutor);
    shardEnvironment.setBootClock(this::readBootClock);
    return shardEnvironment;
  }

  @Override
  public EventLoop getEventLoop() {
    return this;
  }

  @Override
  public Executor getBackgroundExecutor() {
    return backgroundExecutor;
  }

  @Override
  public Executor getRecoveryExecutor() {
    return recoveryExecutor;
  }

  @Override
  public Executor getLogExecutor() {
    return logExecutor;
  }

  @Override
  public Executor getDiskExecutor() {
    return diskExecutor;
  }

  @Override
  public long getWallClockMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public BootClockReading readBootClock() {
    return bootClock.get();
  }

  void setBootClock(Supplier<BootClockReading> bootClock) {
    this.bootClock = bootClock;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public void reachFailpoint(Failpoint failpoint) {}

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runTask(task));
  }

  @Override
  public ScheduledTask schedule(Duration delay, Runnable task) {
    Future<?> future =
        loop.schedule(
            () -> runTask(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public ScheduledTask scheduleCoalesced(Duration delay, Runnable task) {
    return schedule(roundDelay(delay, getMonotonicNanos() - startNanos), task);
  }

  /** Moves the end of {@code delay} to the nearest multiple of the coalescing interval. */
  static Duration roundDelay(Duration delay, long elapsedNanos) {
    long delayNanos = TimeUnit.NANOSECONDS.convert(delay);
    if (delayNanos % COALESCING_INTERVAL_NANOS != 0 || delayNanos == 0) {
      return delay;
    }
    long halfIntervalNanos = COALESCING_INTERVAL_NANOS / 2;
    return delay.plusNanos(
        halfIntervalNanos - (elapsedNanos + halfIntervalNanos) % COALESCING_INTERVAL_NANOS);
  }

  @Override
  public void coalesceWakeUps(Duration maxDelay, Duration duration) {
    if (loop instanceof MeteredEventLoop meteredLoop) {
      meteredLoop.coalesceWakeUps(maxDelay, duration);
    }
  }

  @Override
  public boolean isCurrentThread() {
    return loop.inEventLoop();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public OptionalLong getIdleNanos() {
    return loop instanceof MeteredEventLoop meteredLoop
        ? OptionalLong.of(meteredLoop.getIdleNanos())
        : OptionalLong.empty();
  }

  @Override
  public OptionalLong getCpuNanos() {
    ThreadMXBean threads = ThreadBeanHolder.BEAN;
    return loop.inEventLoop()
            && threads.isCurrentThreadCpuTimeSupported()
            && threads.isThreadCpuTimeEnabled()
        ? OptionalLong.of(threads.getCurrentThreadCpuTime())
        : OptionalLong.empty();
  }

  @Override
  public long getExternalPauseNanos() {
    return ExternalPauseMeter.getProcessMeter().getPauseNanos();
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      LOGGER.error("A task on the event loop failed", failure);
    }
  }
}
