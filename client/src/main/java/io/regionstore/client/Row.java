package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The selected cells of one row, as of one instant. Immutable. Each call decodes what it returns
 * from the response's buffer, which the row keeps reachable.
 */
public final class Row {
  private static final long OBJECT_OVERHEAD_BYTES = 64;

  private final byte[] key;
  private final byte[] buffer;
  private final int cellsOffset;
  private final int cellsLength;
  private final Schema schema;

  @InternalApi
  public Row(byte[] key, byte[] buffer, int cellsOffset, int cellsLength, Schema schema) {
    this.key = key;
    this.buffer = buffer;
    this.cellsOffset = cellsOffset;
    this.cellsLength = cellsLength;
    this.schema = schema;
  }

  public byte[] getKey() {
    return key.clone();
  }

  /** Decodes the key as UTF-8. */
  public String getKeyAsString() {
    return new String(key, StandardCharsets.UTF_8);
  }

  /** Returns the cells by family in order of creation, then by qualifier, newest version first. */
  public List<Cell> getCells() {
    var cells = new ArrayList<Cell>();
    for (var reader = new CellReader(); reader.advance(); ) {
      cells.add(reader.decodeCell());
    }
    return Collections.unmodifiableList(cells);
  }

  /** As {@link #getCells}, but decodes one cell at a time, so a wide row needs no more heap. */
  public Iterator<Cell> iterateCells() {
    var reader = new CellReader();
    return new Iterator<>() {
      private boolean hasCell = reader.advance();

      @Override
      public boolean hasNext() {
        return hasCell;
      }

      @Override
      public Cell next() {
        if (!hasCell) {
          throw new NoSuchElementException();
        }
        Cell cell = reader.decodeCell();
        hasCell = reader.advance();
        return cell;
      }
    };
  }

  /** Returns the heap that this row retains beyond what {@code previous} retains. */
  @SuppressWarnings("ReferenceEquality") // Only the same array is shared.
  long estimateHeapBytes(@Nullable Row previous) {
    boolean sharesBuffer = previous != null && previous.buffer == buffer;
    return OBJECT_OVERHEAD_BYTES + key.length + (sharesBuffer ? 0 : buffer.length);
  }

  /** Returns the newest selected version of a column. */
  public Optional<Cell> getCell(String family, byte[] qualifier) {
    for (var reader = new CellReader(); reader.advance(); ) {
      if (reader.isAtColumn(family, qualifier)) {
        return Optional.of(reader.decodeCell());
      }
    }
    return Optional.empty();
  }

  public Optional<Cell> getCell(String family, String qualifier) {
    return getCell(family, Arguments.encodeUtf8(qualifier));
  }

  @Override
  public String toString() {
    return ByteText.format(key) + " " + getCells();
  }

  /** Iterates over the packed cells, and joins each label to the cell after it. */
  private final class CellReader {
    private final MutationCursor cursor = new MutationCursor();
    private String label = "";

    CellReader() {
      cursor.reset(buffer, cellsOffset, cellsLength);
    }

    boolean advance() {
      label = "";
      while (cursor.advance()) {
        if (cursor.getFamilyId() != PackedMutations.LABEL_FAMILY_ID) {
          return true;
        }
        label = new String(cursor.copyQualifier(), StandardCharsets.UTF_8);
      }
      return false;
    }

    boolean isAtColumn(String family, byte[] qualifier) {
      int start = cursor.getQualifierOffset();
      int end = start + cursor.getQualifierLength();
      return Arrays.equals(buffer, start, end, qualifier, 0, qualifier.length)
          && schema.getFamilyName(cursor.getFamilyId()).equals(family);
    }

    Cell decodeCell() {
      return new Cell(
          schema.getFamilyName(cursor.getFamilyId()),
          cursor.copyQualifier(),
          cursor.getTimestampMicros(),
          cursor.copyValue(),
          label);
    }
  }
}
