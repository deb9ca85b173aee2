package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.Limits;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicationEndpointTest {
  @Test
  void omitsBoundariesThatAreNoKeys() {
    byte[] longestKey = new byte[Limits.MAX_KEY_BYTES];

    assertThat(
            ReplicationEndpoint.selectSplitKeys(
                List.of(new byte[0], longestKey, new byte[Limits.MAX_KEY_BYTES + 1])))
        .containsExactly(ByteString.copyFrom(longestKey));
  }

  @Test
  void thinsBoundariesToLimitsOfNewTable() {
    assertThat(ReplicationEndpoint.selectSplitKeys(Collections.nCopies(60_000, new byte[8])))
        .hasSize(30_000);
    assertThat(ReplicationEndpoint.selectSplitKeys(Collections.nCopies(3_000, new byte[4_000])))
        .hasSize(1_500);
  }
}
