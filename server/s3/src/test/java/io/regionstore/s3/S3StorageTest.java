package io.regionstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.backup.BackupStorage;
import io.regionstore.backup.S3Location;
import io.regionstore.objectstore.SeaweedServer;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The storage against a real server, behind a proxy that injects the errors which S3 documents. */
@EnabledIf("io.regionstore.objectstore.SeaweedServer#isAvailable")
class S3StorageTest {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final byte[] SMALL = createContent(100_000);
  private static final byte[] LARGE = createContent(2 * S3ObjectWriter.MIN_PART_BYTES + 1);
  private static SeaweedServer server;

  private final S3Location location =
      S3Location.parse("s3://" + SeaweedServer.BUCKET + "/" + UUID.randomUUID());
  private FaultProxy proxy;
  private Path credentialsFile;
  private S3Storage storage;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    server = new SeaweedServer(directory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void openStorage(@TempDir Path directory) throws IOException {
    proxy = new FaultProxy(server.getEndpoint());
    credentialsFile = Files.copy(server.getCredentialsFile(), directory.resolve("credentials"));
    storage = createStorage(proxy.getEndpoint());
  }

  private S3Storage createStorage(String endpoint) {
    var client =
        S3Clients.createClient(
            new S3Configuration(endpoint, "us-east-1", credentialsFile.toString()));
    return new S3Storage(new S3Bucket(() -> client, location), Duration.ofMillis(600));
  }

  @AfterEach
  void closeStorage() {
    storage.bucket().clientSupplier().get().close();
    proxy.close();
    assertThat(proxy.hasUnusedFault()).isFalse();
  }

  @Test
  void reportsTruncatedErrorAsRetryable() throws IOException {
    proxy.injectFault("GET .*/lock", 1, exchange -> exchange.sendResponseHeaders(404, -1));

    assertFailure(() -> storage.acquireLock(1), ErrorCode.UNAVAILABLE, "404");
    storage.acquireLock(1).close();
  }

  @Test
  void listsObjectsWithTheEntityTagsOfTheirUploads() throws IOException {
    var expectedObjects =
        List.of(
            writeObject("files/empty", new byte[0]),
            writeObject("files/large", LARGE),
            writeObject("files/small", SMALL));
    writeObject("other", SMALL);

    assertThat(listObjects("files/")).isEqualTo(expectedObjects);
    assertThat(readObject("files/large")).isEqualTo(LARGE);
  }

  @Test
  void listsAndDeletesMoreObjectsThanOnePage() throws IOException {
    List<String> keys = IntStream.range(0, 1_010).mapToObj("files/%04d"::formatted).toList();
    for (String key : keys) {
      writeObject(key, new byte[0]);
    }
    assertThat(listObjects("files/")).extracting(BackupStorage.StoredObject::key).isEqualTo(keys);

    storage.deleteObjects(keys.subList(0, BackupStorage.MAX_DELETION_COUNT));
    storage.deleteObjects(List.of("absent"));

    assertThat(listObjects("files/")).hasSize(10);
    assertThatThrownBy(() -> readObject(keys.getFirst())).isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void retriesThrottlingAndErrorInsideSuccessfulResponse() throws IOException {
    proxy.injectFault("PUT .*partNumber=2", 2, FaultProxy.respondWithError(503, "SlowDown"));
    proxy.injectFault("POST .*uploadId", 1, FaultProxy.respondWithError(200, "InternalError"));
    proxy.injectFault("GET", 1, FaultProxy.respondWithError(500, "InternalError"));

    writeObject("large", LARGE);

    assertThat(readObject("large")).isEqualTo(LARGE);
  }

  @Test
  void abortsUploadWhosePartIsCorruptedInTransit() {
    proxy.injectFault(
        "PUT .*partNumber=2", 1, proxy.forwardRequest(body -> new byte[body.length], body -> body));

    assertFailure(() -> writeObject("large", LARGE), ErrorCode.UNAVAILABLE, "UploadPart");

    assertThat(listObjects("")).isEmpty();
    assertThat(countUploads()).isZero();
  }

  @Test
  void abortsOnlySelectedUploadsOfCrashedWriters() throws IOException {
    for (String key : List.of("files/a", "files/b", "files/foreign")) {
      appendContent(storage.createObject(key, LARGE.length), LARGE);
    }
    assertThat(countUploads()).isEqualTo(3);

    storage.deleteIncompleteObjects("files/", key -> !key.endsWith("foreign"));

    assertThat(countUploads()).isEqualTo(1);
  }

  @Test
  void continuesTruncatedDownload() throws IOException {
    writeObject("small", SMALL);
    proxy.injectFault(
        "GET", 4, proxy.forwardRequest(body -> body, body -> Arrays.copyOf(body, body.length / 2)));

    assertThat(readObject("small")).isEqualTo(SMALL);
  }

  @Test
  void conditionalCommitNeverReplacesObject() throws IOException {
    commitIfAbsent(SMALL);

    assertFailure(() -> commitIfAbsent(new byte[1]), ErrorCode.UNAVAILABLE, "412");
    assertFailure(() -> commitIfAbsent(LARGE), ErrorCode.UNAVAILABLE, "412");

    assertThat(readObject("manifest")).isEqualTo(SMALL);
    assertThat(countUploads()).isZero();
  }

  @Test
  void commitFailsIfLockWasTakenBeforeUpload() throws IOException {
    BackupStorage.Lock lock = storage.acquireLock(1);
    storage.acquireLock(2).close();

    try (var writer = storage.createObject("manifest", SMALL.length)) {
      appendContent(writer, SMALL);
      assertFailure(() -> writer.commitIfAbsent(lock), ErrorCode.FENCED, "has taken the lock");
    }

    assertThat(listObjects("manifest")).isEmpty();
  }

  @Test
  void commitInTransitHasNoEffectAfterNextHolderAbortsUploads() throws IOException {
    BackupStorage.Lock lock = storage.acquireLock(1);
    var directStorage = createStorage(server.getEndpoint());
    // The one request that makes the object visible, whichever kind of upload it is.
    proxy.injectFault(
        "PUT [^?]*manifest$|POST .*manifest.uploadId",
        1,
        exchange -> {
          directStorage.acquireLock(2).close();
          directStorage.deleteIncompleteObjects("manifest", _ -> true);
          proxy.forwardRequest(body -> body, body -> body).handle(exchange);
        });

    try (var _ = directStorage.bucket().clientSupplier().get();
        var writer = storage.createObject("manifest", SMALL.length)) {
      appendContent(writer, SMALL);
      assertFailure(() -> writer.commitIfAbsent(lock), ErrorCode.UNAVAILABLE, "NoSuchUpload");
    }

    assertThat(listObjects("manifest")).isEmpty();
  }

  @Test
  void lockSurvivesLostResponse() throws IOException {
    proxy.injectFault("PUT .*lock", 1, proxy.forwardRequestWithoutResponse());

    storage.acquireLock(1).renewLease();
  }

  @Test
  void lateDuplicateOfAcquisitionDoesNotReturnLock() throws IOException {
    BackupStorage.Lock lock = storage.acquireLock(1);
    String firstContent = new String(readObject("lock"), UTF_8).replaceFirst("[0-9]+$", "0");
    storage.acquireLock(2).close();

    writeObject("lock", firstContent.getBytes(UTF_8));

    assertFailure(lock::renewLease, ErrorCode.FENCED, "has taken the lock");
  }

  @Test
  void lockInFullStoreLastsUntilAnotherJobTakesIt() throws IOException {
    storage.acquireLock(2).close();
    proxy.injectFault("PUT .*lock", 1, FaultProxy.respondWithError(403, "QuotaExceeded"));

    BackupStorage.Lock lock = storage.acquireLockForDeletion(BackupStorage.WRITER_LOCK_KEY, 1);

    lock.renewLease();
    assertThat(readObject("lock")).isEmpty();
    storage.acquireLock(2).close();
    assertFailure(lock::renewLease, ErrorCode.FENCED, "has taken the lock");
  }

  /** A late duplicate of an empty write could give the lock back after another job has held it. */
  @Test
  void backupTakesNoEmptyLock() throws IOException {
    storage.acquireLock(2).close();
    proxy.injectFault("PUT .*lock", 1, FaultProxy.respondWithError(403, "QuotaExceeded"));

    assertFailure(() -> storage.acquireLock(1), ErrorCode.PERMISSION_DENIED, "QuotaExceeded");
  }

  @Test
  void reportsKeyThatDeletionRejects() {
    proxy.injectFault(
        "POST .*delete",
        1,
        FaultProxy.respondWithXml(
            200,
            "<DeleteResult><Error><Key>%sb</Key><Code>AccessDenied</Code></Error></DeleteResult>"
                .formatted(location.keyPrefix())));

    assertFailure(
        () -> storage.deleteObjects(List.of("a", "b")), ErrorCode.PERMISSION_DENIED, "/b' failed");
  }

  @Test
  void missingBucketIsNoMissingObject() {
    proxy.injectFault("GET", 1, FaultProxy.respondWithError(404, "NoSuchBucket"));

    assertFailure(() -> readObject("small"), ErrorCode.INVALID_ARGUMENT, "NoSuchBucket");
  }

  @Test
  void rereadsCredentialsAndNeverQuotesThem() throws IOException {
    Files.writeString(credentialsFile, "[default]\n" + SeaweedServer.SECRET_KEY);
    assertFailure(() -> listObjects(""), ErrorCode.PERMISSION_DENIED, "gives no credential");
    Files.writeString(
        credentialsFile, SeaweedServer.formatCredentials(SeaweedServer.SECRET_KEY + "x"));
    assertFailure(() -> listObjects(""), ErrorCode.PERMISSION_DENIED, "SignatureDoesNotMatch");
    Files.writeString(
        credentialsFile,
        SeaweedServer.formatCredentials(SeaweedServer.SECRET_KEY).replace("\n", "\r\n"));
    assertThat(listObjects("")).isEmpty();
  }

  @Test
  void readsCredentialsFileWithByteOrderMark() throws IOException {
    Files.writeString(credentialsFile, "\uFEFF" + Files.readString(credentialsFile));

    assertThat(listObjects("")).isEmpty();
  }

  @Test
  void lockFencesHolderThatStoppedRenewing() throws IOException {
    BackupStorage.Lock firstAttempt = storage.acquireLock(1);
    BackupStorage.Lock secondAttempt = storage.acquireLock(1);
    assertFailure(firstAttempt::renewLease, ErrorCode.FENCED, "has taken the lock");

    BackupStorage.Lock otherJob = storage.acquireLock(2);

    assertFailure(secondAttempt::renewLease, ErrorCode.FENCED, "has taken the lock");
    secondAttempt.close();
    otherJob.renewLease();
    otherJob.close();
    assertThat(readObject("lock")).isEmpty();
  }

  @Test
  void lockRejectsOtherJobWhileHolderRenews() throws IOException {
    BackupStorage.Lock lock = storage.acquireLock(1);
    byte[] earlierContent = readObject("lock");
    lock.renewLease();
    proxy.injectFault("GET", 1, proxy.forwardRequest(body -> body, _ -> earlierContent));

    assertFailure(() -> storage.acquireLock(2), ErrorCode.ALREADY_EXISTS, "job 0000000000000001");
    lock.renewLease();
  }

  @Test
  void lockIsNotTakenFromStaleVersion() throws IOException {
    BackupStorage.Lock lock = storage.acquireLock(1);
    proxy.injectFault("GET", 1, FaultProxy.respondWithError(404, "NoSuchKey"));
    assertFailure(() -> storage.acquireLock(2), ErrorCode.UNAVAILABLE, "412");
    proxy.injectFault(
        "GET",
        1,
        exchange -> {
          exchange.getResponseHeaders().add("ETag", "\"d41d8cd98f00b204e9800998ecf8427e\"");
          exchange.sendResponseHeaders(200, -1);
        });
    assertFailure(() -> storage.acquireLock(2), ErrorCode.UNAVAILABLE, "412");
    lock.renewLease();
  }

  private static void assertFailure(
      ThrowingCallable call, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(call)
        .hasMessageContaining(expectedText)
        .hasMessageNotContainingAny(SeaweedServer.ACCESS_KEY, SeaweedServer.SECRET_KEY)
        .hasNoCause()
        .extracting(failure -> StoreException.getCode(failure))
        .isEqualTo(expectedCode);
  }

  private static byte[] createContent(int length) {
    var content = new byte[length];
    new Random(length).nextBytes(content);
    return content;
  }

  private static void appendContent(BackupStorage.ObjectWriter writer, byte[] content)
      throws IOException {
    for (int offset = 0; offset < content.length; offset += CHUNK_BYTES) {
      writer.appendBytes(
          ByteString.copyFrom(content, offset, Math.min(CHUNK_BYTES, content.length - offset)));
    }
  }

  private BackupStorage.StoredObject writeObject(String key, byte[] content) throws IOException {
    try (var writer = storage.createObject(key, content.length)) {
      appendContent(writer, content);
      return writer.commitObject(key);
    }
  }

  private void commitIfAbsent(byte[] content) throws IOException {
    try (var writer = storage.createObject("manifest", content.length)) {
      appendContent(writer, content);
      writer.commitIfAbsent(storage.acquireLock(1));
    }
  }

  private byte[] readObject(String key) throws IOException {
    try (InputStream input = storage.openObject(key)) {
      return input.readAllBytes();
    }
  }

  private List<BackupStorage.StoredObject> listObjects(String prefix) {
    var objects = new ArrayList<BackupStorage.StoredObject>();
    storage.listObjects(prefix, objects::add);
    return objects;
  }

  private int countUploads() {
    return storage
        .bucket()
        .clientSupplier()
        .get()
        .listMultipartUploads(
            request -> request.bucket(location.bucket()).prefix(location.keyPrefix()))
        .uploads()
        .size();
  }
}
