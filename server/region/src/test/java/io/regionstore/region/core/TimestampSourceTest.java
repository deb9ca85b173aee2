package io.regionstore.region.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.ClusterView;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.TableSchema;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TimestampSourceTest {
  private static final TableSchema SCHEMA =
      TableSchema.newBuilder().setTableId(1).setHasMillisecondTimestamps(true).build();

  private long nowMicros = 1_000_000;
  private final TimestampSource timestamps = new TimestampSource(new ManualClock());

  @Test
  void rejectsOverflowOnlyInItsTable() {
    timestamps.advanceTo(SCHEMA.getTableId(), Long.MAX_VALUE - 2);

    assertThatThrownBy(() -> timestamps.assignTimestampMicros(SCHEMA))
        .hasMessageContaining("no timestamp left");
    assertThat(timestamps.assignTimestampMicros(SCHEMA.toBuilder().setTableId(2).build()))
        .isEqualTo(nowMicros);
  }

  @Test
  void keepsConstantLeadUnderManyWritesPerMillisecond() {
    timestamps.advanceTo(SCHEMA.getTableId(), nowMicros + 60_000);

    for (int index = 0; index < 1000; index++, nowMicros += 100) {
      assertThat(timestamps.assignTimestampMicros(SCHEMA))
          .isEqualTo(nowMicros - nowMicros % 1000 + 61_000);
    }
  }

  private final class ManualClock implements ClusterView {
    @Override
    public @Nullable TableSchema findSchema(long tableId) {
      return null;
    }

    @Override
    public @Nullable RegionLocation findLocation(long tableId, ByteString key, boolean isReverse) {
      return null;
    }

    @Override
    public long getClusterTimeMicros() {
      return nowMicros;
    }

    @Override
    public ClusterTimes getClusterTimes() {
      return ClusterTimes.createWithoutSteps(nowMicros);
    }
  }
}
