package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.client.OperatorClient.LoadStatus;
import io.regionstore.protocol.KeyRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The region server is of release 0.4.0, which only tells whether it has an id. */
class LoadIdSelectorTest {
  @TempDir Path directory;

  @Test
  void rejectsOwnIdUnlessServerOfEarlierReleaseHasItsRows() throws IOException {
    assertThatThrownBy(() -> createSelector(1, /* isApplied= */ false).selectStoredId("first"))
        .hasMessageContaining("Upgrade the region servers first");

    assertThat(createSelector(1, /* isApplied= */ true).selectStoredId("first").rowChecksum())
        .isEqualTo(1);
  }

  @Test
  void checksGeneratedIdWithoutServer() throws IOException {
    String loadId = createSelector(1, /* isApplied= */ false).generateLoadId();

    assertThat(createSelector(1, /* isApplied= */ false).selectStoredId(loadId))
        .isEqualTo(createSelector(1, /* isApplied= */ true).selectStoredId(loadId));
    assertThatThrownBy(() -> createSelector(2, /* isApplied= */ true).selectStoredId(loadId))
        .hasMessageContaining("had other rows");
  }

  private LoadIdSelector createSelector(long rowChecksum, boolean isApplied) {
    return new LoadIdSelector(
        new LoadIdSelector.Input(
            new RowSorter(directory, RowSorter.DEFAULT_MAX_BUFFERED_BYTES),
            KeyRange.copyOf(new byte[] {'a'}, new byte[] {'b'}),
            rowChecksum,
            "1 1",
            /* hasBadRecord= */ false),
        _ -> new LoadStatus(isApplied, /* isChecked= */ false, ByteString.EMPTY, List.of()));
  }
}
