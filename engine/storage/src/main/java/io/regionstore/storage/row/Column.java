package io.regionstore.storage.row;

import io.regionstore.protocol.MutationCursor;

/** A reusable view of a family id and qualifier. */
final class Column {
  private final Slice qualifier = new Slice();
  private int familyId;

  static Column of(int familyId, byte[] qualifier) {
    var column = new Column();
    column.familyId = familyId;
    column.qualifier.set(qualifier, 0, qualifier.length);
    return column;
  }

  /** Compares the columns of two mutations that are each a cell or a column delete. */
  static int compareColumns(MutationCursor left, MutationCursor right) {
    if (left.getFamilyId() != right.getFamilyId()) {
      return Integer.compare(left.getFamilyId(), right.getFamilyId());
    }
    return Bytes.compareRanges(
        left.getArray(),
        left.getQualifierOffset(),
        left.getQualifierLength(),
        right.getArray(),
        right.getQualifierOffset(),
        right.getQualifierLength());
  }

  void set(MutationCursor mutation) {
    familyId = mutation.getFamilyId();
    qualifier.set(
        mutation.getArray(), mutation.getQualifierOffset(), mutation.getQualifierLength());
  }

  void clear() {
    qualifier.set(Bytes.EMPTY, 0, 0);
  }

  int getFamilyId() {
    return familyId;
  }

  byte[] copyQualifier() {
    return qualifier.toByteArray();
  }

  int compareTo(MutationCursor mutation) {
    return familyId != mutation.getFamilyId()
        ? Integer.compare(familyId, mutation.getFamilyId())
        : qualifier.compareTo(
            mutation.getArray(), mutation.getQualifierOffset(), mutation.getQualifierLength());
  }
}
