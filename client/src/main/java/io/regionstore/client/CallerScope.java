package io.regionstore.client;

import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/** How long a caller waits for its operations, within the client's operation timeout. */
record CallerScope(OptionalLong deadlineNanos, BooleanSupplier cancellation) {
  static final CallerScope UNLIMITED = new CallerScope(OptionalLong.empty(), () -> false);

  CallerScope withDeadline(long newDeadlineNanos) {
    return new CallerScope(OptionalLong.of(limitDeadline(newDeadlineNanos)), cancellation);
  }

  CallerScope withCancellation(BooleanSupplier newCancellation) {
    return new CallerScope(deadlineNanos, newCancellation);
  }

  /** Returns the earlier of this scope's deadline and {@code otherNanos}. */
  long limitDeadline(long otherNanos) {
    return otherNanos + Math.min(0, deadlineNanos.orElse(otherNanos) - otherNanos);
  }
}
