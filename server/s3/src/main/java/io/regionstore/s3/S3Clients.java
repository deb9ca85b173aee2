package io.regionstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.backup.BackupSettings;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Configures the AWS SDK. It uses none of the SDK's default chains, so a server contacts only the
 * endpoint and the credential source in its settings.
 */
final class S3Clients {
  /**
   * The SDK retries throttling, server errors and I/O errors, with exponential backoff and jitter.
   */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds a blocked write, which no socket timeout does. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);

  private S3Clients() {}

  static S3Client createClient(S3Configuration configuration) {
    String source = configuration.credentialSource();
    AwsCredentialsProvider credentials = createCredentialsProvider(source);
    return S3Client.builder()
        .endpointOverride(URI.create(configuration.endpoint()))
        .region(Region.of(configuration.region()))
        .credentialsProvider(() -> resolveCredentials(credentials, source))
        .defaultsMode(DefaultsMode.STANDARD)
        // Every S3-compatible store has path-style URLs and Content-MD5. Many lack trailing
        // checksums.
        .serviceConfiguration(
            service -> service.pathStyleAccessEnabled(true).chunkedEncodingEnabled(false))
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .addPlugin(LegacyMd5Plugin.create())
        .httpClientBuilder(
            Apache5HttpClient.builder()
                .connectionTimeout(CONNECTION_TIMEOUT)
                .socketTimeout(READ_TIMEOUT))
        .overrideConfiguration(
            overrides ->
                overrides
                    .defaultProfileFile(ProfileFile.aggregator().build())
                    .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                    .retryStrategy(
                        AwsRetryStrategy.standardRetryStrategy().toBuilder()
                            .maxAttempts(MAX_ATTEMPT_COUNT)
                            .build()))
        .build();
  }

  private static AwsCredentialsProvider createCredentialsProvider(String source) {
    return switch (source) {
      case S3Configuration.ENVIRONMENT -> EnvironmentVariableCredentialsProvider.create();
      case S3Configuration.INSTANCE_PROFILE -> InstanceProfileCredentialsProvider.create();
      case S3Configuration.CONTAINER -> ContainerCredentialsProvider.create();
      default -> () -> readCredentialsFile(Path.of(source));
    };
  }

  /** Runs for each request, so that a rotated key needs no restart. */
  private static AwsCredentials readCredentialsFile(Path path) {
    String content;
    try {
      content = new String(Files.readAllBytes(path), UTF_8).replaceFirst("^\uFEFF", "");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    ProfileFile file =
        ProfileFile.builder().type(ProfileFile.Type.CREDENTIALS).content(content).build();
    try (var provider =
        ProfileCredentialsProvider.builder().profileFile(file).profileName("default").build()) {
      return provider.resolveCredentials();
    }
  }

  @SuppressWarnings("UnusedException") // The SDK's message can quote a line of the file.
  private static AwsCredentials resolveCredentials(AwsCredentialsProvider provider, String source) {
    try {
      return provider.resolveCredentials();
    } catch (RuntimeException failure) {
      String prefix =
          "%s=%s gives no credential: ".formatted(BackupSettings.S3_CREDENTIALS.key(), source);
      throw switch (source) {
        case S3Configuration.ENVIRONMENT ->
            new StoreException(
                ErrorCode.PERMISSION_DENIED,
                prefix
                    + "the server's environment needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        case S3Configuration.INSTANCE_PROFILE, S3Configuration.CONTAINER ->
            new StoreException(
                ErrorCode.UNAVAILABLE, prefix + "its service does not respond, or has no role");
        default ->
            new StoreException(
                ErrorCode.PERMISSION_DENIED,
                prefix
                    + "expected a readable UTF-8 file with aws_access_key_id=KEY and aws_secret_access_key=SECRET under [default]");
      };
    }
  }
}
