package io.regionstore.spark;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.jspecify.annotations.Nullable;

/** Runs the scans of one partition in order. It owns its client. */
final class ScanReader implements PartitionReader<InternalRow> {
  private final RegionStoreClient client;
  private final Function<Scan, Iterator<Row>> scanner;
  private final Iterator<Scan> scans;
  private final Function<Row, Iterator<InternalRow>> decoder;
  private Iterator<Row> tableRows = Collections.emptyIterator();
  private Iterator<InternalRow> sparkRows = Collections.emptyIterator();
  private @Nullable InternalRow currentRow;

  ScanReader(
      RegionStoreClient client,
      Function<Scan, Iterator<Row>> scanner,
      List<Scan> scans,
      Function<Row, Iterator<InternalRow>> decoder) {
    this.client = client;
    this.scanner = scanner;
    this.scans = scans.iterator();
    this.decoder = decoder;
  }

  @Override
  public boolean next() {
    while (!sparkRows.hasNext()) {
      if (tableRows.hasNext()) {
        sparkRows = decoder.apply(tableRows.next());
      } else if (scans.hasNext()) {
        tableRows = scanner.apply(scans.next());
      } else {
        return false;
      }
    }
    currentRow = sparkRows.next();
    return true;
  }

  @Override
  public InternalRow get() {
    return requireNonNull(currentRow);
  }

  @Override
  public void close() {
    client.close();
  }
}
