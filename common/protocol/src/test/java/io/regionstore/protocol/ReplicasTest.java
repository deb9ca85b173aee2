package io.regionstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicasTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, Integer.MAX_VALUE})
  void decodesCopyGenerationOfCopyThatFollowsUncopiedKeys(int copyGeneration) {
    ReplicaSegment segment = createCopyingSegment(copyGeneration);

    ReplicaSegment stored = Replicas.encodeCopyGeneration(segment);

    assertThat(stored.getCopyGeneration()).isNegative();
    assertThat(Replicas.decodeCopyGeneration(stored)).isEqualTo(segment);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void decodesCopyGenerationAfterSplitHasRemovedCopyKey(int copyGeneration) {
    ReplicaSegment segment = createCopyingSegment(copyGeneration);

    ReplicaSegment stored = clearCopyKey(Replicas.encodeCopyGeneration(segment));

    assertThat(Replicas.decodeCopyGeneration(stored)).isEqualTo(clearCopyKey(segment));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void storesFinishedCopyUnchanged(int copyGeneration) {
    ReplicaSegment segment = clearCopyKey(createCopyingSegment(copyGeneration));

    assertThat(Replicas.encodeCopyGeneration(segment)).isEqualTo(segment);
    assertThat(Replicas.decodeCopyGeneration(segment)).isEqualTo(segment);
  }

  private static ReplicaSegment createCopyingSegment(int copyGeneration) {
    return ReplicaSegment.newBuilder()
        .setCopyGeneration(copyGeneration)
        .setCursor(
            ChangeCursor.newBuilder()
                .setFollowsUncopiedKeys(true)
                .setCopyKey(ByteString.copyFromUtf8("m")))
        .build();
  }

  private static ReplicaSegment clearCopyKey(ReplicaSegment segment) {
    return segment.toBuilder().setCursor(segment.getCursor().toBuilder().clearCopyKey()).build();
  }
}
