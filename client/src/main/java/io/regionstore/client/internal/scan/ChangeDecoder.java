package io.regionstore.client.internal.scan;

import com.google.protobuf.ByteString;
import io.regionstore.client.Cell;
import io.regionstore.client.Change;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Converts the changes of a response to the classes of the public API. */
public final class ChangeDecoder {
  private ChangeDecoder() {}

  public static List<Change> decodeChanges(ByteString packedChanges, Schema schema) {
    var changes = new ArrayList<Change>();
    for (var packed = new PackedChanges(packedChanges); packed.advance(); ) {
      changes.add(decodeChange(packed, schema));
    }
    return changes;
  }

  private static Change decodeChange(PackedChanges change, Schema schema) {
    byte[] key = change.copyKey();
    if (change.isRangeDelete()) {
      return new Change.RangeDelete(change.getPosition(), key, change.copyEndKey());
    }
    var mutations = new ArrayList<Change.Mutation>(1);
    var cursor = new MutationCursor();
    change.resetMutationCursor(cursor);
    while (cursor.advance()) {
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
