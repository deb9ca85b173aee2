package io.regionstore.faulttest.simulation;

import com.google.protobuf.ByteString;
import io.regionstore.backup.BackupStorage;
import io.regionstore.backup.S3Location;
import io.regionstore.backup.StorageProvider;
import io.regionstore.protocol.FileChunks;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One location in an object store, in memory. Its lock is free as soon as another job asks. */
public final class SimulatedObjectStore implements StorageProvider, BackupStorage {
  private record Content(ByteString bytes, String entityTag) {}

  /** What all clusters see. */
  private static final class Location {
    final NavigableMap<String, Content> contentsByKey = new TreeMap<>();
    final Set<BackupStorage.ObjectWriter> incompleteUploads = new HashSet<>();
    final Map<String, Integer> lockGenerationsByKey = new HashMap<>();
  }

  private final List<String> readKeys = new ArrayList<>();
  private final List<Runnable> lateRequests = new ArrayList<>();
  private Location location = new Location();
  private Consumer<String> requestListener = _ -> {};
  private Predicate<String> outageTrigger = _ -> false;
  private boolean isDisconnected;

  /**
   * {@code listener} gets "GET KEY", "LIST PREFIX", "PUT KEY", "DELETE KEY", "ABORT PREFIX" and
   * "LOCK" before, and "COMMITTED KEY" and "DELETED KEY" after.
   */
  public void setRequestListener(Consumer<String> listener) {
    requestListener = listener;
  }

  public void shareLocation(SimulatedObjectStore other) {
    location = other.location;
  }

  /** Fails every request from the first that {@code trigger} accepts. That one stays in transit. */
  public void disconnectAt(Predicate<String> trigger) {
    outageTrigger = trigger;
  }

  public boolean isDisconnected() {
    return isDisconnected;
  }

  /** Ends the outage, and applies the request in transit. */
  public void reconnect() {
    isDisconnected = false;
    outageTrigger = _ -> false;
    lateRequests.forEach(Runnable::run);
    lateRequests.clear();
  }

  public List<String> listKeys(String suffix) {
    return location.contentsByKey.keySet().stream().filter(key -> key.endsWith(suffix)).toList();
  }

  /** Returns the store files that were opened since the last call. */
  public List<String> drainReadFiles() {
    List<String> keys = readKeys.stream().filter(key -> key.endsWith(".store")).toList();
    readKeys.clear();
    return keys;
  }

  public int countIncompleteUploads() {
    return location.incompleteUploads.size();
  }

  public ByteString getBytes(String key) {
    return location.contentsByKey.get(key).bytes;
  }

  public StoredObject putObject(String key, ByteString bytes) {
    String entityTag = Integer.toHexString(FileChunks.computeChecksum(bytes));
    location.contentsByKey.put(key, new Content(bytes, entityTag));
    return new StoredObject(key, bytes.size(), entityTag);
  }

  /** Replaces the content with zeros, and keeps the entity tag. */
  public void corruptSilently(String key) {
    location.contentsByKey.compute(
        key,
        (_, content) ->
            new Content(ByteString.copyFrom(new byte[content.bytes.size()]), content.entityTag));
  }

  @Override
  public BackupStorage openStorage(S3Location location) {
    return this;
  }

  @Override
  public String describeLocation() {
    return "the simulated location";
  }

  @Override
  public String describeObject(String key) {
    return key;
  }

  @Override
  public void listObjects(String prefix, Consumer<StoredObject> consumer) {
    sendRequest("LIST " + prefix, () -> {});
    location
        .contentsByKey
        .subMap(prefix, prefix + "~")
        .forEach(
            (key, content) ->
                consumer.accept(new StoredObject(key, content.bytes.size(), content.entityTag)));
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    sendRequest("GET " + key, () -> {});
    if (!location.contentsByKey.containsKey(key)) {
      throw new NoSuchFileException(key);
    }
    readKeys.add(key);
    return getBytes(key).newInput();
  }

  @Override
  public BackupStorage.ObjectWriter createObject(String key, long maxSizeBytes) {
    var upload = new Upload(key);
    location.incompleteUploads.add(upload);
    return upload;
  }

  @Override
  public void syncObjects(String prefix) {}

  @Override
  public void deleteObjects(List<String> keys) {
    keys.stream()
        .findFirst()
        .ifPresent(
            key ->
                sendRequest("DELETE " + key, () -> keys.forEach(location.contentsByKey::remove)));
    for (String key : keys) {
      location.contentsByKey.remove(key);
      requestListener.accept("DELETED " + key);
    }
  }

  @Override
  public void deleteIncompleteObjects(String prefix, Predicate<String> keyFilter) {
    sendRequest("ABORT " + prefix, location.incompleteUploads::clear);
    location.incompleteUploads.clear();
  }

  @Override
  public BackupStorage.Lock acquireLock(long jobId) {
    return acquireLock(WRITER_LOCK_KEY, jobId);
  }

  @Override
  public BackupStorage.Lock acquireLock(String key, long jobId) {
    sendRequest("LOCK", () -> {});
    int generation = location.lockGenerationsByKey.merge(key, 1, Integer::sum);
    return new BackupStorage.Lock() {
      @Override
      public void renewLease() {
        sendRequest("LOCK", () -> {});
        if (generation != location.lockGenerationsByKey.get(key)) {
          throw new StoreException(ErrorCode.FENCED, "another job has taken the lock");
        }
      }

      @Override
      public void close() {}
    };
  }

  /**
   * Throws unless the request arrives now. {@code lateEffect} runs if it arrives after an outage.
   */
  private void sendRequest(String request, Runnable lateEffect) {
    requestListener.accept(request);
    if (!isDisconnected && outageTrigger.test(request)) {
      isDisconnected = true;
      lateRequests.add(lateEffect);
    }
    if (isDisconnected) {
      throw new StoreException(ErrorCode.UNAVAILABLE, "the request timed out");
    }
  }

  private final class Upload implements BackupStorage.ObjectWriter {
    private final String key;
    private ByteString content = ByteString.EMPTY;
    private boolean isFenced;

    Upload(String key) {
      this.key = key;
    }

    @Override
    public void appendBytes(ByteString bytes) {
      content = content.concat(ByteString.copyFrom(bytes.toByteArray()));
    }

    @Override
    public StoredObject commitObject(String preferredKey) {
      sendRequest("PUT " + key, this::tryComplete);
      StoredObject object =
          tryComplete()
              .orElseThrow(
                  () ->
                      new StoreException(
                          ErrorCode.UNAVAILABLE, "NoSuchUpload or PreconditionFailed"));
      requestListener.accept("COMMITTED " + key);
      return object;
    }

    @Override
    public void commitIfAbsent(BackupStorage.Lock lock) throws IOException {
      lock.renewLease();
      isFenced = true;
      commitObject(key);
    }

    /** As in S3, a small object without a fence is a single request, which no abort cancels. */
    private Optional<StoredObject> tryComplete() {
      boolean isAborted = !location.incompleteUploads.remove(this);
      return isFenced && (isAborted || location.contentsByKey.containsKey(key))
          ? Optional.empty()
          : Optional.of(putObject(key, content));
    }

    @Override
    public void close() {
      if (!isDisconnected) {
        location.incompleteUploads.remove(this);
      }
    }
  }
}
