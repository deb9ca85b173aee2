package io.regionstore.workload;

/** The rows of the fleet workload, for benchmarks that use one store's own API. */
public final class TelemetryRows {
  public static final int PREFIX_LENGTH = TelemetryFormat.PREFIX_LENGTH;

  private static final TelemetryFormat FORMAT = new TelemetryFormat(/* seed= */ 1);

  private TelemetryRows() {}

  public static Row createRow(int vehicle, int readingIndex) {
    return FORMAT.createRow(Positions.pack(vehicle, readingIndex));
  }

  public static byte[] encodeKey(int vehicle, int readingIndex) {
    return FORMAT.encodeKey(Positions.pack(vehicle, readingIndex));
  }
}
