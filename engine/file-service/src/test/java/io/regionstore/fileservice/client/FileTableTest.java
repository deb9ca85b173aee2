package io.regionstore.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.wire.FileRecord;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The ids 1, 257, 513 and 769 are in bucket 1. */
class FileTableTest {
  private static final FileRecord FIRST_FILE = FileRecord.newBuilder().setCreatorId(1).build();
  private static final FileRecord SECOND_FILE = FileRecord.newBuilder().setCreatorId(2).build();

  private final FileTable table = new FileTable();

  @Test
  void keepsRecordsOfFilesThatNextListingNames() {
    assertThat(table.replaceBucket(1, new long[] {1, 513}, table)).containsExactly(1, 513);
    table.replaceFile(1, FIRST_FILE);
    table.replaceFile(513, SECOND_FILE);

    assertThat(table.replaceBucket(1, new long[] {257, 513, 769}, table)).containsExactly(257, 769);

    assertThat(table.streamFiles()).containsExactly(Map.entry(513L, SECOND_FILE));
    assertThat(table.getFileCount()).isEqualTo(1);
    assertThat(table.replaceFile(1, FIRST_FILE)).isFalse();
  }

  @Test
  void keepsCopyUnchangedWhenSourceLosesRecord() {
    var _ = table.replaceBucket(1, new long[] {1}, table);
    table.replaceFile(1, FIRST_FILE);
    var copy = new FileTable();
    assertThat(copy.replaceBucket(1, new long[] {1}, table)).isEmpty();

    table.replaceFile(1, null);

    assertThat(table.getFileCount()).isZero();
    assertThat(copy.findFile(1)).isEqualTo(FIRST_FILE);
  }
}
