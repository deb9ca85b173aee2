package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LineIndexTest {
  @Test
  void keepsLinesOnlyUntilTheirMutationsAreFlushed() {
    var lines = new LineIndex();
    var flush = new CompletableFuture<Void>();
    for (int index = 0; index < 10_000; index++) {
      lines.addLine(3L * index, () -> flush);
    }
    assertThat(lines.getLineNumber(5)).isEqualTo(15);

    flush.complete(null);

    assertThat(lines.getLineNumber(9_999)).isEqualTo(29_997);
    assertThatThrownBy(() -> lines.getLineNumber(5)).isInstanceOf(NullPointerException.class);
  }
}
