package io.regionstore.master.clock;

import io.regionstore.coordination.WallClockReading;
import io.regionstore.master.store.BootClockSample;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.PeerClocks;
import io.regionstore.runtime.BootClockReading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The boot clocks of the hosts, relative to this process's monotonic clock. One term stores their
 * readings, and the next one measures its downtime with those whose hosts have not rebooted.
 */
final class BootClocks {
  /** Bounds the metadata row. The clock ids are random, so the lowest ones are a fair sample. */
  private static final int MAX_STORED_COUNT = 32;

  private static final Duration MAX_SAMPLE_AGE = Duration.ofMinutes(1);

  /**
   * A downtime as the hosts that have not rebooted measure it.
   *
   * @param runningTimesByHost without suspends, whose length only a hardware clock measures
   * @param suspendMicros the longest suspend of a host
   */
  record Measurement(List<ClockBounds> runningTimesByHost, long suspendMicros) {
    /** Returns the running time that is nearest to {@code changeMicros}. */
    long clampChange(long changeMicros) {
      return ClockBounds.computeMedian(runningTimesByHost).clampOffset(changeMicros);
    }

    boolean isByMajority(int knownHostCount) {
      return isMajority(runningTimesByHost.size(), knownHostCount);
    }

    /** Returns whether a minority of the hosts claims that the wall clocks have fallen behind. */
    boolean isContradictedBy(long changeMicros, int knownHostCount) {
      long hostCount =
          runningTimesByHost.stream()
              .filter(
                  time -> ClusterTimes.filterForwardStep(time.minOffsetMicros() - changeMicros) > 0)
              .count();
      return ClusterTimes.filterForwardStep(clampChange(changeMicros) - changeMicros) > 0
          && !isMajority(hostCount, knownHostCount);
    }
  }

  private record Sample(
      String host,
      WallClockReading reading,
      ClockBounds bounds,
      long receiveNanos,
      long localSlewMicros) {
    /** Returns the known slew of this process's monotonic clock since the reading. */
    long measureLocalSlewMicros(BootClockReading localClock) {
      return localClock.slewMicros() - localSlewMicros;
    }

    /** Bounds the slew that {@link #measureLocalSlewMicros} omits. */
    long computeMaxUnknownSlewMicros(BootClockReading localClock, long nowMicros) {
      return localClock.isSlewKnown()
          ? 0
          : PeerClocks.computeMaxSlewMicros(nowMicros - receiveNanos / 1_000);
    }
  }

  private final Supplier<BootClockReading> localBootClock;
  private final Map<Long, Sample> samplesByClockId = new TreeMap<>();
  private final Map<String, Long> bootIdsByProcessName = new HashMap<>();
  private final Map<String, Long> rebootNanosByHost = new HashMap<>();
  private final Set<Long> consumedClockIds = new HashSet<>();
  private boolean hasUnstoredClock;

  BootClocks(Supplier<BootClockReading> localBootClock) {
    this.localBootClock = localBootClock;
  }

  private static boolean isMajority(long hostCount, int knownHostCount) {
    return 2 * hostCount > Math.min(knownHostCount, MAX_STORED_COUNT);
  }

  void recordReading(String host, WallClockReading reading, long sendNanos, long receiveNanos) {
    // Containers and cloned machines can share a boot id, and still have different clocks.
    Sample previous =
        samplesByClockId.put(
            reading.getBootId() * (2L * reading.getProcessName().hashCode() + 1),
            new Sample(
                host,
                reading,
                ClockBounds.fromReading(reading.getBootClockMicros(), sendNanos, receiveNanos),
                receiveNanos,
                localBootClock.get().slewMicros()));
    hasUnstoredClock |= previous == null && samplesByClockId.size() <= MAX_STORED_COUNT;
    Long previousBootId = bootIdsByProcessName.put(reading.getProcessName(), reading.getBootId());
    if (previousBootId != null && previousBootId != reading.getBootId()) {
      rebootNanosByHost.put(host, receiveNanos);
    }
  }

  void discardReadings(String processName) {
    samplesByClockId
        .values()
        .removeIf(sample -> sample.reading().getProcessName().equals(processName));
  }

  /**
   * Returns whether half of the hosts have reported a reboot within a minute of {@code timeNanos}.
   */
  boolean hasMassRebootAround(long timeNanos, int knownHostCount) {
    long rebootCount =
        rebootNanosByHost.values().stream()
            .filter(nanos -> Math.abs(timeNanos - nanos) <= MAX_SAMPLE_AGE.toNanos())
            .count();
    return 2 * rebootCount >= knownHostCount;
  }

  /** Returns whether a clock has responded for the first time since the previous call. */
  boolean consumeNewClock() {
    boolean hasNewClock = hasUnstoredClock;
    hasUnstoredClock = false;
    return hasNewClock;
  }

  /**
   * Returns the readings to store, for the monotonic time {@code nowNanos}. Each host has one
   * first.
   *
   * @param leadsByProcessName the proved pauses that cluster time omits. The readings omit them
   *     too, so that {@link #consumeLeads} measures them in the next term
   */
  List<BootClockSample> sampleClocks(long nowNanos, Map<String, Long> leadsByProcessName) {
    samplesByClockId
        .values()
        .removeIf(sample -> nowNanos - sample.receiveNanos() > MAX_SAMPLE_AGE.toNanos());
    var clockIdsByHost = new LinkedHashMap<String, Long>();
    samplesByClockId.forEach(
        (clockId, sample) -> clockIdsByHost.putIfAbsent(sample.host(), clockId));
    return Stream.concat(clockIdsByHost.values().stream(), samplesByClockId.keySet().stream())
        .distinct()
        .limit(MAX_STORED_COUNT)
        .map(clockId -> createStoredSample(clockId, nowNanos, leadsByProcessName))
        .toList();
  }

