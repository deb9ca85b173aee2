package io.regionstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.backup.BackupStorage;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A lease in the object {@code lock}, which excludes the jobs of all clusters. Every change is a
 * conditional write. The object is empty or absent while the lock is free, and otherwise holds
 * {@code JOB_ID HOLDER_ID RENEWAL_COUNT}. No decision compares the clocks of two machines: another
 * job takes the lock after it has seen no renewal for the lease timeout.
 */
final class S3Lock implements BackupStorage.Lock {
  static final Duration LEASE_TIMEOUT = Duration.ofSeconds(60);

  private static final String KEY = "lock";
  private static final int POLLS_PER_TIMEOUT = 60;

  /** The entity tag of an absent object is null. */
  private record Version(String content, @Nullable String entityTag) {}

  private final S3Bucket bucket;
  private final String jobPrefix;
  private final String holderPrefix;

  /** Guarded by this object's monitor. */
  private long renewalCount;

  private S3Lock(S3Bucket bucket, long jobId) {
    this.bucket = bucket;
    jobPrefix = "%016x ".formatted(jobId);
    holderPrefix = jobPrefix + UUID.randomUUID() + " ";
  }

  /** Blocks until the holder, if there is one, has released, renewed or lost its lease. */
  static S3Lock acquireLock(S3Bucket bucket, long jobId, Duration leaseTimeout)
      throws InterruptedIOException {
    var lock = new S3Lock(bucket, jobId);
    lock.replaceVersion(lock.awaitReplaceableVersion(leaseTimeout), lock.holderPrefix + 0);
    return lock;
  }

  @Override
  public synchronized void renewLease() {
    Version version = readVersion();
    if (!version.content.startsWith(holderPrefix)) {
      throw new StoreException(
          ErrorCode.FENCED, "another job has taken the lock of '" + bucket.location() + "'");
    }
    replaceVersion(version, holderPrefix + ++renewalCount);
  }

  @Override
  public synchronized void close() {
    Version version = readVersion();
    if (version.content.startsWith(holderPrefix)) {
      replaceVersion(version, "");
    }
  }

  private Version awaitReplaceableVersion(Duration leaseTimeout) throws InterruptedIOException {
    Version firstVersion = readVersion();
    Version version = firstVersion;
    for (int pollCount = 0;
        !version.content.isEmpty() && !version.content.startsWith(jobPrefix);
        pollCount++) {
      if (!version.equals(firstVersion)) {
        throw new StoreException(
            ErrorCode.ALREADY_EXISTS,
            "backup job %.16s of another cluster is writing to '%s'"
                .formatted(version.content, bucket.location()));
      }
      if (pollCount == POLLS_PER_TIMEOUT) {
        break;
      }
      try {
        Thread.sleep(leaseTimeout.dividedBy(POLLS_PER_TIMEOUT));
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the wait for the lock was interrupted");
      }
      version = readVersion();
    }
    return version;
  }

  private Version readVersion() {
    return bucket
        .trySendRequest(
            "GetObject",
            KEY,
            S3Bucket::isMissingKey,
            client ->
                client.getObjectAsBytes(
                    request -> request.bucket(bucket.getName()).key(bucket.resolveKey(KEY))))
        .map(bytes -> new Version(bytes.asUtf8String(), bytes.response().eTag()))
        .orElse(new Version("", null));
  }

  /** Throws {@code UNAVAILABLE} if the object is no longer {@code expectedVersion}. */
  private void replaceVersion(Version expectedVersion, String content) {
    byte[] bytes = content.getBytes(UTF_8);
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(bucket.getName())
            .key(bucket.resolveKey(KEY))
            .contentMD5(Md5Utils.md5AsBase64(bytes))
            .ifMatch(expectedVersion.entityTag)
            .ifNoneMatch(expectedVersion.entityTag == null ? "*" : null)
            .build();
    bucket.sendRequest(
        "PutObject", KEY, client -> client.putObject(request, RequestBody.fromBytes(bytes)));
  }
}
