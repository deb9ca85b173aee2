package io.regionstore.s3;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.backup.BackupSettings;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import java.util.Set;

/** The validated settings of the object store. It holds no secret. */
public record S3Configuration(String endpoint, String region, String credentialSource) {
  static final String ENVIRONMENT = "environment";
  static final String INSTANCE_PROFILE = "instance-profile";
  static final String CONTAINER = "container";

  /** Throws {@code INVALID_ARGUMENT} without quoting a value, which may be a misplaced secret. */
  public static S3Configuration fromSettings(Settings settings) {
    String endpoint = settings.get(BackupSettings.S3_ENDPOINT);
    String region = settings.get(BackupSettings.S3_REGION);
    String source = settings.get(BackupSettings.S3_CREDENTIALS);
    boolean isUnused = BackupSettings.parseDestinations(settings).isEmpty() && endpoint.isEmpty();
    checkSetting(
        isUnused || endpoint.matches("https?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:]+])(:[0-9]{1,5})?/?"),
        BackupSettings.S3_ENDPOINT,
        "https://HOST[:PORT] or http://HOST[:PORT], since "
            + BackupSettings.DESTINATIONS.key()
            + " needs an endpoint");
    checkSetting(
        region.matches("[A-Za-z0-9-]+"), BackupSettings.S3_REGION, "a region such as eu-west-1");
    checkSetting(
        source.startsWith("/") || Set.of(ENVIRONMENT, INSTANCE_PROFILE, CONTAINER).contains(source),
        BackupSettings.S3_CREDENTIALS,
        "%s, %s, %s or the absolute path of a credentials file"
            .formatted(ENVIRONMENT, INSTANCE_PROFILE, CONTAINER));
    return new S3Configuration(endpoint, region, source);
  }

  private static void checkSetting(boolean isValid, Setting<?> setting, String expectation) {
    checkArgument(isValid, "invalid setting " + setting.key() + ": expected " + expectation);
  }
}
