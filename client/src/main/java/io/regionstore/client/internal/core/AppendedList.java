package io.regionstore.client.internal.core;

import java.util.AbstractSequentialList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.ListIterator;

/**
 * An immutable list that shares all but its last element with another. Creating an iterator and
 * access by index take linear time.
 */
final class AppendedList<T> extends AbstractSequentialList<T> {
  private final List<T> prefix;
  private final T lastElement;
  private final int size;

  AppendedList(List<T> prefix, T lastElement) {
    this.prefix = prefix;
    this.lastElement = lastElement;
    this.size = prefix.size() + 1;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public ListIterator<T> listIterator(int index) {
    var elements = new ArrayList<T>(size);
    List<T> remainder = this;
    while (remainder instanceof AppendedList<T> appended) {
      elements.add(appended.lastElement);
      remainder = appended.prefix;
    }
    Collections.reverse(elements);
    elements.addAll(0, remainder);
    return Collections.unmodifiableList(elements).listIterator(index);
  }
}
