package io.regionstore.workload;

/** The rows of the fleet workload, for benchmarks that use one store's own API. */
public final class TelemetryRows {
  public static final int PREFIX_LENGTH = TelemetryFormat.PREFIX_LENGTH;

  private static final TelemetryFormat FORMAT = new TelemetryFormat(/* seed= */ 1);

  private TelemetryRows() {}

  public static Row createRow(int vehicle, int readingIndex) {
    return FORMAT.createRow(Positions.pack(vehicle, readingIndex));
  }

  /** Returns the index of the reading that {@code row} is of {@code vehicle}, or else -1. */
  public static int findReadingIndex(Row row, int vehicle) {
    long position = FORMAT.decodeKey(row.key());
    return position != Positions.INVALID
            && Positions.getSeries(position) == vehicle
            && FORMAT.createValueCheck(vehicle).acceptsValues(position, row.values())
        ? Positions.getSequence(position)
        : -1;
  }

  public static byte[] encodeKey(int vehicle, int readingIndex) {
    return FORMAT.encodeKey(Positions.pack(vehicle, readingIndex));
  }
}
