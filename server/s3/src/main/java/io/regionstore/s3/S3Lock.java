package io.regionstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.backup.BackupStorage;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A lease in an object, which excludes the jobs of all clusters. Every change is a conditional
 * write. The object is empty or absent while the lock is free, and otherwise holds {@code JOB_ID
 * HOLDER_ID RENEWAL_COUNT}. No decision compares the clocks of two machines: another job takes the
 * lock after it has seen no renewal for the lease timeout.
 *
 * <p>A full store may accept only empty objects. A pruning's holder is then in the empty object's
 * metadata. Other jobs take such a lock without waiting, which fences its holder until a late
 * duplicate of its write arrives.
 */
final class S3Lock implements BackupStorage.Lock {
  static final Duration LEASE_TIMEOUT = Duration.ofSeconds(60);

  private static final String HOLDER_METADATA_KEY = "holder";
  private static final int POLLS_PER_TIMEOUT = 60;

  /** The entity tag of an absent object is null. */
  private record Version(
      String content, @Nullable String entityTag, Map<String, String> metadata) {}

  private final S3Bucket bucket;
  private final String key;
  private final String jobPrefix;
  private final String holderPrefix;

  private final Map<String, String> holderMetadata;

  // Guarded by this object's monitor.
  private long renewalCount;
  private boolean hasRenewed;

  private S3Lock(S3Bucket bucket, String key, long jobId) {
    this.key = key;
    this.bucket = bucket;
    jobPrefix = "%016x ".formatted(jobId);
    String holderId = UUID.randomUUID().toString();
    holderPrefix = jobPrefix + holderId + " ";
    holderMetadata = Map.of(HOLDER_METADATA_KEY, holderId);
  }

  /** Blocks until the holder, if there is one, has released, renewed or lost its lease. */
  static S3Lock acquireLock(
      S3Bucket bucket, String key, long jobId, Duration leaseTimeout, boolean mayBeEmpty)
      throws InterruptedIOException {
    var lock = new S3Lock(bucket, key, jobId);
    lock.takeVersion(lock.awaitReplaceableVersion(leaseTimeout), mayBeEmpty);
    lock.renewLease();
    return lock;
  }

  @Override
  public synchronized void renewLease() {
    Version version = readVersion();
    if (version.metadata.entrySet().containsAll(holderMetadata.entrySet())) {
      // All empty versions have one entity tag, so no conditional write could renew this one.
      hasRenewed = true;
      return;
    }
    // For the same reason, a late duplicate of the first write can follow another job's release.
    boolean isLateDuplicate = hasRenewed && version.content.equals(holderPrefix + 0);
    if (isLateDuplicate || !version.content.startsWith(holderPrefix)) {
      throw new StoreException(
          ErrorCode.FENCED, "another job has taken the lock of '" + bucket.location() + "'");
    }
    replaceVersion(version, holderPrefix + ++renewalCount, Map.of());
    hasRenewed = true;
  }

  @Override
  public synchronized void close() {
    Version version = readVersion();
    if (version.content.startsWith(holderPrefix)) {
      replaceVersion(version, "", Map.of());
    }
  }

  private void takeVersion(Version version, boolean mayBeEmpty) {
    try {
      replaceVersion(version, holderPrefix + 0, Map.of());
    } catch (StoreException failure) {
      if (!mayBeEmpty || !readVersion().equals(version)) {
        throw failure;
      }
      replaceVersion(version, "", holderMetadata);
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
            "backup job %.16s of another cluster is %s '%s'"
                .formatted(version.content, BackupStorage.describeLockUse(key), bucket.location()));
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
            key,
            S3Bucket::isMissingKey,
            client ->
                client.getObjectAsBytes(
                    request -> request.bucket(bucket.getName()).key(bucket.resolveKey(key))))
        .map(
            bytes ->
                new Version(
                    bytes.asUtf8String(), bytes.response().eTag(), bytes.response().metadata()))
        .orElse(new Version("", null, Map.of()));
  }

  /** Throws {@code UNAVAILABLE} if the object is no longer {@code expectedVersion}. */
  private void replaceVersion(
      Version expectedVersion, String content, Map<String, String> metadata) {
    byte[] bytes = content.getBytes(UTF_8);
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(bucket.getName())
            .key(bucket.resolveKey(key))
            .contentMD5(Md5Utils.md5AsBase64(bytes))
            .metadata(metadata)
            .ifMatch(expectedVersion.entityTag)
            .ifNoneMatch(expectedVersion.entityTag == null ? "*" : null)
            .build();
    boolean isAccepted =
        bucket
            .trySendRequest(
                "PutObject",
                key,
                S3Bucket::isFailedCondition,
                client -> client.putObject(request, RequestBody.fromBytes(bytes)))
            .isPresent();
    // After a lost response, the SDK's retry conflicts with its own first request.
    if (!isAccepted && !readVersion().content.equals(content)) {
      throw bucket.createError(
          ErrorCode.UNAVAILABLE,
          "PutObject",
          key,
          "the object has changed (HTTP status 412 or 409)");
    }
  }
}
