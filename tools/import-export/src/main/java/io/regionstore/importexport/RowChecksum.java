package io.regionstore.importexport;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A checksum of sorted records. The order of one key's records affects it, and that of the table's
 * families does not. A release that changed it would reject the resumption of an earlier load.
 */
final class RowChecksum implements RowSorter.RowSink {
  private final MessageDigest digest = createDigest();
  private final MutationCursor cursor = new MutationCursor();
  private final ByteWriter header = new ByteWriter(0);
  private final Map<String, ByteWriter> cellsByFamilyName = new TreeMap<>();
  private final List<ByteWriter> cellsByFamilyIndex;

  RowChecksum(List<String> families) {
    families.forEach(family -> cellsByFamilyName.put(family, new ByteWriter(0)));
    cellsByFamilyIndex = families.stream().map(cellsByFamilyName::get).toList();
  }

  @Override
  public void acceptRow(byte[] key, byte[] cells) {
    for (cursor.reset(cells, 0, cells.length); cursor.advance(); ) {
      ByteWriter familyCells = cellsByFamilyIndex.get(cursor.getFamilyId() - 1);
      familyCells.writeField(cells, cursor.getQualifierOffset(), cursor.getQualifierLength());
      familyCells.writeLong(cursor.getTimestampMicros());
      familyCells.writeField(cells, cursor.getValueOffset(), cursor.getValueLength());
    }
    cellsByFamilyName.forEach((family, familyCells) -> drainFamily(key, family, familyCells));
  }

  /** Ends the input. The result is not 0, which stands for no checksum. */
  long computeValue() {
    return ByteBuffer.wrap(digest.digest()).getLong() | Long.MIN_VALUE;
  }

  private void drainFamily(byte[] key, String family, ByteWriter familyCells) {
    if (familyCells.getLength() == 0) {
      return;
    }
    header.truncate(0);
    header.writeField(key);
    header.writeField(family.getBytes(StandardCharsets.UTF_8));
    header.writeVarint(familyCells.getLength());
    digest.update(header.getArray(), 0, header.getLength());
    digest.update(familyCells.getArray(), 0, familyCells.getLength());
    familyCells.truncate(0);
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException absent) {
      throw new IllegalStateException("the JDK lacks SHA-256", absent);
    }
  }
}
