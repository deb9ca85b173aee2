package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The encoding of a load file, in format version 1. It has no index and no statistics, so a server
 * derives both from the rows.
 *
 * <pre>
 * file = magic:8 loadId:8 startKey endKey familyCount familyName* row* checksum:8
 * row  = key cells
 * </pre>
 *
 * <p>The magic is "RSLOAD01". A count is a varint, and a key, name or {@code cells} is a varint
 * length and that many bytes. Row keys ascend strictly within [startKey, endKey). {@code cells} are
 * the SET_CELL {@link PackedMutations} of a request, whose family ids are indexes of the names,
 * plus 1. The checksum is the CRC-32C of all preceding bytes.
 */
public final class LoadFileContent {
  /** Holds 16 MiB of rows and a row of the largest size. */
  public static final int MAX_FILE_BYTES = 56 << 20;

  private static final long MAGIC = 0x5253_4c4f_4144_3031L;

  private final byte[] bytes;
  private final long loadId;
  private final KeyRange range;
  private final List<String> families = new ArrayList<>();
  private final int rowsOffset;

  private LoadFileContent(byte[] bytes) {
    this.bytes = bytes;
    var reader = new ByteReader();
    reader.reset(bytes, Long.BYTES, bytes.length - 2 * Long.BYTES);
    loadId = reader.readLong();
    range = new KeyRange(readField(reader), readField(reader));
    Limits.checkLength("start key", range.start().size(), Limits.MAX_KEY_BYTES + 1);
    Limits.checkLength("end key", range.end().size(), Limits.MAX_KEY_BYTES + 1);
    int familyCount = reader.readVarint();
    if (range.isEmpty() || familyCount > Limits.MAX_FAMILY_COUNT) {
      throw createError("has the key range %s and familyCount=%d".formatted(range, familyCount));
    }
    for (int index = 0; index < familyCount; index++) {
      families.add(readField(reader).toStringUtf8());
    }
    rowsOffset = reader.getPosition();
  }

  /**
   * Takes ownership of {@code bytes}. Throws {@code INVALID_ARGUMENT} if the size, the header or
   * the checksum is wrong. The rows are not validated.
   */
  public static LoadFileContent parse(byte[] bytes) {
    Limits.checkLength("load file", bytes.length, MAX_FILE_BYTES);
    int checksumOffset = bytes.length - Long.BYTES;
    if (checksumOffset < Long.BYTES || (long) ByteWriter.LONG_VIEW.get(bytes, 0) != MAGIC) {
      throw createError("does not start with RSLOAD01, so it has another format");
    }
    if ((long) ByteWriter.LONG_VIEW.get(bytes, checksumOffset)
        != computeChecksum(bytes, checksumOffset)) {
      throw createError("is corrupt or truncated: its checksum does not match");
    }
    return new LoadFileContent(bytes);
  }

  /** Returns the file of the {@code length} bytes of encoded rows at {@code offset}. */
  public static LoadFileContent encode(
      long loadId, KeyRange range, List<String> families, byte[] rows, int offset, int length) {
    var header = new ByteWriter(0);
    header.writeLong(MAGIC);
    header.writeLong(loadId);
    header.writeField(range.start().toByteArray());
    header.writeField(range.end().toByteArray());
    header.writeVarint(families.size());
    families.forEach(family -> header.writeField(family.getBytes(StandardCharsets.UTF_8)));
    int checksumOffset = header.getLength() + length;
    byte[] bytes = Arrays.copyOf(header.getArray(), checksumOffset + Long.BYTES);
    System.arraycopy(rows, offset, bytes, header.getLength(), length);
    ByteWriter.LONG_VIEW.set(bytes, checksumOffset, computeChecksum(bytes, checksumOffset));
    return new LoadFileContent(bytes);
  }

  public static StoreException createError(String problem) {
    return new StoreException(ErrorCode.INVALID_ARGUMENT, "the load file " + problem);
  }

  /** Returns the whole file, which must not be modified. */
  public byte[] getBytes() {
    return bytes;
  }

  public long getLoadId() {
    return loadId;
  }

  public KeyRange getRange() {
    return range;
  }

  public List<String> getFamilies() {
    return List.copyOf(families);
  }

  /** Returns whether the file has no family, and so only queries a region's loaded ranges. */
  public boolean isProbe() {
    return families.isEmpty();
  }

  /** Returns whether a row lies in one of {@code ranges}, whose start keys must ascend. */
  public boolean hasRowIn(List<KeyRange> ranges) {
    ByteReader rows = openRows();
    int offset = rowsOffset;
    for (KeyRange part : ranges) {
      offset = findRow(offset, part.start().toByteArray());
      rows.reset(bytes, offset, bytes.length - Long.BYTES - offset);
      if (rows.hasRemaining() && part.contains(readField(rows))) {
        return true;
      }
    }
    return false;
  }

  /** Returns a reader of the encoded rows. */
  public ByteReader openRows() {
    var reader = new ByteReader();
    reader.reset(bytes, rowsOffset, bytes.length - Long.BYTES - rowsOffset);
    return reader;
  }

  /** Returns whether a cell asks the server to assign its timestamp. */
  public boolean hasServerTimestamp() {
    var cells = new MutationCursor();
    for (ByteReader rows = openRows(); rows.hasRemaining(); ) {
      rows.skipBytes(rows.readVarint());
      int length = rows.readVarint();
      for (cells.reset(bytes, rows.skipBytes(length), length); cells.advance(); ) {
        if (cells.getTimestampMicros() == PackedMutations.SERVER_TIMESTAMP) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the file of the rows in {@code part}, which lies in the file's range. */
  public LoadFileContent narrowTo(KeyRange part) {
    if (part.equals(range)) {
      return this;
    }
    int startOffset = findRow(rowsOffset, part.start().toByteArray());
    int endOffset =
        part.end().isEmpty()
            ? bytes.length - Long.BYTES
            : findRow(startOffset, part.end().toByteArray());
    return encode(loadId, part, families, bytes, startOffset, endOffset - startOffset);
  }

  /** Returns the offset of the first row from {@code offset} on that is not below {@code key}. */
  private int findRow(int offset, byte[] key) {
    var reader = new ByteReader();
    reader.reset(bytes, offset, bytes.length - Long.BYTES - offset);
    while (reader.hasRemaining()) {
      int rowOffset = reader.getPosition();
      int keyOffset = reader.skipBytes(reader.readVarint());
      if (Arrays.compareUnsigned(bytes, keyOffset, reader.getPosition(), key, 0, key.length) >= 0) {
        return rowOffset;
      }
      reader.skipBytes(reader.readVarint());
    }
    return reader.getPosition();
  }

  private static ByteString readField(ByteReader reader) {
    int length = reader.readVarint();
    return ByteString.copyFrom(reader.getArray(), reader.skipBytes(length), length);
  }

  private static long computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
