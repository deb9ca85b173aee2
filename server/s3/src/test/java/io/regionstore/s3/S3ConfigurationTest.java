package io.regionstore.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.backup.StorageProvider;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3ConfigurationTest {
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              "backup.destinations",
              "s3://bucket/fleet, s3://whole",
              "backup.s3-endpoint",
              "http://127.0.0.1:1"));

  private final StorageProvider provider = new S3StorageProvider(SETTINGS);

  @ParameterizedTest
  @CsvSource({
    "s3://bucket/fleet, s3://bucket/fleet/key",
    "S3://bucket/fleet/a=1/, s3://bucket/fleet/a=1/key",
    "s3://whole, s3://whole/key"
  })
  void opensLocationAtOrBelowDestination(String location, String expectedUrl) {
    assertThat(provider.openDestination(SETTINGS, location).describeObject("key"))
        .isEqualTo(expectedUrl);
  }

  @ParameterizedTest
  @CsvSource({
    "s3://bucket, is outside",
    "s3://bucket/fleet2, is outside",
    "s3://other/fleet, is outside",
    "s3://bucket/fleet/../x, has a segment",
    "s3://bucket/fleet/.., has a segment",
    "s3://bucket//fleet, has a segment",
    "s3://bucket/fleet/%2e%2e, expected a URL",
    "s3://key:SECRET@bucket/fleet, expected a URL",
    "s3://bucket/fleet?SECRET, expected a URL"
  })
  void rejectsOtherLocation(String location, String expectedText) {
    assertThatThrownBy(() -> provider.openDestination(SETTINGS, location))
        .hasMessageContaining(expectedText)
        .hasMessageNotContaining("SECRET");
  }

  @ParameterizedTest
  @CsvSource({
    "backup.s3-endpoint, ''",
    "backup.s3-endpoint, https://key:SECRET@host",
    "backup.destinations, s3://key:SECRET@bucket",
    "backup.s3-credential-source, key:SECRET"
  })
  void rejectsInvalidSettingWithoutQuotingIt(String key, String value) {
    Settings settings = SETTINGS.withValue(Setting.ofText(key, "", ""), value);

    assertThatThrownBy(() -> new S3StorageProvider(settings))
        .hasMessageContaining("invalid setting " + key)
        .hasMessageNotContaining("SECRET");
  }
}
