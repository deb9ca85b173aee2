package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.regionstore.client.RowSetReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadPlanTest {
  @Test
  void readsManyRangesInBatchesOfOnePage() {
    ReadRowsRequest.Builder request = ReadRowsRequest.newBuilder();
    for (int vehicle = 0; vehicle < 70; vehicle++) {
      request
          .getRowsBuilder()
          .addRowRangesBuilder()
          .setStartKeyClosed(ByteString.copyFromUtf8(vehicle + "#"))
          .setEndKeyOpen(ByteString.copyFromUtf8(vehicle + "$"));
    }
    var calls = new ArrayList<String>();
    RowSetReader reader =
        Reflection.newProxy(
            RowSetReader.class,
            (_, method, arguments) -> {
              calls.add(
                  "%s(%d scans, %s)"
                      .formatted(method.getName(), ((List<?>) arguments[0]).size(), arguments[1]));
              return new CompletableFuture<>();
            });

    for (var plan = new ReadPlan(reader, request.build()); plan.hasNextReader(); ) {
      assertThat(plan.readFirstPages(plan.takeNextBatch(), Long.MAX_VALUE, (_, _) -> {}))
          .isNotDone();
    }

    assertThat(calls)
        .containsExactly(
            "readFirstPages(32 scans, 8192)",
            "readFirstPages(32 scans, 8192)",
            "readFirstPages(6 scans, 8192)");
  }
}
