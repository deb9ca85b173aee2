package io.regionstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.regionstore.runtime.BufferPoisoning;
import org.junit.jupiter.api.Test;

class WriteRequestTest {
  private final WriteRequest request = new WriteRequest(1, 1, new byte[] {1, 2, 3}, 3);

  @Test
  void keepsEntriesOfCallerForItsRetry() {
    request.releaseEntries();

    assertThat(request.entries()).containsExactly(1, 2, 3);
  }

  @Test
  void releasesEntriesOfDecodedRequest() {
    ByteBuf encoding = Unpooled.buffer();
    WriteRequest.CODEC.encode(request, encoding);
    WriteRequest decodedRequest = WriteRequest.CODEC.decode(encoding);
    assertThat(decodedRequest.entries()).startsWith(1, 2, 3);

    decodedRequest.releaseEntries();

    assertThat(decodedRequest.entries()).containsOnly(BufferPoisoning.POISON_BYTE);
  }
}
