package io.regionstore.storage;

import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Merges cursors into one that has each key once, with the values of all sources. */
final class MergingCursor extends SourceCursor {
  private final List<SourceCursor> sources;
  private final boolean isReverse;

  /** The inputs that have a key. The one that is next in scan order is last. */
  private final List<Input> sortedInputs;

  /** The inputs that hold the current key, newest first, or that have yet to advance. */
  private final List<Input> currentInputs;

  /** Merges {@code sources}, which are given newest first. */
  MergingCursor(List<SourceCursor> sources, boolean isReverse) {
    this.sources = sources;
    this.isReverse = isReverse;
    this.sortedInputs = new ArrayList<>(sources.size());
    this.currentInputs = new ArrayList<>(sources.size());
    for (int age = 0; age < sources.size(); age++) {
      var input = new Input(sources.get(age), age);
      byte[] openingKey = input.cursor.getOpeningKey();
      if (openingKey == null) {
        currentInputs.add(input);
      } else {
        input.cursor.key.set(openingKey, 0, openingKey.length);
        insertSorted(input);
      }
    }
  }

  @Override
  Step advance() {
    while (advanceCurrentInputs()) {
      if (sortedInputs.isEmpty()) {
        return Step.END;
      }
      Input first = sortedInputs.removeLast();
      currentInputs.add(first);
      Slice firstKey = first.cursor.key;
      while (!sortedInputs.isEmpty()
          && sortedInputs.getLast().isOpen == first.isOpen
          && sortedInputs.getLast().cursor.key.compareTo(firstKey) == 0) {
        currentInputs.add(sortedInputs.removeLast());
      }
      if (first.isOpen) {
        key.set(firstKey.getArray(), firstKey.getOffset(), firstKey.getLength());
        return Step.ENTRY;
      }
    }
    return Step.BLOCKED;
  }

  @Override
  void emitValues(ValueSink sink) {
    for (int index = 0; index < currentInputs.size(); index++) {
      currentInputs.get(index).cursor.emitValues(sink);
    }
  }

  @Override
  CompletableFuture<Void> refillInput() {
    return Futures.awaitAll(sources.stream().map(SourceCursor::refillInput).toList());
  }

  /** Tries every input, so that all loads start together. Returns false if one is blocked. */
  private boolean advanceCurrentInputs() {
    for (int index = currentInputs.size() - 1; index >= 0; index--) {
      Input input = currentInputs.get(index);
      Step step = input.cursor.advance();
      if (step != Step.BLOCKED) {
        currentInputs.remove(index);
      }
      if (step == Step.ENTRY) {
        input.isOpen = true;
        insertSorted(input);
      }
    }
    return currentInputs.isEmpty();
  }

  private void insertSorted(Input input) {
    int index = sortedInputs.size();
    while (index > 0 && precedes(sortedInputs.get(index - 1), input)) {
      index--;
    }
    sortedInputs.add(index, input);
  }

  /** Orders by key, then unopened before open, then newest first. */
  private boolean precedes(Input left, Input right) {
    int order = left.cursor.key.compareTo(right.cursor.key);
    if (order != 0) {
      return isReverse ? order > 0 : order < 0;
    }
    return left.isOpen == right.isOpen ? left.age < right.age : right.isOpen;
  }

  private static final class Input {
    final SourceCursor cursor;
    final int age;
    boolean isOpen;

    Input(SourceCursor cursor, int age) {
      this.cursor = cursor;
      this.age = age;
    }
  }
}
