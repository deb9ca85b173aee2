package io.regionstore.client.internal.core;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class BackingArrayTest {
  private final byte[] array = new byte[1000];

  BackingArrayTest() {
    new Random(1).nextBytes(array);
  }

  @Test
  @SuppressWarnings("ByteBufferBackingArray") // The array offset is 0.
  void sharesOnlyALargePartOfAnArray() {
    assertThat(BackingArray.getOrCopy(unsafeWrap(array, 1, 125)).array()).isSameAs(array);
    assertThat(BackingArray.getOrCopy(unsafeWrap(array, 1, 124)).array()).hasSize(124);
  }

  @Test
  void returnsTheContentOfEveryForm() {
    assertThat(
            List.of(
                ByteString.EMPTY,
                unsafeWrap(array, 0, 999),
                unsafeWrap(array, 1, 999),
                unsafeWrap(array).concat(unsafeWrap(array)),
                unsafeWrap(ByteBuffer.allocateDirect(array.length).put(array).flip())))
        .allSatisfy(
            bytes ->
                assertThat(BackingArray.getOrCopy(bytes)).isEqualTo(bytes.asReadOnlyByteBuffer()));
  }
}
