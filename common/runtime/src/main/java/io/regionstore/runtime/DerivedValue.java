package io.regionstore.runtime;

import java.util.function.Function;
import java.util.function.Supplier;

/** A function of a value that is replaced rarely. It is computed once for each. Thread-safe. */
public final class DerivedValue<S, T> implements Supplier<T> {
  private record Entry<S, T>(S source, T result) {}

  private final Supplier<S> sourceSupplier;
  private final Function<S, T> function;
  private volatile Entry<S, T> entry;

  /** Calls {@code function} at once, so that the caller gets its exception. */
  public DerivedValue(Supplier<S> sourceSupplier, Function<S, T> function) {
    this.sourceSupplier = sourceSupplier;
    this.function = function;
    S source = sourceSupplier.get();
    entry = new Entry<>(source, function.apply(source));
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A comparison of the content would be too slow.
  public T get() {
    S source = sourceSupplier.get();
    Entry<S, T> current = entry;
    if (current.source() != source) {
      current = new Entry<>(source, function.apply(source));
      entry = current;
    }
    return current.result();
  }
}
