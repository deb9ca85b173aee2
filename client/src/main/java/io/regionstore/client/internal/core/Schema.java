package io.regionstore.client.internal.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.Aggregation;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.NumericColumn;
import io.regionstore.client.Row;
import io.regionstore.client.Selection;
import io.regionstore.protocol.AggregateRequest;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.TimestampExemptions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * One version of a table's schema, which translates between family names and ids. Immutable. A
 * method throws {@link InvalidRequestException} if it meets an unknown family name.
 */
public final class Schema {
  private static final int MAX_FAMILY_LIST_LENGTH = 150;

  private final TableSchema message;
  private final Map<String, Integer> familyIdsByName = new LinkedHashMap<>();
  private final Map<Integer, String> familyNamesById = new HashMap<>();

  public Schema(TableSchema message) {
    this.message = message;
    for (FamilySchema family : message.getFamiliesList()) {
      familyIdsByName.put(family.getName(), family.getFamilyId());
      familyNamesById.put(family.getFamilyId(), family.getName());
    }
  }

  public TableSchema getMessage() {
    return message;
  }

  public long getTableId() {
    return message.getTableId();
  }

  public int getVersion() {
    return message.getVersion();
  }

  public int getFamilyId(String family) {
    Integer familyId = familyIdsByName.get(family);
    if (familyId == null) {
      throw new InvalidRequestException(
          InvalidRequestException.Reason.UNKNOWN_FAMILY,
          "table '%s' has no family '%s'; its families are %s"
              .formatted(message.getName(), family, formatFamilyNames()));
    }
    return familyId;
  }

  /** The text is bounded, since each row of a batch may fail with a copy of it. */
  private String formatFamilyNames() {
    var names = new StringJoiner(", ", "[", "]");
    for (String name : familyIdsByName.keySet()) {
      if (names.length() + name.length() > MAX_FAMILY_LIST_LENGTH) {
        return names.add("... (" + familyIdsByName.size() + " in total)").toString();
      }
      names.add(name);
    }
    return names.toString();
  }

  /** Returns {@code #id} for a dropped family, which the stored result of a retry may name. */
  public String getFamilyName(int familyId) {
    String family = familyNamesById.get(familyId);
    return family == null ? "#" + familyId : family;
  }

  /** Returns the packed mutations with this schema's family ids, without a copy if they match. */
  public ByteBuffer encodeMutations(MutationSnapshot mutation) {
    List<String> families = mutation.families();
    boolean hasMatchingIds = true;
    for (int index = 0; index < families.size(); index++) {
      hasMatchingIds &= getFamilyId(families.get(index)) == index + 1;
    }
    byte[] packedMutations = roundTimestamps(mutation);
    if (mutation.mayNeedExemption()) {
      // RowMutation has rejected the timestamps that its caller did not allow.
      packedMutations = Arrays.copyOf(packedMutations, mutation.length());
      TimestampExemptions.encodeCells(packedMutations, 0, mutation.length());
    }
    if (hasMatchingIds) {
      return ByteBuffer.wrap(packedMutations, 0, mutation.length());
    }
    var output = new ByteWriter(mutation.length() + Long.BYTES);
    var cursor = new MutationCursor();
    cursor.reset(packedMutations, 0, mutation.length());
    while (cursor.advance()) {
      if (cursor.getType() == MutationType.DELETE_ROW) {
        PackedMutations.writeDeleteRow(output);
      } else {
        int familyId = getFamilyId(families.get(cursor.getFamilyId() - 1));
        PackedMutations.writeWithFamily(output, cursor, familyId);
      }
    }
    return ByteBuffer.wrap(output.getArray(), 0, output.getLength());
  }

  /** Rounds in a copy, because a retry may go to a new table with another granularity. */
  private byte[] roundTimestamps(MutationSnapshot mutation) {
    BitSet offsets = mutation.roundedCellOffsets();
    if (offsets == null || !message.getHasMillisecondTimestamps()) {
      return mutation.packedMutations();
    }
    var cursor = new MutationCursor();
    cursor.reset(
        Arrays.copyOf(mutation.packedMutations(), mutation.length()), 0, mutation.length());
    while (cursor.advance()) {
      if (offsets.get(cursor.getOffset())) {
        cursor.setTimestampMicros(cursor.getTimestampMicros() / 1000 * 1000);
      }
    }
    return cursor.getArray();
  }

  public int requireChangeStreamId() {
    if (message.getChangeStreamId() == 0) {
      throw new InvalidRequestException(
          "table '%s' has no change stream; set a change retention on the table"
              .formatted(message.getName()));
    }
    return message.getChangeStreamId();
  }

  public int requireSeriesPrefixLength() {
    if (message.getSeriesPrefixLength() == 0) {
      throw new InvalidRequestException(
          "table '%s' defines no series; set a series prefix length on the table or on the scan"
              .formatted(message.getName()));
    }
    return message.getSeriesPrefixLength();
  }

  public AggregateRequest encodeAggregation(Aggregation aggregation) {
    AggregateRequest.Builder encoded =
        AggregateRequest.newBuilder()
            .setGroupsBySeries(aggregation.groupsBySeries)
            .setAcceptsRepeatedSeries(true)
            .setBucketMicros(aggregation.bucketMicros);
    for (NumericColumn column : aggregation.columns) {
      encoded.addInputs(column.input.toBuilder().setFamilyId(getFamilyId(column.family)));
    }
    return encoded.build();
  }

  public void checkFamilies(Selection selection) {
    selection.columns.forEach(column -> getFamilyId(column.family()));
  }

  public CellSelection encodeSelection(Selection selection) {
    CellSelection.Builder encoded =
        CellSelection.newBuilder()
            .setStartTimestampMicros(selection.startMicros)
            .setEndTimestampMicros(selection.endMicros)
            .setMaxVersions(selection.maxVersions)
            .setIsKeysOnly(selection.content != Selection.Content.CELLS)
            .setIncludesExpiredRows(selection.content == Selection.Content.STORED_KEYS);
    for (Selection.Column column : selection.columns) {
      var selector = ColumnSelector.newBuilder().setFamilyId(getFamilyId(column.family()));
      if (column.qualifier() != null) {
        selector.setQualifier(UnsafeByteOperations.unsafeWrap(column.qualifier()));
      }
      encoded.addColumns(selector);
    }
    if (selection.filter != null) {
      encoded.setFilter(selection.filter.expression);
    }
    return encoded.build();
  }

  @SuppressWarnings("ByteBufferBackingArray")
  public // The array offset is 0.
  Row decodeRow(byte[] key, ByteString packedCells) {
    ByteBuffer cells = BackingArray.getOrCopy(packedCells);
    return new Row(key, cells.array(), cells.position(), cells.remaining(), this);
  }
}
