package io.regionstore.workload;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The rows of the named workloads. Thread-safe.
 *
 * <p>A key is a prefix that all keys share, then the position in 8 bytes. A value is its version in
 * 8 bytes, which makes the shortest value a counter, then pseudorandom bytes up to a third of its
 * length, then padding.
 */
final class RecordFormat implements RowFormat {
  private final long seed;
  private final RecordShape shape;
  private final RecordVersions versions;
  private final byte[] keyPrefix;

  RecordFormat(long seed, RecordShape shape, RecordVersions versions) {
    this.seed = seed;
    this.shape = shape;
    this.versions = versions;
    keyPrefix = new byte[shape.keyLength() - Long.BYTES];
    for (int index = 0; index < keyPrefix.length; index++) {
      keyPrefix[index] = (byte) ('a' + Math.floorMod(Hashing.hash(seed, index), 26));
    }
  }

  @Override
  public byte[] encodeKey(long position) {
    return ByteBuffer.allocate(shape.keyLength()).put(keyPrefix).putLong(position).array();
  }

  @Override
  public long decodeKey(byte[] key) {
    if (key.length != shape.keyLength()
        || !Arrays.equals(key, 0, keyPrefix.length, keyPrefix, 0, keyPrefix.length)) {
      return Positions.INVALID;
    }
    long position = ByteBuffer.wrap(key).getLong(keyPrefix.length);
    return Positions.getSequence(position) < 0 ? Positions.INVALID : position;
  }

  @Override
  public Row createRow(long position) {
    return createRow(position, 0);
  }

  Row createRow(long position, long version) {
    byte[][] values = new byte[shape.columnCount()][];
    Arrays.setAll(values, column -> createValue(position, version, column));
    return new Row(encodeKey(position), Arrays.asList(values));
  }

  byte[] createValue(long position, long version, int column) {
    long valueSeed = Hashing.hash(Hashing.hash(Hashing.hash(seed, position), version), column);
    ByteBuffer value = ByteBuffer.allocate(shape.valueLength()).putLong(version);
    while (value.position() < shape.valueLength() / 3 + Long.BYTES
        && value.remaining() >= Long.BYTES) {
      value.putLong(Hashing.hash(valueSeed, value.position()));
    }
    return value.array();
  }

  @Override
  public ValueCheck createValueCheck(int series) {
    long minVersion = versions.getMinVersion(series);
    return (position, values) -> {
      if (values.size() != shape.columnCount() || values.get(0).length < Long.BYTES) {
        return false;
      }
      long version = ByteBuffer.wrap(values.get(0)).getLong();
      return version >= minVersion
          && (version == minVersion || version <= versions.getMaxVersion(series))
          && IntStream.range(0, values.size())
              .allMatch(
                  column ->
                      Arrays.equals(values.get(column), createValue(position, version, column)));
    };
  }

  @Override
  public int getRowSize() {
    return shape.keyLength() + shape.columnCount() * shape.valueLength();
  }
}
