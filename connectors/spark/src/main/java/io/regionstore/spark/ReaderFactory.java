package io.regionstore.spark;

import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.Table;
import io.regionstore.spark.KeyRanges.Range;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.StructType;

/** Creates the scans of a partition, on its executor. */
record ReaderFactory(
    SourceOptions options,
    Layout layout,
    StructType readSchema,
    Set<String> nonNullNames,
    long startMicros,
    long endMicros)
    implements PartitionReaderFactory {
  private static final int SAMPLE_ROW_COUNT = 16;

  /**
   * Smaller values cost more CPU time to strip than to send. See journal/decisions/spark-source.md.
   */
  private static final int LARGE_VALUE_BYTES = 1024;

  @Override
  public PartitionReader<InternalRow> createReader(InputPartition partition) {
    RegionStoreClient client = options.connectTaskClient();
    try {
      Table table = client.getTable(options.tableName());
      var planned = (TableScan.Partition) partition;
      return new ScanReader(
          client,
          scan ->
              OperatorClient.fromClient(client).scanTable(table.getName(), planned.tableId(), scan),
          createScans(table, planned.ranges()),
          layout.createDecoder(readSchema));
    } catch (RuntimeException failure) {
      client.close();
      throw failure;
    }
  }

  List<Scan> createScans(Table table, List<Range> ranges) {
    List<Scan> scans =
        ranges.stream().map(range -> Scan.forRange(range.start(), range.end())).toList();
    Selection columns =
        layout.createSelection(
            readSchema,
            nonNullNames,
            candidate -> hasLargeValues(table, scans.get(0).withSelection(candidate)));
    Selection selection =
        startMicros > 0 || endMicros < Long.MAX_VALUE
            ? columns.withTimeRange(startMicros, endMicros)
            : columns;
    return scans.stream().map(scan -> scan.withSelection(selection)).toList();
  }

  private static boolean hasLargeValues(Table table, Scan scan) {
    return table
            .scanToStream(scan.withLimit(SAMPLE_ROW_COUNT))
            .flatMap(row -> row.getCells().stream())
            .mapToInt(cell -> cell.value().length)
            .average()
            .orElse(0)
        >= LARGE_VALUE_BYTES;
  }
}
