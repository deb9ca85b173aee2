package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.client.OperatorClient.LoadStatus;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedMutations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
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

  /** Regions store both values, so a release with others could not resume an earlier load. */
  @Test
  void keepsRowChecksumAndStoredIdStableAcrossReleases() throws IOException {
    var cells = new ByteWriter(0);
    PackedMutations.writeSetCell(
        cells, 1, new byte[] {'q'}, PackedMutations.SERVER_TIMESTAMP, new byte[] {'1'});
    PackedMutations.writeSetCell(cells, 2, new byte[] {'q'}, 7, new byte[] {'2'});
    byte[] packedCells = Arrays.copyOf(cells.getArray(), cells.getLength());
    var checksum = new RowChecksum(List.of("g", "f"));
    checksum.acceptRow(new byte[] {'a'}, packedCells);
    checksum.acceptRow(new byte[] {'b'}, packedCells);

    long rowChecksum = checksum.computeValue();

    assertThat(rowChecksum).isEqualTo(0xE1528AEE8ECBEF53L);
    assertThat(createSelector(rowChecksum, /* isApplied= */ true).selectStoredId("first").loadId())
        .isEqualTo(0x33418B1F8ECBEF53L);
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
