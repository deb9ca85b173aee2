package io.regionstore.s3;

import com.google.protobuf.ByteString;
import io.regionstore.backup.BackupStorage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Uploads an object: in one request if it fits in a part, and otherwise as a multipart upload. It
 * buffers one part, so that the SDK can repeat it. The store verifies each part's Content-MD5.
 */
final class S3ObjectWriter implements BackupStorage.ObjectWriter {
  /** S3 requires 5 MiB of each part but the last. */
  static final int MIN_PART_BYTES = 8 << 20;

  private static final int MAX_PART_COUNT = 10_000;
  private static final String CONTENT_TYPE = "application/octet-stream";

  private final S3Bucket bucket;
  private final String key;
  private final long partBytes;
  private final List<CompletedPart> parts = new ArrayList<>();
  private ByteString buffer = ByteString.EMPTY;
  private long sizeBytes;

  /** Set from the start of a multipart upload until its completion. */
  private @Nullable String uploadId;

  S3ObjectWriter(S3Bucket bucket, String key, long maxSizeBytes) {
    this.bucket = bucket;
    this.key = key;
    partBytes = Math.max(MIN_PART_BYTES, Math.ceilDiv(maxSizeBytes, MAX_PART_COUNT));
  }

  static void abortUpload(S3Bucket bucket, String key, String uploadId) {
    var _ =
        bucket.trySendRequest(
            "AbortMultipartUpload",
            key,
            S3Bucket::isMissingUpload,
            client ->
                client.abortMultipartUpload(
                    request ->
                        request
                            .bucket(bucket.getName())
                            .key(bucket.resolveKey(key))
                            .uploadId(uploadId)));
  }

  @Override
  public void appendBytes(ByteString bytes) throws IOException {
    if (buffer.size() >= partBytes) {
      uploadPart();
    }
    buffer = buffer.concat(bytes);
    sizeBytes += bytes.size();
  }

  @Override
  public BackupStorage.StoredObject commitObject(String preferredKey) throws IOException {
    String entityTag;
    if (uploadId == null) {
      entityTag = putObject();
    } else {
      uploadPart();
      entityTag = completeUpload(/* ifNoneMatch= */ null);
    }
    return new BackupStorage.StoredObject(key, sizeBytes, S3Storage.normalizeEntityTag(entityTag));
  }

  /** Always a multipart upload, because nothing can cancel a PutObject that is in transit. */
  @Override
  public void commitIfAbsent(BackupStorage.Lock lock) throws IOException {
    uploadPart();
    // The upload exists before any later holder has the lock, so that holder aborts it.
    lock.renewLease();
    completeUpload(/* ifNoneMatch= */ "*");
  }

  @Override
  public void close() {
    if (uploadId != null) {
      abortUpload(bucket, key, uploadId);
    }
  }

  /** Returns the entity tag. */
  private String putObject() throws IOException {
    String digest = computeDigest();
    return bucket.sendRequest(
        "PutObject",
        key,
        client ->
            client
                .putObject(
                    request ->
                        request
                            .bucket(bucket.getName())
                            .key(bucket.resolveKey(key))
                            .contentMD5(digest),
                    createBody())
                .eTag());
  }

  /** Returns the entity tag. */
  private String completeUpload(@Nullable String ifNoneMatch) {
    // The SDK detects an error in the body of a response with the status 200.
    String entityTag =
        bucket.sendRequest(
            "CompleteMultipartUpload",
            key,
            client ->
                client
                    .completeMultipartUpload(
                        request ->
                            request
                                .bucket(bucket.getName())
                                .key(bucket.resolveKey(key))
                                .uploadId(uploadId)
                                .multipartUpload(upload -> upload.parts(parts))
                                .ifNoneMatch(ifNoneMatch))
                    .eTag());
    uploadId = null;
    return entityTag;
  }

  private void uploadPart() throws IOException {
    if (uploadId == null) {
      uploadId =
          bucket.sendRequest(
              "CreateMultipartUpload",
              key,
              client ->
                  client
                      .createMultipartUpload(
                          request ->
                              request
                                  .bucket(bucket.getName())
                                  .key(bucket.resolveKey(key))
                                  .contentType(CONTENT_TYPE))
                      .uploadId());
    }
    int partNumber = parts.size() + 1;
    String digest = computeDigest();
    String entityTag =
        bucket.sendRequest(
            "UploadPart",
            key,
            client ->
                client
                    .uploadPart(
                        request ->
                            request
                                .bucket(bucket.getName())
                                .key(bucket.resolveKey(key))
                                .uploadId(uploadId)
                                .partNumber(partNumber)
                                .contentMD5(digest),
                        createBody())
                    .eTag());
    parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
    buffer = ByteString.EMPTY;
  }

  private String computeDigest() throws IOException {
    return Md5Utils.md5AsBase64(buffer.newInput());
  }

  private RequestBody createBody() {
    return RequestBody.fromContentProvider(buffer::newInput, buffer.size(), CONTENT_TYPE);
  }
}
