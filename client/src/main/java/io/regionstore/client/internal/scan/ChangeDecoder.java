package io.regionstore.client.internal.scan;

import io.regionstore.client.Cell;
import io.regionstore.client.Change;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.ChangeRecord;
import io.regionstore.protocol.MutationCursor;
import java.util.ArrayList;
import java.util.Collections;

/** Converts the changes of a response to the classes of the public API. */
final class ChangeDecoder {
  private ChangeDecoder() {}

  static Change decodeChange(ChangeRecord change, Schema schema) {
    byte[] key = change.getKey().toByteArray();
    if (change.hasDeletedRangeEndKey()) {
      return new Change.RangeDelete(
          change.getPosition(), key, change.getDeletedRangeEndKey().toByteArray());
    }
    var mutations = new ArrayList<Change.Mutation>(1);
    var cursor = new MutationCursor();
    cursor.reset(change.getMutations().toByteArray(), 0, change.getMutations().size());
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
