package io.regionstore.region.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.OriginProgress;
import io.regionstore.protocol.ReplicaClock;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.SchemaProgress;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HeadCertificateTest {
  @Test
  void advancesCompletePositionUnderServerThatRecordsNoUptime() {
    OriginProgress origin = OriginProgress.newBuilder().setCompletePosition(Long.MAX_VALUE).build();
    var requestTime = new ReplicaClock(/* nowMicros= */ 1_000, /* uptimeMicros= */ 100);
    ReplicaSegment.Builder segment = ReplicaSegment.newBuilder();
    new HeadCertificate(
            1_000, SchemaProgress.getDefaultInstance(), Optional.of(origin), requestTime)
        .recordCompleteness(segment, origin);

    // A server of release 0.4.0 sets these fields, and keeps those that it does not know.
    segment.setCompletePosition(1_500).setSynchronizedTimeMicros(1_500);

    OriginProgress progress =
        new ReplicaClock(/* nowMicros= */ 1_510, /* uptimeMicros= */ 610)
            .summarizeSegments(List.of(segment.build()), ReplicaSource.getDefaultInstance());
    assertThat(progress.getCompletePosition()).isEqualTo(1_500);
    assertThat(progress.getLagMicros()).isEqualTo(10);
  }
}
