package io.regionstore.runtime;

/**
 * A reading of a monotonic clock that outlasts processes, and also advances during a suspend.
 *
 * @param bootId only readings with the same value are comparable
 * @param suspendMicros the part of {@code timeMicros} that the hardware clock measured in suspends
 * @param slewMicros the part of {@code timeMicros} that a time service added by changing its rate
 * @param isSlewKnown if false, {@code slewMicros} is 0, and {@code timeMicros} may include any slew
 */
public record BootClockReading(
    long bootId, long timeMicros, long suspendMicros, long slewMicros, boolean isSlewKnown) {}
