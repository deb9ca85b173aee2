package io.regionstore.storage;

import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Merges cursors into one that has each key once, with the values of all sources. */
final class MergingCursor extends SourceCursor {
  private static final int MAX_PREFETCHED_INPUT_COUNT = 16;

  /** Inputs that are created only when the merge approaches them. */
  interface DeferredInputs {
    /** Returns the next input in the scan order of the opening keys, or null after the last. */
    @Nullable Input pollInput();
  }

  private final List<SourceCursor> sources;
  private final DeferredInputs deferredInputs;
  private final boolean isReverse;

  /** The inputs that have a key, at most one of them unopened. The next in scan order is last. */
  private final List<Input> sortedInputs = new ArrayList<>();

  /** The inputs that hold the current key, newest first, or that have yet to advance. */
  private final List<Input> currentInputs = new ArrayList<>();

  /** Merges {@code sources}, which are given newest first. */
  MergingCursor(List<SourceCursor> sources, boolean isReverse) {
    this(sources, () -> null, isReverse);
  }

  /** Also merges {@code deferredInputs}, whose ages are at least the number of {@code sources}. */
  MergingCursor(List<SourceCursor> sources, DeferredInputs deferredInputs, boolean isReverse) {
    this.sources = sources;
    this.deferredInputs = deferredInputs;
    this.isReverse = isReverse;
    for (int age = 0; age < sources.size(); age++) {
      currentInputs.add(new Input(sources.get(age), age, null));
    }
    addDeferredInput();
  }

  @Override
  Step advance() {
    while (advanceCurrentInputs()) {
      if (sortedInputs.isEmpty()) {
        return Step.END;
      }
      Input first = takeNextInput();
      Slice firstKey = first.cursor.key;
      while (!sortedInputs.isEmpty()
          && sortedInputs.getLast().isOpen == first.isOpen
          && sortedInputs.getLast().cursor.key.compareTo(firstKey) == 0) {
        takeNextInput();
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

  /**
   * Starts the loads of the unopened inputs that the next {@code entryCount} entries probably come
   * from. Call it after {@link Step#BLOCKED}, and do not advance again.
   */
  void prefetchInputs(int entryCount) {
    long missingCount = entryCount;
    for (Input input : currentInputs) {
      missingCount -= input.cursor.estimateRemainingCount();
    }
    int maxInputCount = currentInputs.size() + MAX_PREFETCHED_INPUT_COUNT;
    while (missingCount > 0 && !sortedInputs.isEmpty() && currentInputs.size() < maxInputCount) {
      Input input = takeNextInput();
      Step step = input.isOpen ? Step.ENTRY : input.cursor.advance();
      if (step != Step.END) {
        missingCount -= input.cursor.estimateRemainingCount() + (step == Step.ENTRY ? 1L : 0L);
      }
    }
  }

  /** Moves the input that is next in scan order to the current ones. */
  private Input takeNextInput() {
    Input input = sortedInputs.removeLast();
    currentInputs.add(input);
    if (!input.isOpen) {
      addDeferredInput();
    }
    return input;
  }

  /** Adds the deferred inputs up to and including the first that has an opening key. */
  private void addDeferredInput() {
    for (Input input = deferredInputs.pollInput();
        input != null;
        input = deferredInputs.pollInput()) {
      if (input.openingKey != null) {
        input.cursor.key.set(input.openingKey, 0, input.openingKey.length);
        insertSorted(input);
        return;
      }
      currentInputs.add(input);
    }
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

  /** A source and its state in the merge. */
  static final class Input {
    private final SourceCursor cursor;
    private final int age;
    private final byte @Nullable [] openingKey;
    private boolean isOpen;

    /**
     * {@code openingKey} is a key that no entry precedes in scan direction, or null for the start
     * of the scan. The cursor stays unopened until the merge reaches it.
     */
    Input(SourceCursor cursor, int age, byte @Nullable [] openingKey) {
      this.cursor = cursor;
      this.age = age;
      this.openingKey = openingKey;
    }
  }
}
