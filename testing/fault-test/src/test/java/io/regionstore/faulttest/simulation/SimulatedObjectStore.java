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
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One location in an object store, in memory. Its lock is free as soon as another job asks. */
public final class SimulatedObjectStore implements StorageProvider, BackupStorage {
  private record Content(ByteString bytes, String entityTag) {}

  private final NavigableMap<String, Content> contentsByKey = new TreeMap<>();
  private final List<String> readKeys = new ArrayList<>();
  private final Set<BackupStorage.ObjectWriter> incompleteUploads = new HashSet<>();
  private Consumer<String> requestListener = _ -> {};
  private int lockGeneration;

  /**
   * {@code listener} gets "GET KEY", "LIST PREFIX" and "PUT KEY" before, and "COMMITTED KEY" and
   * "DELETED KEY" after.
   */
  public void setRequestListener(Consumer<String> listener) {
    requestListener = listener;
  }

  public List<String> listKeys(String suffix) {
    return contentsByKey.keySet().stream().filter(key -> key.endsWith(suffix)).toList();
  }

  /** Returns the store files that were opened since the last call. */
  public List<String> drainReadFiles() {
    List<String> keys = readKeys.stream().filter(key -> key.endsWith(".store")).toList();
    readKeys.clear();
    return keys;
  }

  public int countIncompleteUploads() {
    return incompleteUploads.size();
  }

  public ByteString getBytes(String key) {
    return contentsByKey.get(key).bytes;
  }

  public StoredObject putObject(String key, ByteString bytes) {
    String entityTag = Integer.toHexString(FileChunks.computeChecksum(bytes));
    contentsByKey.put(key, new Content(bytes, entityTag));
    return new StoredObject(key, bytes.size(), entityTag);
  }

  /** Replaces the content with zeros, and keeps the entity tag. */
  public void corruptSilently(String key) {
    contentsByKey.compute(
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
    requestListener.accept("LIST " + prefix);
    contentsByKey
        .subMap(prefix, prefix + "~")
        .forEach(
            (key, content) ->
                consumer.accept(new StoredObject(key, content.bytes.size(), content.entityTag)));
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    requestListener.accept("GET " + key);
    if (!contentsByKey.containsKey(key)) {
      throw new NoSuchFileException(key);
    }
    readKeys.add(key);
    return getBytes(key).newInput();
  }

  @Override
  public BackupStorage.ObjectWriter createObject(String key, long maxSizeBytes) {
    var upload = new Upload(key);
    incompleteUploads.add(upload);
    return upload;
  }

  @Override
  public void syncObjects(String prefix) {}

  @Override
  public void deleteObjects(List<String> keys) {
    for (String key : keys) {
      contentsByKey.remove(key);
      requestListener.accept("DELETED " + key);
    }
  }

  @Override
  public void deleteIncompleteObjects(String prefix, Predicate<String> keyFilter) {
    incompleteUploads.clear();
  }

  @Override
  public BackupStorage.Lock acquireLock(long jobId) {
    int generation = ++lockGeneration;
    return new BackupStorage.Lock() {
      @Override
      public void renewLease() {
        if (generation != lockGeneration) {
          throw new StoreException(ErrorCode.FENCED, "another job has taken the lock");
        }
      }

      @Override
      public void close() {}
    };
  }

  private final class Upload implements BackupStorage.ObjectWriter {
    private final String key;
    private ByteString content = ByteString.EMPTY;

    Upload(String key) {
      this.key = key;
    }

    @Override
    public void appendBytes(ByteString bytes) {
      content = content.concat(ByteString.copyFrom(bytes.toByteArray()));
    }

    @Override
    public StoredObject commitObject(String preferredKey) {
      requestListener.accept("PUT " + key);
      if (!incompleteUploads.remove(this)) {
        throw new StoreException(ErrorCode.UNAVAILABLE, "NoSuchUpload");
      }
      StoredObject object = putObject(key, content);
      requestListener.accept("COMMITTED " + key);
      return object;
    }

    @Override
    public void commitIfAbsent() {
      if (contentsByKey.containsKey(key)) {
        throw new StoreException(ErrorCode.UNAVAILABLE, "PreconditionFailed");
      }
      commitObject(key);
    }

    @Override
    public void close() {
      incompleteUploads.remove(this);
    }
  }
}
