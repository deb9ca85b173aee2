package io.regionstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.MutationCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadFileBuilderTest {
  private final List<LoadFile> files = new ArrayList<>();
  private final LoadFileBuilder builder = LoadFileBuilder.create(files::add);

  @Test
  void cutsFilesWithAdjacentRangesBetweenRows() {
    for (String key : List.of("a", "b", "b", "c", "d")) {
      builder.add(RowMutation.create(key).setCell("f", "q", new byte[9 << 20]));
    }
    builder.add(RowMutation.create("e").setCell("f", "q", "value"));
    builder.finish();

    assertThat(files)
        .map(file -> file.getContent().getRange().toString())
        .containsExactly("[a, c)", "[c, e)", "[e, e\\x00)");
  }

  @Test
  void countsOnlyRemainingCellsAgainstRowLimit() {
    var limited = new LoadFileBuilder(1, 0, List.of("f", "g"), () -> Map.of(2, 1), files::add);
    for (int index = 1; index <= 100; index++) {
      var value = new byte[1 << 20];
      value[0] = (byte) index;
      limited.add(
          RowMutation.create("a")
              .setCell("f", "q", value)
              .setCell("g", "q".getBytes(UTF_8), 1_700_000_000_000_000L - index, value));
    }
    limited.finish();

    ByteReader rows = files.get(0).getContent().openRows();
    rows.skipBytes(rows.readVarint());
    int length = rows.readVarint();
    var cells = new MutationCursor();
    var values = new ArrayList<String>();
    for (cells.reset(rows.getArray(), rows.skipBytes(length), length); cells.advance(); ) {
      values.add(cells.getFamilyId() + "=" + cells.copyValue()[0]);
    }
    assertThat(values)
        .contains("2=1")
        .filteredOn(value -> value.startsWith("1="))
        .last()
        .isEqualTo("1=100");
  }

  @Test
  void rejectsRowWhoseRemainingCellsExceedLimit() {
    builder.add(RowMutation.create("a").setCell("f", "q1", new byte[16 << 20]));

    assertThatThrownBy(
            () -> builder.add(RowMutation.create("a").setCell("f", "q2", new byte[16 << 20])))
        .hasMessageContaining("exceeds the limit");
  }

  @Test
  void parsesFileWithoutCreationTime() {
    builder.add(RowMutation.create("a").setCell("f", "q", "value"));
    builder.finish();
    LoadFile file = files.get(0);

    assertThat(LoadFile.parse(file.toByteArray()).getCreationTimeMicros()).isPositive();
    assertThat(LoadFile.parse(file.getContent().getBytes()).getCreationTimeMicros()).isZero();
  }

  @Test
  void rejectsDescendingKeyDeleteAndEmptyRow() {
    builder.add(RowMutation.create("b").setCell("f", "q", "value"));

    assertThatThrownBy(() -> builder.add(RowMutation.create("a").setCell("f", "q", "value")))
        .hasMessageContaining("keys must ascend");
    assertThatThrownBy(() -> builder.add(RowMutation.create("c").deleteRow()))
        .hasMessageContaining("has a delete");
    assertThatThrownBy(() -> builder.add(RowMutation.create("c")))
        .hasMessageContaining("has no cell");
  }

  @Test
  void detectsEveryChangedByteAndTruncation() {
    builder.add(RowMutation.create("a").setCell("f", "q", "value"));
    builder.finish();
    byte[] bytes = files.get(0).toByteArray();

    assertThat(LoadFile.parse(bytes).toByteArray()).isEqualTo(bytes);
    for (int index = 0; index < bytes.length; index++) {
      byte[] truncated = Arrays.copyOf(bytes, index);
      byte[] corrupt = bytes.clone();
      corrupt[index] ^= 1;
      assertThatThrownBy(() -> LoadFile.parse(truncated))
          .isInstanceOf(InvalidRequestException.class);
      assertThatThrownBy(() -> LoadFile.parse(corrupt)).isInstanceOf(InvalidRequestException.class);
    }
  }
}
