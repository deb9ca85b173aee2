package io.regionstore.launcher;

import io.regionstore.regionserver.ShardedRegionServer;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Service;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the warm-ups of a master or region server, which serves meanwhile. */
record ProcessWarmup(
    Service service, EventLoop loop, boolean isRequestWarmupEnabled, Runnable failoverWarmup) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessWarmup.class);
  private static final Duration READINESS_CHECK_INTERVAL = Duration.ofMillis(200);

  private static final Duration FIRST_LOAD_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration MAX_STANDBY_START_TIME = Duration.ofMillis(700);
  private static final Duration COMPILER_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_COMPILER_CHECK_COUNT = 12;
  private static final int LOADED_WAIT_COUNT = 3;

  /** The optimizing compiler takes a method after 5,000 to 15,000 calls. */
  private static final int REQUEST_ROUND_COUNT = 6;

  /**
   * Must precede the start of the service. After one report without a running warm-up, the master
   * would move a region to the cold process.
   */
  void announceWarmup() {
    setRunning(true);
  }

  /** Uses a thread of its own, so that no flush waits for it. */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the priority.
  void start() {
    Thread.ofPlatform()
        .name("warm-up")
        .daemon()
        .priority(Thread.MIN_PRIORITY)
        .start(this::runWarmups);
  }

  /** A failure costs only the speed of the first requests and of the first failover. */
  void runWarmups() {
    try {
      if (service instanceof ShardedRegionServer regionServer) {
        if (AotCache.isInUse() && isLoadedAtStart(regionServer)) {
          waitUntilCompilersAreIdle();
          ClassInitializer.initializeRegionServerClasses();
          // The load is the warm-up. Cold JVMs pause, so the longer failure timeout must last.
          IntStream.range(0, LOADED_WAIT_COUNT).forEach(_ -> waitUntilCompilersAreIdle());
          return;
        }
        regionServer.warmUp();
        LoggingConfigurator.runWithoutLogging(() -> runRegionWorkload(regionServer));
      } else {
        if (AotCache.isInUse()) {
          yieldToStartingCluster();
        }
        LoggingConfigurator.runWithoutLogging(this::runFailoverWarmup);
      }
      LOGGER.info("the warm-up has finished");
    } catch (RuntimeException | AssertionError failure) {
      LOGGER.warn("the warm-up failed", failure);
    } finally {
      setRunning(false);
    }
  }

  private void setRunning(boolean isRunning) {
    if (service instanceof ShardedRegionServer regionServer) {
      regionServer.setRunningWarmup(isRunning);
    }
  }

  /** After a restart of the cluster, a simulation would invalidate code that a backlog needs. */
  private boolean isLoadedAtStart(ShardedRegionServer regionServer) {
    Futures.invokeOn(loop, this::awaitReadiness).join();
    sleepFor(READINESS_CHECK_INTERVAL); // The master decides on a slow start meanwhile.
    if (!CompletableFuture.supplyAsync(service::isWarmingUp, loop).join()) {
      sleepFor(FIRST_LOAD_TIMEOUT);
    }
    return regionServer.hasServedLoad();
  }

  /** A master that is slow to become ready starts with its cluster, whose replays come next. */
  private void yieldToStartingCluster() {
    long startNanos = System.nanoTime();
    Futures.invokeOn(loop, this::awaitReadiness).join();
    if (System.nanoTime() - startNanos > MAX_STANDBY_START_TIME.toNanos()) {
      sleepFor(FIRST_LOAD_TIMEOUT);
    }
  }

  private void sleepFor(Duration duration) {
    Futures.invokeOn(loop, () -> Futures.sleep(loop, duration)).join();
  }

  private void runRegionWorkload(ShardedRegionServer regionServer) {
    runFailoverWarmup();
    if (isRequestWarmupEnabled) {
      // Real requests of any kind need the compiler and the CPU time more.
      IntStream.range(0, AotCache.isInUse() ? 1 : REQUEST_ROUND_COUNT)
          .takeWhile(_ -> !regionServer.hasServedLoad())
          .forEach(SampleWorkload::runSimulatedRound);
    }
    waitUntilCompilersAreIdle();
  }

  /** The JVM compiles the methods of an {@link AotCache} once their classes are initialized. */
  private void waitUntilCompilersAreIdle() {
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    for (int checkCount = 0;
        compilers != null && checkCount < MAX_COMPILER_CHECK_COUNT;
        checkCount++) {
      long startMillis = compilers.getTotalCompilationTime();
      sleepFor(COMPILER_CHECK_INTERVAL);
      if (compilers.getTotalCompilationTime() - startMillis
          < COMPILER_CHECK_INTERVAL.toMillis() / 4) {
        return;
      }
    }
  }

  /** A cluster that is still starting needs the CPU time more, above all to load its metadata. */
  private void runFailoverWarmup() {
    Futures.invokeOn(loop, this::awaitReadiness).join();
    failoverWarmup.run();
  }

  private CompletableFuture<Void> awaitReadiness() {
    return service.findUnreadyReason().isEmpty() || service.isWarmingUp()
        ? Futures.completedVoid()
        : Futures.sleep(loop, READINESS_CHECK_INTERVAL).thenCompose(_ -> awaitReadiness());
  }
}
