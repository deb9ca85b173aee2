package io.regionstore.storage.read;

import io.regionstore.runtime.Futures;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Merges cursors into one that has each key once, with the values of all sources. */
public final class MergingCursor extends SourceCursor {
  private static final int SPARE_INPUT_COUNT = 6;
  private static final int MAX_PREFETCHED_INPUT_COUNT = 16;

  /** Inputs that are created only when the merge approaches them. */
  interface DeferredInputs {
    /** Returns the next input in the scan order of the opening keys, or null after the last. */
    @Nullable Input pollInput();
  }

  private final List<SourceCursor> sources;
  private final DeferredInputs deferredInputs;
  private final boolean isReverse;

  /**
   * The first {@code sortedCount} inputs have a key, and the one that is next in scan order is last
   * among them. At most one of them is unopened. The others, up to {@code inputCount}, are current:
   * they hold the current key, oldest first, or have yet to advance. An input that stays ahead of
   * the others thus never moves.
   */
  private Input[] inputs;

  private int sortedCount;
  private int inputCount;

  /** Merges {@code sources}, which are given newest first. */
  public MergingCursor(List<SourceCursor> sources, boolean isReverse) {
    this(sources, () -> null, isReverse);
  }

  /** Also merges {@code deferredInputs}, whose ages are at least the number of {@code sources}. */
  MergingCursor(List<SourceCursor> sources, DeferredInputs deferredInputs, boolean isReverse) {
    this.sources = sources;
    this.deferredInputs = deferredInputs;
    this.isReverse = isReverse;
    this.inputs = new Input[sources.size() + SPARE_INPUT_COUNT];
    for (int age = 0; age < sources.size(); age++) {
      addCurrentInput(new Input(sources.get(age), age, null));
    }
    addDeferredInput();
  }

  @Override
  public Step advance() {
    while (advanceCurrentInputs()) {
      if (sortedCount == 0) {
        return Step.END;
      }
      Input first = takeNextInput();
      Slice firstKey = first.cursor.key;
      while (sortedCount > 0
          && inputs[sortedCount - 1].isOpen == first.isOpen
          && inputs[sortedCount - 1].cursor.key.compareTo(firstKey) == 0) {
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
  public void emitValues(ValueSink sink) {
    for (int index = inputCount - 1; index >= sortedCount; index--) {
      inputs[index].cursor.emitValues(sink);
    }
  }

  @Override
  public boolean isDeletedRow() {
    return inputs[inputCount - 1].cursor.isDeletedRow();
  }

  @Override
  public int copyPlainRows(PageRequest request, @Nullable Slice stopKey) {
    if (inputCount - sortedCount > 1) {
      return 0;
    }
    SourceCursor cursor = inputs[sortedCount].cursor;
    int rowCount = cursor.copyPlainRows(request, narrowStopKey(stopKey));
    key.set(cursor.key.getArray(), cursor.key.getOffset(), cursor.key.getLength());
    return rowCount;
  }

  @Override
  public int skipSelectedRows(CellFilter filter, int maxRowCount, @Nullable Slice stopKey) {
    if (inputCount - sortedCount > 1) {
      return 0;
    }
    SourceCursor cursor = inputs[sortedCount].cursor;
    int rowCount = cursor.skipSelectedRows(filter, maxRowCount, narrowStopKey(stopKey));
    key.set(cursor.key.getArray(), cursor.key.getOffset(), cursor.key.getLength());
    return rowCount;
  }

  /** Returns {@code stopKey} or the next key of another input, whichever the scan reaches first. */
  private @Nullable Slice narrowStopKey(@Nullable Slice stopKey) {
    if (sortedCount == 0) {
      return stopKey;
    }
    Slice nextKey = inputs[sortedCount - 1].cursor.key;
    return stopKey == null || (nextKey.compareTo(stopKey) > 0) == isReverse ? nextKey : stopKey;
  }

  @Override
  public CompletableFuture<Void> refillInput() {
    return Futures.awaitAll(sources.stream().map(SourceCursor::refillInput).toList());
  }

  @Override
  void prefetchInputs(int entryCount) {
    long missingCount = entryCount;
    for (int index = sortedCount; index < inputCount; index++) {
      missingCount -= inputs[index].cursor.estimateRemainingCount();
    }
    for (int count = 0;
        count < MAX_PREFETCHED_INPUT_COUNT && missingCount > 0 && sortedCount > 0;
        count++) {
      Input input = takeNextInput();
      Step step = input.isOpen ? Step.ENTRY : input.cursor.advance();
      if (step != Step.END) {
        missingCount -= input.cursor.estimateRemainingCount() + (step == Step.ENTRY ? 1L : 0L);
      }
    }
  }

  /** Moves the input that is next in scan order to the current ones. */
  private Input takeNextInput() {
    Input input = inputs[--sortedCount];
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
      addCurrentInput(input);
      if (input.openingKey != null) {
        input.cursor.key.set(input.openingKey, 0, input.openingKey.length);
        sortCurrentInput(inputCount - 1);
        return;
      }
    }
  }

  /** Tries every input, so that all loads start together. Returns false if one is blocked. */
  private boolean advanceCurrentInputs() {
    for (int index = sortedCount; index < inputCount; ) {
      Input input = inputs[index];
      switch (input.cursor.advance()) {
        case ENTRY -> {
          input.isOpen = true;
          sortCurrentInput(index++);
        }
        case END -> inputs[index] = inputs[--inputCount];
        case BLOCKED -> index++;
      }
    }
    return sortedCount == inputCount;
  }

  private void addCurrentInput(Input input) {
    if (inputCount == inputs.length) {
      inputs = Arrays.copyOf(inputs, 2 * inputCount);
    }
    inputs[inputCount++] = input;
  }

  /** Moves a current input among the sorted ones. The other current ones may change their order. */
  private void sortCurrentInput(int currentIndex) {
    Input input = inputs[currentIndex];
    int index = sortedCount++;
    if (index != currentIndex) {
      inputs[currentIndex] = inputs[index];
    }
    for (; index > 0 && precedes(inputs[index - 1], input); index--) {
      inputs[index] = inputs[index - 1];
    }
    if (index != currentIndex) {
      inputs[index] = input;
    }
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
