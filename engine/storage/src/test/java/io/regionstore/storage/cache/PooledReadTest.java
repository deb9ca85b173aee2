package io.regionstore.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.storage.EngineFixture;
import io.regionstore.storage.TestData;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestRegion;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads whose blocks and pages are pooled arrays, which their release overwrites. */
final class PooledReadTest {
  @ParameterizedTest
  @ValueSource(strings = {"96KiB", "16MiB"})
  void returnsEqualPagesAfterEarlierReadsReleasedTheirArrays(String cacheSize) {
    var fixture =
        new EngineFixture(
            1,
            TestData.createSchema(0, TestData.KEEP_ALL),
            Map.of("storage.block-cache-size", cacheSize));
    var region = new TestRegion(fixture, KeyRange.ALL);
    for (int index = 1_000; index < 1_500; index++) {
      region.writeRow("key" + index, new Cell(1, "q", 1, "v".repeat(200)));
    }
    ScanRequest request = ScanRequest.getDefaultInstance();
    ScanResponse expectedPage = region.scanPage(request);
    region.flushMemtables();

    for (int count = 0; count < 6; count++) {
      var arrays = new ArrayScope();
      ScanResponse page =
          fixture.runRead(
              context -> {
                context.setArrayScope(arrays);
                return region
                    .openStore()
                    .scanPage(request, fixture.schema, fixture.nowMicros, context);
              });

      assertThat(page).isEqualTo(expectedPage);
      arrays.releaseArrays();
    }
  }
}
