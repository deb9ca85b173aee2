package io.regionstore.workload;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/** A view that converts an element on each access, so that drivers decode rows off I/O threads. */
public final class LazyList<S, T> extends AbstractList<T> {
  private final List<S> source;
  private final Function<S, T> converter;

  public LazyList(List<S> source, Function<S, T> converter) {
    this.source = source;
    this.converter = converter;
  }

  @Override
  public T get(int index) {
    return converter.apply(source.get(index));
  }

  @Override
  public int size() {
    return source.size();
  }
}
