package io.regionstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PackedFormatTest {
  @Test
  void readsTheEntryAndMutationsThatWereWritten() {
    var mutations = new ByteWriter(0);
    PackedMutations.writeDeleteColumn(mutations, 300, new byte[] {1}, 5, 9);
    PackedMutations.writeSetCell(mutations, 2, new byte[0], 7, new byte[200]);
    var entries = new ByteWriter(0);
    RowEntryCursor.writeEntry(entries, new byte[] {4, 5}, -3, 11, new byte[0], mutations);

    var entry = new RowEntryCursor();
    entry.reset(entries.getArray(), 0, entries.getLength());
    assertThat(entry.advance()).isTrue();
    assertThat(entry.copyKey()).containsExactly(4, 5);
    assertThat(List.of(entry.getClientId(), entry.getOperationTimeNanos()))
        .containsExactly(-3L, 11L);
    var cursor = new MutationCursor();
    cursor.reset(entry.getArray(), entry.getMutationsOffset(), entry.getMutationsLength());
    assertThat(cursor.advance()).isTrue();
    assertThat(
            List.<Object>of(
                cursor.getType(),
                cursor.getFamilyId(),
                cursor.getTimestampMicros(),
                cursor.getEndTimestampMicros()))
        .containsExactly(MutationType.DELETE_COLUMN, 300, 5L, 9L);
    assertThat(cursor.advance()).isTrue();
    assertThat(cursor.copyValue()).hasSize(200);
    assertThat(cursor.advance()).isFalse();
    assertThat(entry.advance()).isFalse();
  }

  @Property(seed = "1", tries = 5_000)
  void staysWithinArbitraryInputOrCallsItInvalid(@ForAll byte[] bytes) {
    var cursor = new MutationCursor();
    cursor.reset(bytes, 0, bytes.length);
    try {
      while (cursor.advance()) {
        assertThat(cursor.getOffset() + cursor.getLength()).isLessThanOrEqualTo(bytes.length);
      }
    } catch (StoreException exception) {
      assertThat(exception.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }
  }
}
