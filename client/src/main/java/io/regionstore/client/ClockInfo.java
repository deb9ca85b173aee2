package io.regionstore.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The times of the cluster. They differ while a downtime or a step of the clocks is unconfirmed.
 *
 * @param clusterTime the median clock of the hosts, at which reads apply age limits
 * @param erasureTime the earliest time that may be correct, at which age limits erase cells
 * @param latestTime the latest time that may be correct, which dates cells that can expire
 * @param remainingDelay the running time after which the cluster confirms its time by itself, or
 *     zero if only {@link Admin#confirmClock} can
 * @param hasMajority whether a majority of the known hosts reports its clocks
 */
public record ClockInfo(
    boolean isConfirmed,
    Instant clusterTime,
    Instant erasureTime,
    Instant latestTime,
    Duration remainingDelay,
    boolean hasMajority,
    List<String> unresponsiveProcessNames) {}
