package io.regionstore.backup;

import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The settings of the jobs on object storage. Those in which an operator might put a credential are
 * plain text here, because the error of a {@link Setting}'s parser quotes the value.
 */
public final class BackupSettings {
  public static final Setting<String> DESTINATIONS =
      Setting.ofText(
          "backup.destinations",
          "",
          "The comma-separated URLs, each `s3://BUCKET` or `s3://BUCKET/PREFIX`, at or below which masters and region servers may read and write backups.");
  public static final Setting<String> S3_ENDPOINT =
      Setting.ofText(
          "backup.s3-endpoint",
          "",
          "The URL of the object store, such as `https://s3.eu-west-1.amazonaws.com`. It is required with `backup.destinations`.");
  public static final Setting<String> S3_REGION =
      Setting.ofText(
          "backup.s3-region",
          "us-east-1",
          "The region for which requests to the object store are signed.");
  public static final Setting<String> S3_CREDENTIALS =
      Setting.ofText(
          "backup.s3-credential-source",
          "environment",
          "Where a server gets its credential for the object store: `environment` for `AWS_ACCESS_KEY_ID` and `AWS_SECRET_ACCESS_KEY`, the absolute path of an AWS credentials file with a `default` profile, `instance-profile` on EC2, or `container` on ECS and EKS.");
  public static final Setting<Long> RATE_PER_SERVER =
      Setting.ofSize(
          "backup.rate-per-server",
          "64MiB",
          "The bytes a second that the master lets each region server transfer for one job on object storage. A job's `--max-rate` replaces it.");
  public static final Setting<Integer> REREAD_PERIOD =
      Setting.ofCount(
          "backup.reread-period",
          "1",
          "The number of consecutive backups to object storage within which each reused file is read again and verified. Above 1, a backup can succeed with a file that was corrupted under its old ETag.");

  public static final List<Setting<?>> ALL =
      List.of(DESTINATIONS, S3_ENDPOINT, S3_REGION, S3_CREDENTIALS, RATE_PER_SERVER, REREAD_PERIOD);

  private BackupSettings() {}

  /** Returns the value of {@link #DESTINATIONS}, or throws {@code INVALID_ARGUMENT}. */
  public static List<S3Location> parseDestinations(Settings settings) {
    try {
      return Stream.of(settings.get(DESTINATIONS).split(","))
          .map(String::strip)
          .filter(url -> !url.isEmpty())
          .map(S3Location::parse)
          .toList();
    } catch (StoreException invalid) {
      throw new StoreException(
          invalid.getCode(),
          "invalid setting " + DESTINATIONS.key() + ": " + invalid.getMessage(),
          invalid);
    }
  }
}