  private BootClockSample createStoredSample(
      long clockId, long nowNanos, Map<String, Long> leadsByProcessName) {
    Sample sample = Objects.requireNonNull(samplesByClockId.get(clockId));
    BootClockReading localClock = localBootClock.get();
    long unknownSlewMicros = sample.computeMaxUnknownSlewMicros(localClock, nowNanos / 1_000);
    long timeMicros =
        nowNanos / 1_000 - leadsByProcessName.getOrDefault(sample.reading().getProcessName(), 0L);
    timeMicros -= sample.measureLocalSlewMicros(localClock);
    BootClockSample.Builder stored =
        BootClockSample.newBuilder()
            .setClockId(clockId)
            .setMinTimeMicros(timeMicros + sample.bounds().minOffsetMicros())
            .setMaxTimeMicros(timeMicros + sample.bounds().maxOffsetMicros() + unknownSlewMicros)
            .setSlewMicros(sample.reading().getSlewMicros());
    if (sample.reading().hasSuspendMicros()) {
      stored.setSuspendMicros(sample.reading().getSuspendMicros());
    }
    return stored.build();
  }

  boolean hasReadMostOf(List<BootClockSample> storedSamples) {
    return 2
            * storedSamples.stream()
                .filter(it -> samplesByClockId.containsKey(it.getClockId()))
                .count()
        > storedSamples.size();
  }

  static List<BootClockSample> advanceSamples(List<BootClockSample> samples, long elapsedMicros) {
    return samples.stream()
        .map(
            sample ->
                sample.toBuilder()
                    .setMinTimeMicros(sample.getMinTimeMicros() + elapsedMicros)
                    .setMaxTimeMicros(sample.getMaxTimeMicros() + elapsedMicros)
                    .build())
        .toList();
  }

  /**
   * Returns how much longer than cluster time and the median host each process has run since {@code
   * storedSamples}. A clock counts only in the first call after its first reading.
   *
   * @param changeMicros the change of cluster time from those samples to {@code endMicros}. The
   *     median bounds it, because a correction of fast clocks is no pause
   */
  Map<String, Long> consumeLeads(
      List<BootClockSample> storedSamples, long endMicros, long changeMicros) {
    var leadsByProcessName = new TreeMap<String, Long>();
    for (BootClockSample stored : storedSamples) {
      Sample sample = samplesByClockId.get(stored.getClockId());
      if (sample != null
          && stored.hasSuspendMicros()
          && sample.reading().getIsSlewKnown()
          && consumedClockIds.add(stored.getClockId())) {
        BootClockReading localClock = localBootClock.get();
        long maxSlewMicros =
            sample.measureLocalSlewMicros(localClock)
                + sample.computeMaxUnknownSlewMicros(localClock, endMicros);
        long runningMicros =
            measureRunningTime(List.of(stored), endMicros - maxSlewMicros).minOffsetMicros();
        long medianMicros = measureRunningTime(storedSamples, endMicros).maxOffsetMicros();
        long leadMicros =
            runningMicros
                - ClockBounds.clampToDrift(runningMicros, runningMicros)
                - Math.max(changeMicros, medianMicros);
        if (ClusterTimes.filterForwardStep(leadMicros) > 0) {
          leadsByProcessName.put(sample.reading().getProcessName(), leadMicros);
        }
      }
    }
    return leadsByProcessName;
  }

  private ClockBounds measureRunningTime(List<BootClockSample> storedSamples, long endMicros) {
    return measureDowntime(storedSamples, endMicros)
        .map(measurement -> ClockBounds.computeMedian(measurement.runningTimesByHost()))
        .orElse(new ClockBounds(0, 0));
  }

  /**
   * Measures the time from {@code storedSamples} to the monotonic time {@code endMicros}, by the
   * clocks that have run since. Returns nothing if no such clock has responded.
   */
  Optional<Measurement> measureDowntime(List<BootClockSample> storedSamples, long endMicros) {
    var runningTimesByHost = new TreeMap<String, List<ClockBounds>>();
    long maxSuspendMicros = 0;
    for (BootClockSample stored : storedSamples) {
      Sample sample = samplesByClockId.get(stored.getClockId());
      if (sample == null) {
        continue;
      }
      long minMicros = endMicros + sample.bounds().minOffsetMicros() - stored.getMaxTimeMicros();
      long maxMicros = endMicros + sample.bounds().maxOffsetMicros() - stored.getMinTimeMicros();
      // The clock of a machine that has returned to a snapshot proves nothing.
      if (maxMicros < 0) {
        continue;
      }
      long unprovedMicros = 0;
      if (stored.hasSuspendMicros() && sample.reading().hasSuspendMicros()) {
        long suspendMicros = sample.reading().getSuspendMicros() - stored.getSuspendMicros();
        long slewMicros = sample.reading().getSlewMicros() - stored.getSlewMicros();
        maxSuspendMicros = Math.max(maxSuspendMicros, suspendMicros);
        unprovedMicros =
            suspendMicros + slewMicros - ClockBounds.clampToDrift(slewMicros, maxMicros);
      }
      runningTimesByHost
          .computeIfAbsent(sample.host(), _ -> new ArrayList<>())
          .add(
              new ClockBounds(
                  Math.max(0, minMicros - unprovedMicros),
                  Math.max(0, maxMicros - unprovedMicros)));
    }
    return runningTimesByHost.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Measurement(
                runningTimesByHost.values().stream().map(ClockBounds::computeMedian).toList(),
                maxSuspendMicros));
  }
}
