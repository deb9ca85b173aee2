package io.regionstore.runtime;

/**
 * A reading of a monotonic clock that outlasts processes, and also advances during a suspend.
 *
 * @param bootId only readings with the same value are comparable
 */
public record BootClockReading(long bootId, long timeMicros) {}
