package io.regionstore.spark;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.Table;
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
  private final Table table;
  private final Iterator<Scan> scans;
  private final Function<Row, Iterator<InternalRow>> decoder;
  private Iterator<Row> tableRows = Collections.emptyIterator();
  private Iterator<InternalRow> sparkRows = Collections.emptyIterator();
  private @Nullable InternalRow currentRow;

  ScanReader(
      RegionStoreClient client,
      Table table,
      List<Scan> scans,
      Function<Row, Iterator<InternalRow>> decoder) {
    this.client = client;
    this.table = table;
    this.scans = scans.iterator();
    this.decoder = decoder;
  }

  @Override
  public boolean next() {
    while (!sparkRows.hasNext()) {
      if (tableRows.hasNext()) {
        sparkRows = decoder.apply(tableRows.next());
      } else if (scans.hasNext()) {
        tableRows = table.scan(scans.next()).iterator();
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
