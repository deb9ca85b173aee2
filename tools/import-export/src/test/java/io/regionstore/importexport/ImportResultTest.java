package io.regionstore.importexport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import org.junit.jupiter.api.Test;

class ImportResultTest {
  @Test
  void reportsUnknownOutcomesApartFromRowsThatWereNotImported() {
    assertThatThrownBy(new Importer.Result(5, 3, /* unknownCount= */ 2, 0)::throwIfIncomplete)
        .hasMessage("1 row(s) were not imported, and 2 more may or may not have been")
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
  }
}
