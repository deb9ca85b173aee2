package io.regionstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathsTest {
  @ParameterizedTest
  @CsvSource({
    "s3://host/fleet, s3",
    "S3A://host, S3A",
    "s3:/host/fleet, s3",
    "' gs://bucket', gs",
    "hdfs:///backups, hdfs",
    "file:/srv/data, file",
    "git+ssh://user:password@host/a, git+ssh",
    "jar:file:/a.jar, jar:file"
  })
  void rejectsUrl(String text, String expectedScheme) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LocalPaths.parsePath(text))
        .withMessageContaining("a URL with the scheme '%s'", expectedScheme)
        .withMessageNotContaining("password");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-", "./s3://host", "/mnt/s3:/a", "backup-08:00:00/fleet", "a:b"})
  void acceptsPath(String text) {
    assertThat(LocalPaths.parsePath(text)).isEqualTo(Path.of(text));
  }
}
