package io.regionstore.backup;

import static io.regionstore.runtime.StoreException.checkArgument;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A key prefix in a bucket.
 *
 * @param keyPrefix empty, or path segments that each end with a slash
 */
public record S3Location(String bucket, String keyPrefix) {
  private static final Pattern URL =
      Pattern.compile(
          "(?i:s3)://([a-z0-9][a-z0-9._-]{1,61}[a-z0-9])(?:/([A-Za-z0-9._=/-]{0,800}))?");

  /** A proxy or a store may resolve these segments, which would leave the prefix. */
  private static final Pattern RELATIVE_SEGMENT = Pattern.compile("(^|/)\\.{0,2}/");

  /** Throws {@code INVALID_ARGUMENT} without quoting {@code url}, which may hold a credential. */
  public static S3Location parse(String url) {
    Matcher matcher = URL.matcher(url);
    checkArgument(
        matcher.matches(),
        "expected a URL of the form s3://BUCKET/PREFIX, without credentials, port or query."
            + " BUCKET has 3 to 63 lowercase letters, digits and '._-', and PREFIX up to 800 ASCII letters, digits and '._=-/'");
    String path = Objects.requireNonNullElse(matcher.group(2), "");
    String keyPrefix = path.isEmpty() || path.endsWith("/") ? path : path + "/";
    checkArgument(
        !RELATIVE_SEGMENT.matcher(keyPrefix).find(),
        "the prefix '" + path + "' has a segment that is empty, '.' or '..'");
    return new S3Location(matcher.group(1), keyPrefix);
  }

  /** Returns whether {@code other} is this location, or below it. */
  public boolean contains(S3Location other) {
    return bucket.equals(other.bucket) && other.keyPrefix.startsWith(keyPrefix);
  }

  /** Returns the URL, without a final slash. */
  @Override
  public String toString() {
    String url = "s3://" + bucket + "/" + keyPrefix;
    return url.substring(0, url.length() - 1);
  }
}
