package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
