package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.coordination.ClusterIdCheck;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ClusterIdCheckTest extends EnsembleFixture {
  @Test
  void usesNeitherEmptyNorForeignEnsembleAndReturnsToItsOwn() throws IOException {
    formEnsemble();
    createRecord("/record");
    ensemble.stopMembers(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      ensemble.saveDisk(index);
      ensemble.wipeDisk(index);
    }
    formEnsemble();
    assertReadIsRefused("none");

    // A new store gives the empty ensemble another id.
    assertThat(ensemble.hasRecord(0, ClusterIdCheck.PATH)).isTrue();
    assertReadIsRefused("[0-9a-f]{16}");

    ensemble.stopMembers(0, 1, 2);
    for (int index = 0; index < 3; index++) {
      ensemble.restoreDisk(index);
    }
    formEnsemble();
    assertRecordExists("/record");
  }

  /** A busy machine can add timeouts, but no read may succeed. */
  private void assertReadIsRefused(String expectedIdPattern) {
    String expectedMessage = ".*it has clusterId=" + expectedIdPattern + ",.*";
    assertThatThrownBy(
            () ->
                ensemble.call(
                    store ->
                        Futures.retry(
                            ensemble.getClientEnvironment(),
                            failure ->
                                !String.valueOf(failure.getMessage()).matches(expectedMessage),
                            () -> store.read("/record"))))
        .hasMessageMatching(expectedMessage);
  }
}
