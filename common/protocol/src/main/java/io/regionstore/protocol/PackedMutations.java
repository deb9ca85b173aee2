package io.regionstore.protocol;

/**
 * Encodes a row's mutations: the one format of requests, logs, memtables, files and responses.
 *
 * <pre>
 * mutations     = mutation*                          applied in order
 * DELETE_ROW    = 0x01
 * DELETE_FAMILY = 0x02 family
 * DELETE_COLUMN = 0x03 family qualifier start end    timestamps in [start, end)
 * SET_CELL      = 0x04 family qualifier timestamp value
 * RETENTION_VERSION    = 0x05 version:4 length:4         precedes `length` bytes of mutations
 * </pre>
 *
 * <p>A family is a varint id, a timestamp has 8 bytes, and a qualifier or value is a varint length
 * and that many bytes. A delete removes the cells that exist when it is applied, and never a later
 * one. "Packed cells" are only SET_CELL mutations, ordered by family id, qualifier and descending
 * timestamp. In the output of a filter, a cell may be preceded by its label, which is encoded as
 * the qualifier of a cell in {@link #LABEL_FAMILY_ID}.
 */
public final class PackedMutations {
  /** The timestamp that asks the server to assign one. Stored timestamps are never negative. */
  public static final long SERVER_TIMESTAMP = -1;

  /** The end of a delete that has no upper bound. Every cell's timestamp is lower. */
  public static final long END_OF_TIME = Long.MAX_VALUE;

  /** The family id that marks a label. No family has it, so it is never stored. */
  public static final int LABEL_FAMILY_ID = 0;

  /** Starts the header that tells under which retention rules a server applied mutations. */
  public static final int RETENTION_VERSION_TAG = 5;

  public static final int RETENTION_VERSION_BYTES = 1 + 2 * Integer.BYTES;

  public static final int DELETE_ROW_TAG = 1;
  static final int DELETE_FAMILY_TAG = 2;
  static final int DELETE_COLUMN_TAG = 3;
  static final int SET_CELL_TAG = 4;

  private PackedMutations() {}

  /** Writes a header that only logs, memtables and files have. */
  public static void writeRetentionVersion(ByteWriter output, int retentionVersion, int length) {
    output.writeByte(RETENTION_VERSION_TAG);
    output.writeLong((long) retentionVersion << Integer.SIZE | length);
  }

  public static void writeDeleteRow(ByteWriter output) {
    output.writeByte(DELETE_ROW_TAG);
  }

  /** Copies the current mutation of {@code source}, which has a family, with {@code familyId}. */
  public static void writeWithFamily(ByteWriter output, MutationCursor source, int familyId) {
    var reader = new ByteReader();
    reader.reset(source.getArray(), source.getOffset(), source.getLength());
    output.writeByte(reader.readByte());
    reader.readVarint();
    output.writeVarint(familyId);
    int end = source.getOffset() + source.getLength();
    output.writeBytes(source.getArray(), reader.getPosition(), end - reader.getPosition());
  }

  public static void writeDeleteFamily(ByteWriter output, int familyId) {
    output.writeByte(DELETE_FAMILY_TAG);
    output.writeVarint(familyId);
  }

  public static void writeDeleteColumn(
      ByteWriter output, int familyId, byte[] qualifier, long startMicros, long endMicros) {
    output.writeByte(DELETE_COLUMN_TAG);
    output.writeVarint(familyId);
    output.writeField(qualifier);
    output.writeLong(startMicros);
    output.writeLong(endMicros);
  }

  public static void writeSetCell(
      ByteWriter output, int familyId, byte[] qualifier, long timestampMicros, byte[] value) {
    writeSetCellHeader(output, familyId, qualifier, timestampMicros, value.length);
    output.writeBytes(value, 0, value.length);
  }

  /** Writes all of a cell that precedes the {@code valueLength} bytes of its value. */
  public static void writeSetCellHeader(
      ByteWriter output, int familyId, byte[] qualifier, long timestampMicros, int valueLength) {
    output.writeByte(SET_CELL_TAG);
    output.writeVarint(familyId);
    output.writeField(qualifier);
    output.writeLong(timestampMicros);
    output.writeVarint(valueLength);
  }
}
