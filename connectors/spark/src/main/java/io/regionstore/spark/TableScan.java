package io.regionstore.spark;

import io.regionstore.client.OperatorClient;
import io.regionstore.spark.KeyRanges.Range;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.IsNotNull;
import org.apache.spark.sql.types.StructType;

/**
 * Plans a read on the driver. A partition holds key ranges and no region id, so it has the same
 * rows after any split, merge or move, and in every attempt of its task.
 */
record TableScan(SourceOptions options, Layout layout, StructType readSchema, List<Filter> filters)
    implements Scan, Batch {
  record Partition(long tableId, List<Range> ranges) implements InputPartition {}

  @Override
  public String description() {
    return "regionstore %s, PushedFilters: %s".formatted(options.tableName(), filters);
  }

  @Override
  public Batch toBatch() {
    return this;
  }

  @Override
  public InputPartition[] planInputPartitions() {
    ScanBounds bounds = computeBounds();
    if (bounds.startMicros() >= bounds.endMicros()) {
      return new InputPartition[0];
    }
    try (var client = options.connectTaskClient()) {
      long tableId = OperatorClient.fromClient(client).lookUpTableId(options.tableName());
      // The list is one snapshot of the metadata, so its ranges cover every key once.
      List<Range> regionRanges =
          client.getAdmin().listRegions(options.tableName()).stream()
              .map(region -> new Range(region.startKey(), region.endKey()))
              .toList();
      return KeyRanges.intersectEach(regionRanges, bounds.keyRanges()).stream()
          .map(ranges -> new Partition(tableId, ranges))
          .toArray(InputPartition[]::new);
    }
  }

  @Override
  public PartitionReaderFactory createReaderFactory() {
    ScanBounds bounds = computeBounds();
    Set<String> nonNullNames =
        filters.stream()
            .filter(IsNotNull.class::isInstance)
            .map(filter -> String.join(".", filter.v2references()[0]))
            .collect(Collectors.toSet());
    return new ReaderFactory(
        options, layout, readSchema, nonNullNames, bounds.startMicros(), bounds.endMicros());
  }

  private ScanBounds computeBounds() {
    return filters.stream()
        .map(ScanBounds::translateFilter)
        .reduce(ScanBounds.ALL, ScanBounds::intersectWith);
  }
}
