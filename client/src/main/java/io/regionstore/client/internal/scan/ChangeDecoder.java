package io.regionstore.client.internal.scan;

import com.google.protobuf.ByteString;
import io.regionstore.client.Cell;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Converts the changes of a response to the classes of the public API. */
public final class ChangeDecoder {
  private static final int MAX_PART_MUTATION_COUNT = 10_000;

  private final PackedChanges change;
  private final Schema schema;
  private final long maxMutationCount;
  private final MutationCursor cursor = new MutationCursor();

  /** Whether {@link #cursor} is at a mutation that no part has. */
  private boolean hasMutation;

  private ChangeDecoder(ByteString packedChanges, Schema schema, long maxMutationCount) {
    this.change = new PackedChanges(packedChanges);
    this.schema = schema;
    this.maxMutationCount = maxMutationCount;
  }

  public static List<Change> decodeChanges(ByteString packedChanges, Schema schema) {
    var changes = new ArrayList<Change>();
    for (var decoder = new ChangeDecoder(packedChanges, schema, Long.MAX_VALUE);
        decoder.advanceToPart(); ) {
      changes.add(decoder.decodePart());
    }
    return changes;
  }

  public static Iterator<ChangeStreamPage.Part> iterateParts(
      ByteString packedChanges, Schema schema) {
    var decoder = new ChangeDecoder(packedChanges, schema, MAX_PART_MUTATION_COUNT);
    return Stream.generate(() -> decoder)
        .takeWhile(ChangeDecoder::advanceToPart)
        .map(unused -> new ChangeStreamPage.Part(decoder.decodePart(), !decoder.hasMutation))
        .iterator();
  }

  private boolean advanceToPart() {
    return hasMutation || change.advance();
  }

  private Change decodePart() {
    byte[] key = change.copyKey();
    if (change.isRangeDelete()) {
      return new Change.RangeDelete(change.getPosition(), key, change.copyEndKey());
    }
    if (!hasMutation) {
      change.resetMutationCursor(cursor);
      hasMutation = cursor.advance();
    }
    var mutations = new ArrayList<Change.Mutation>(1);
    for (long mutationCount = 0;
        hasMutation && mutationCount < maxMutationCount;
        hasMutation = cursor.advance()) {
      // The gateway sends a row delete as one delete per family.
      mutationCount +=
          cursor.getType() == MutationType.DELETE_ROW ? schema.getMessage().getFamiliesCount() : 1;
      switch (cursor.getType()) {
        case SET_CELL ->
            mutations.add(
                new Change.SetCell(
                    new Cell(
                        schema.getFamilyName(cursor.getFamilyId()),
                        cursor.copyQualifier(),
                        cursor.getTimestampMicros(),
                        cursor.copyValue())));
        case DELETE_COLUMN ->
            mutations.add(
                new Change.DeleteColumn(
                    schema.getFamilyName(cursor.getFamilyId()),
                    cursor.copyQualifier(),
                    cursor.getTimestampMicros(),
                    cursor.getEndTimestampMicros()));
        case DELETE_FAMILY ->
            mutations.add(new Change.DeleteFamily(schema.getFamilyName(cursor.getFamilyId())));
        case DELETE_ROW -> mutations.add(new Change.DeleteRow());
        case RETENTION_VERSION -> {}
      }
    }
    return new Change.RowWrite(change.getPosition(), key, Collections.unmodifiableList(mutations));
  }
}
