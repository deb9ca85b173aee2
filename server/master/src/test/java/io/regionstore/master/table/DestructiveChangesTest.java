package io.regionstore.master.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.regionstore.protocol.RetentionRule;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DestructiveChangesTest {
  private static final String OPERANDS =
      "{ rules { max_versions: 2 } rules { max_age_micros: 2 } }";

  @ParameterizedTest
  @CsvSource({
    "'', max_versions: 9",
    "max_versions: 3, max_versions: 2",
    "max_age_micros: 3, max_age_micros: 2",
    "max_versions: 2, any_of " + OPERANDS,
    "all_of " + OPERANDS + ", max_age_micros: 2",
    "all_of " + OPERANDS + ", any_of " + OPERANDS,
    "all_of { rules { max_versions: 1 } rules { any_of " + OPERANDS + " } }, max_versions: 1"
  })
  void ordersRulesByWhatTheyRetain(String longerText, String shorterText) throws IOException {
    RetentionRule longer = TextFormat.parse(longerText, RetentionRule.class);
    RetentionRule shorter = TextFormat.parse(shorterText, RetentionRule.class);

    assertThat(DestructiveChanges.retainsAtLeast(longer, shorter)).isTrue();
    assertThat(DestructiveChanges.retainsAtLeast(shorter, longer)).isFalse();
    assertThat(List.of(longer, shorter))
        .allMatch(rule -> DestructiveChanges.retainsAtLeast(rule, rule));
  }
}
