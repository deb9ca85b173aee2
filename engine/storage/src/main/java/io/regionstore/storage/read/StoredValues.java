package io.regionstore.storage.read;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.file.ExternalValue;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.CellHeaders;
import io.regionstore.storage.row.CellIndex;
import io.regionstore.storage.row.DeltaMerger;
import io.regionstore.storage.row.RetentionVersions;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The values that the sources hold for one key, newest first, of which the external ones are not
 * loaded yet. A row's values end at its newest row delete.
 */
public final class StoredValues implements ValueSink {
  private sealed interface Value {}

  private record Inline(Slice bytes, @Nullable CellIndex cellIndex) implements Value {}

  private record External(ExternalValue pointer) implements Value {}

  private final boolean isRow;
  private final List<Value> values = new ArrayList<>();
  private long sizeBytes;
  private boolean hasRowDelete;

  private StoredValues(boolean isRow) {
    this.isRow = isRow;
  }

  public static StoredValues forRow() {
    return new StoredValues(/* isRow= */ true);
  }

  public static StoredValues forDeduplicationRecord() {
    return new StoredValues(/* isRow= */ false);
  }

  @Override
  public void addOlderValue(Slice value, @Nullable CellIndex cellIndex) {
    if (!hasRowDelete) {
      values.add(new Inline(value.copyView(), cellIndex));
      sizeBytes += value.getLength();
      hasRowDelete = isRow && RetentionVersions.hasRowDelete(value);
    }
  }

  @Override
  public void addExternalValue(ExternalValue value) {
    if (!hasRowDelete) {
      values.add(new External(value));
      sizeBytes += value.length();
      hasRowDelete = value.hasRowDelete();
    }
  }

  @Override
  public boolean hasRowDelete() {
    return hasRowDelete;
  }

  int getValueCount() {
    return values.size();
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Replaces each external value of which {@code merge} would output no cell by its outline. The
   * row is then valid only for that merge. It does nothing unless every value has an outline.
   *
   * @param merge returns the merge of the row in {@code merger}
   */
  public void omitUnusedValues(DeltaMerger merger, Supplier<Slice> merge) {
    merger.clear();
    var residentValues = new ArrayList<Slice>();
    for (Value value : values) {
      Slice bytes = findResidentBytes(value);
      Slice tagged =
          bytes == null ? null : CellHeaders.createTaggedOutline(bytes, residentValues.size());
      if (bytes == null || tagged == null) {
        return;
      }
      residentValues.add(bytes);
      merger.addOlderValue(tagged, null);
    }
    BitSet usedIndexes = CellHeaders.collectSourceIndexes(merge.get());
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index) instanceof External(var pointer) && !usedIndexes.get(index)) {
        Slice outline = residentValues.get(index);
        values.set(index, new Inline(outline, null));
        sizeBytes -= pointer.length() - outline.getLength();
      }
    }
  }

  /** Omits the values that a read with {@code filter} does not use. */
  public void omitUnusedValues(DeltaMerger merger, CellFilter filter) {
    omitUnusedValues(merger, () -> merger.readCells(new ByteWriter(0), filter));
  }

  /** Returns an inline value's bytes, or an external value's outline if it has one. */
  private static @Nullable Slice findResidentBytes(Value value) {
    return switch (value) {
      case Inline inline -> inline.bytes();
      case External(var pointer) ->
          pointer.outline() == null ? null : Slice.wrap(pointer.outline().toByteArray());
    };
  }

  public List<ExternalValue> listExternalValues() {
    return values.stream()
        .<ExternalValue>mapMulti(
            (value, consumer) -> {
              if (value instanceof External(var pointer)) {
                consumer.accept(pointer);
              }
            })
        .toList();
  }

  /** Passes all values to {@code sink}. {@code contents} matches {@link #listExternalValues}. */
  public void emitValues(List<ExternalValue.Content> contents, ValueSink sink) {
    Iterator<ExternalValue.Content> remainingContents = contents.iterator();
    for (Value value : values) {
      switch (value) {
        case Inline(var bytes, var cellIndex) -> sink.addOlderValue(bytes, cellIndex);
        case External _ -> {
          ExternalValue.Content content = remainingContents.next();
          sink.addOlderValue(content.value(), content.cellIndex());
        }
      }
    }
  }

  /** Passes all values to {@code sink} as they were added. */
  void replayValues(ValueSink sink) {
    for (Value value : values) {
      switch (value) {
        case Inline(var bytes, var cellIndex) -> sink.addOlderValue(bytes, cellIndex);
        case External(var pointer) -> sink.addExternalValue(pointer);
      }
    }
  }

  /** Replaces the row in {@code merger} with this one, or throws {@link WouldBlockException}. */
  public void loadInto(DeltaMerger merger, BlockLoader loader, RequestContext context) {
    merger.clear();
    context.reserveRowMemory(sizeBytes);
    emitValues(loader.getExternalValues(listExternalValues(), context), merger);
  }
}
