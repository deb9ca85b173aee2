package io.regionstore.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Api;
import com.google.protobuf.Method;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  @Test
  void longFieldsAndListsHideNoLaterField() {
    Api request =
        Api.newBuilder()
            .setName("x".repeat(1 << 20))
            .addAllMethods(Collections.nCopies(255, Method.newBuilder().setName("added").build()))
            .addMethods(Method.newBuilder().setName("dropped"))
            .setVersion("last\nfield")
            .build();

    assertThat(AuditLog.formatRequest(request))
        .contains("dropped", "last\\nfield")
        .hasSizeLessThan(10_000);
  }

  @Test
  void countsTheOmittedElementsOfAnExcessiveList() {
    Api request =
        Api.newBuilder()
            .addAllMethods(Collections.nCopies(100_000, Method.getDefaultInstance()))
            .setVersion("last")
            .build();

    assertThat(AuditLog.formatRequest(request))
        .contains("last", "97952 list elements are omitted")
        .hasSizeLessThan(50_000);
  }
}
