package io.regionstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErrorReasonTest {
  @ParameterizedTest
  @CsvSource({
    "REQUEST_EXPIRED, '', the request's timeout passed before the server could start it",
    "UPLOAD_LIMIT, 64, 64 files of restores are open"
  })
  void keepsTheMessagesThatTheReleasedClientRecognizes(
      ErrorReason reason, String prefix, String message) {
    assertThat(reason.encodeMessage(prefix)).isEqualTo(message);
    assertThat(ErrorReason.decodeReason(ErrorCode.UNAVAILABLE, message)).isEqualTo(reason);
    assertThat(ErrorReason.decodeReason(ErrorCode.INVALID_ARGUMENT, message))
        .isEqualTo(ErrorReason.UNSPECIFIED);
  }
}
