package io.regionstore.monitoring;

import java.util.List;
import java.util.function.Function;

/** One page of a list in the console. */
record Page<T>(List<T> items, int pageIndex, int totalCount) {
  /** The page's script has the same constant. */
  static final int PAGE_SIZE = 10;

  /** Returns the last page if {@code pageIndex} is beyond it. */
  static <S, T> Page<T> selectPage(List<S> source, int pageIndex, Function<S, T> createItem) {
    int index = Math.min(pageIndex, Math.max(0, source.size() - 1) / PAGE_SIZE);
    return new Page<>(
        source.stream().skip((long) index * PAGE_SIZE).limit(PAGE_SIZE).map(createItem).toList(),
        index,
        source.size());
  }
}
