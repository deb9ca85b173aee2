package io.regionstore.gatewaytest;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.RowFilter;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;

/** Reads whose filter repeats each cell, so that a small table returns large rows. */
final class LargeRows {
  static final int ROW_COUNT = 256;
  private static final int VALUE_BYTES = 128 << 10;

  private LargeRows() {}

  static void createTable(RegionStoreClient client) {
    client.getAdmin().createTable(TableDefinition.create("large").withFamily("f"));
    for (int index = 0; index < ROW_COUNT; index++) {
      client
          .getTable("large")
          .mutate(RowMutation.create(formatKey(index)).setCell("f", "q", new byte[VALUE_BYTES]));
    }
  }

  static String formatKey(int index) {
    return "%03d".formatted(index);
  }

  static ReadRowsRequest.Builder createRequest(int rowMib) {
    int copyCount = (rowMib << 20) / VALUE_BYTES;
    var request = ReadRowsRequest.newBuilder().setTableName("projects/p/instances/i/tables/large");
    request
        .getFilterBuilder()
        .getInterleaveBuilder()
        .addAllFilters(
            Collections.nCopies(copyCount, RowFilter.newBuilder().setPassAllFilter(true).build()));
    return request;
  }

  /** Returns the keys of the rows, and retains no value. */
  static List<String> collectKeys(Iterator<ReadRowsResponse> responses) {
    var keys = new ArrayList<String>();
    responses.forEachRemaining(
        response ->
            response.getChunksList().stream()
                .filter(chunk -> !chunk.getRowKey().isEmpty())
                .forEach(chunk -> keys.add(chunk.getRowKey().toStringUtf8())));
    return keys;
  }
}
