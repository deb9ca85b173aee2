package io.regionstore.s3;

import io.regionstore.backup.BackupStorage;
import io.regionstore.runtime.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** Backups below a key prefix. The store must have consistent listings and conditional writes. */
record S3Storage(S3Bucket bucket, Duration leaseTimeout) implements BackupStorage {
  /** Stores differ in whether each kind of response quotes an entity tag. */
  static String normalizeEntityTag(String entityTag) {
    return entityTag.replace("\"", "");
  }

  @Override
  public String describeLocation() {
    return "location '" + bucket.location() + "'";
  }

  @Override
  public String describeObject(String key) {
    return bucket.formatUrl(key);
  }

  /** The paginator follows continuation tokens, also after a short or empty page. */
  @Override
  public void listObjects(String prefix, Consumer<StoredObject> consumer) {
    bucket.sendRequest(
        "ListObjectsV2",
        prefix,
        client -> {
          var pages =
              client.listObjectsV2Paginator(
                  request -> request.bucket(bucket.getName()).prefix(bucket.resolveKey(prefix)));
          for (var object : pages.contents()) {
            consumer.accept(
                new StoredObject(
                    bucket.relativizeKey(object.key()),
                    object.size(),
                    normalizeEntityTag(object.eTag())));
          }
          return pages;
        });
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return new S3ObjectReader(bucket, key);
  }

  @Override
  public BackupStorage.ObjectWriter createObject(String key, long maxSizeBytes) {
    return new S3ObjectWriter(bucket, key, maxSizeBytes);
  }

  /** An acknowledged upload is durable. */
  @Override
  public void syncObjects(String prefix) {}

  /** A response with the status 200 can still report an error for each key. */
  @Override
  public void deleteObjects(List<String> keys) {
    List<ObjectIdentifier> objects =
        keys.stream()
            .map(key -> ObjectIdentifier.builder().key(bucket.resolveKey(key)).build())
            .toList();
    List<S3Error> errors =
        bucket.sendRequest(
            "DeleteObjects",
            keys.getFirst(),
            client ->
                client
                    .deleteObjects(
                        request ->
                            request
                                .bucket(bucket.getName())
                                .delete(delete -> delete.objects(objects).quiet(true)))
                    .errors());
    for (S3Error error : errors) {
      if (!"NoSuchKey".equals(error.code())) {
        throw bucket.createError(
            "AccessDenied".equals(error.code())
                ? ErrorCode.PERMISSION_DENIED
                : ErrorCode.UNAVAILABLE,
            "DeleteObjects",
            bucket.relativizeKey(error.key()),
            "%.60s".formatted(error.code()));
      }
    }
  }

  /**
   * The parts of an upload take space, and no listing of objects shows them, until it is aborted.
   */
  @Override
  public void deleteIncompleteObjects(String prefix, Predicate<String> keyFilter) {
    List<MultipartUpload> uploads =
        bucket.sendRequest(
            "ListMultipartUploads",
            prefix,
            client ->
                client
                    .listMultipartUploadsPaginator(
                        request ->
                            request.bucket(bucket.getName()).prefix(bucket.resolveKey(prefix)))
                    .uploads()
                    .stream()
                    .toList());
    for (MultipartUpload upload : uploads) {
      String key = bucket.relativizeKey(upload.key());
      if (keyFilter.test(key)) {
        S3ObjectWriter.abortUpload(bucket, key, upload.uploadId());
      }
    }
  }

  @Override
  public BackupStorage.Lock acquireLock(String key, long jobId) throws IOException {
    return S3Lock.acquireLock(bucket, key, jobId, leaseTimeout, /* mayBeEmpty= */ false);
  }

  @Override
  public BackupStorage.Lock acquireLockForDeletion(String key, long jobId) throws IOException {
    return S3Lock.acquireLock(bucket, key, jobId, leaseTimeout, /* mayBeEmpty= */ true);
  }
}
