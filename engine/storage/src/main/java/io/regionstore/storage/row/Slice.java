package io.regionstore.storage.row;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import java.util.Arrays;

/** A reusable view of part of a byte array, compared in unsigned order. It copies nothing. */
public final class Slice implements Comparable<Slice> {
  private byte[] array = Bytes.EMPTY;
  private int offset;
  private int length;

  public static Slice wrap(byte[] array) {
    var slice = new Slice();
    slice.set(array, 0, array.length);
    return slice;
  }

  /** Returns a view of what {@code writer} holds now. */
  public static Slice wrap(ByteWriter writer) {
    var slice = new Slice();
    slice.set(writer.getArray(), 0, writer.getLength());
    return slice;
  }

  @SuppressWarnings("ReferenceEquality")
  public void set(byte[] newArray, int newOffset, int newLength) {
    // Storing a reference runs the collector's barriers, and the array is usually the same.
    if (array != newArray) {
      array = newArray;
    }
    offset = newOffset;
    length = newLength;
  }

  /** Points this slice at the next length-prefixed field of {@code reader}. */
  public void readField(ByteReader reader) {
    int fieldLength = reader.readVarint();
    set(reader.getArray(), reader.skipBytes(fieldLength), fieldLength);
  }

  /**
   * Points this slice at the length-prefixed field at {@code fieldOffset}, which is well-formed.
   */
  public void readField(byte[] newArray, int fieldOffset) {
    int position = fieldOffset;
    int fieldLength = 0;
    for (int shift = 0, group = -1; group < 0; shift += 7) {
      group = newArray[position++];
      fieldLength |= (group & 0x7f) << shift;
    }
    set(newArray, position, fieldLength);
  }

  public void writeField(ByteWriter output) {
    output.writeField(array, offset, length);
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public int getEndOffset() {
    return offset + length;
  }

  @Override
  public int compareTo(Slice other) {
    return compareTo(other.array, other.offset, other.length);
  }

  public int compareTo(byte[] other) {
    return compareTo(other, 0, other.length);
  }

  public int compareTo(byte[] other, int otherOffset, int otherLength) {
    return Bytes.compareRanges(array, offset, length, other, otherOffset, otherLength);
  }

  public int getCommonPrefixLength(Slice other) {
    int mismatchIndex =
        Arrays.mismatch(
            array, offset, offset + length, other.array, other.offset, other.offset + other.length);
    return mismatchIndex < 0 ? length : mismatchIndex;
  }

  /** Returns a view of the same bytes that does not move with this one. */
  public Slice copyView() {
    var view = new Slice();
    view.set(array, offset, length);
    return view;
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  /** Returns the lowest key above this one. */
  public byte[] createSuccessor() {
    return Bytes.createSuccessor(array, offset, length);
  }

  /** Positions {@code cursor} before the first of the packed mutations in this slice. */
  void resetCursor(MutationCursor cursor) {
    cursor.reset(array, offset, length);
  }
}
