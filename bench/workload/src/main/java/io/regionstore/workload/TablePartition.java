package io.regionstore.workload;

import io.regionstore.workload.StoreDriver.Region;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * The key range of one of {@code count} generators that share a table. The first four bytes of a
 * key, which are the upper half of the vehicle id, hold the zero-based {@code index}.
 */
record TablePartition(int index, int count) {
  static final TablePartition WHOLE_TABLE = new TablePartition(0, 1);

  static final String OPTION_DESCRIPTION =
      "Use key range NUMBER of a table that COUNT generators share, such as 2/5. The first to start"
          + " creates the table, with its --regions in each range. The table is kept.";

  private static final int MAX_COUNT = 100;

  long getFirstVehicleId() {
    return (long) index << Integer.SIZE;
  }

  /** Returns the inclusive lower bound, which is empty for the first partition. */
  byte[] getStartKey() {
    return encodeBoundary(index);
  }

  /** Returns the exclusive upper bound, which is empty for the last partition. */
  byte[] getEndKey() {
    return encodeBoundary(index + 1);
  }

  /** Returns those of {@code regions} that start in this partition. */
  List<Region> selectRegions(List<Region> regions) {
    byte[] startKey = getStartKey();
    byte[] endKey = getEndKey();
    return regions.stream()
        .filter(region -> Arrays.compareUnsigned(region.startKey(), startKey) >= 0)
        .filter(
            region -> endKey.length == 0 || Arrays.compareUnsigned(region.startKey(), endKey) < 0)
        .toList();
  }

  /** Returns the split keys of a table whose partitions are all split like this one. */
  List<byte[]> replicateSplitKeys(List<byte[]> splitKeys) {
    var tableSplitKeys = new ArrayList<byte[]>();
    for (int partitionIndex = 0; partitionIndex < count; partitionIndex++) {
      if (partitionIndex > 0) {
        tableSplitKeys.add(encodeBoundary(partitionIndex));
      }
      for (byte[] splitKey : splitKeys) {
        tableSplitKeys.add(ByteBuffer.wrap(splitKey.clone()).putInt(partitionIndex).array());
      }
    }
    return tableSplitKeys;
  }

  private byte[] encodeBoundary(int partitionIndex) {
    return partitionIndex % count == 0
        ? new byte[0]
        : ByteBuffer.allocate(Integer.BYTES).putInt(partitionIndex).array();
  }

  /** Parses {@code NUMBER/COUNT}, in which the number starts at 1. */
  static final class Converter implements ITypeConverter<TablePartition> {
    private static final Pattern FORMAT = Pattern.compile("([1-9][0-9]{0,2})/([1-9][0-9]{0,2})");

    @Override
    public TablePartition convert(String text) {
      Matcher matcher = FORMAT.matcher(text);
      if (matcher.matches()) {
        int number = Integer.parseInt(matcher.group(1));
        int count = Integer.parseInt(matcher.group(2));
        if (number <= count && count <= MAX_COUNT) {
          return new TablePartition(number - 1, count);
        }
      }
      throw new TypeConversionException(
          "expected NUMBER/COUNT with 1 <= NUMBER <= COUNT <= %d, got '%s'"
              .formatted(MAX_COUNT, text));
    }
  }
}
