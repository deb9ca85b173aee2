package io.regionstore.s3;

import io.regionstore.runtime.ErrorCode;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Streams an object. The SDK does not retry a response's body, so this class continues a broken one
 * with a range request. It thereby never reports a lost connection as the end of the object.
 */
final class S3ObjectReader extends InputStream {
  private static final String OPERATION = "GetObject";
  private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 3;

  private final S3Bucket bucket;
  private final String key;
  private final long sizeBytes;
  private final String entityTag;
  private ResponseInputStream<GetObjectResponse> body;
  private long position;

  S3ObjectReader(S3Bucket bucket, String key) throws NoSuchFileException {
    this.bucket = bucket;
    this.key = key;
    body = openBody(bucket, key, GetObjectRequest.builder());
    sizeBytes = body.response().contentLength();
    entityTag = body.response().eTag();
  }

  @Override
  public int read() throws IOException {
    var buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    for (int failureCount = 1; position < sizeBytes; failureCount++) {
      try {
        int count = body.read(buffer, offset, length);
        if (count < 0) {
          throw new EOFException(
              "the body ended after %d of %d bytes".formatted(position, sizeBytes));
        }
        position += count;
        return count;
      } catch (IOException failure) {
        if (failureCount == MAX_CONSECUTIVE_FAILURE_COUNT) {
          throw bucket.createError(ErrorCode.UNAVAILABLE, OPERATION, key, failure.toString());
        }
        body.abort();
        body =
            openBody(
                bucket,
                key,
                GetObjectRequest.builder().range("bytes=" + position + "-").ifMatch(entityTag));
      }
    }
    return -1;
  }

  @Override
  public void close() throws IOException {
    if (position < sizeBytes) {
      // A close would download the remainder.
      body.abort();
    } else {
      body.close();
    }
  }

  private static ResponseInputStream<GetObjectResponse> openBody(
      S3Bucket bucket, String key, GetObjectRequest.Builder request) throws NoSuchFileException {
    request.bucket(bucket.getName()).key(bucket.resolveKey(key));
    return bucket
        .trySendRequest(
            OPERATION, key, S3Bucket::isMissingKey, client -> client.getObject(request.build()))
        .orElseThrow(() -> new NoSuchFileException(bucket.formatUrl(key)));
  }
}
