package io.regionstore.backup;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A location that holds the backups of one table: a directory, or a prefix in an object store. Keys
 * are relative to it. All calls but the two descriptions block, and any thread may make them.
 */
public interface BackupStorage {
  /** The most keys in one call of {@link #deleteObjects}. */
  int MAX_DELETION_COUNT = 1_000;

  /** The key of the lock that a job needs to add or remove backups. */
  String WRITER_LOCK_KEY = "lock";

  /**
   * A complete object.
   *
   * @param entityTag what the storage derives from the content, or empty if it has no checksums
   */
  record StoredObject(String key, long sizeBytes, String entityTag) {}

  /** Writes an object, which is invisible until its commit. Without one, a close discards it. */
  interface ObjectWriter extends Closeable {
    void appendBytes(ByteString bytes) throws IOException;

    /** A storage that can rename gives the object {@code preferredKey}. Another keeps its key. */
    StoredObject commitObject(String preferredKey) throws IOException;

    /**
     * Commits durably, or throws {@code UNAVAILABLE} if an object has the key. However late the
     * request arrives, it has no effect once a later holder of {@code lock} has called {@link
     * #deleteIncompleteObjects}.
     */
    void commitIfAbsent(Lock lock) throws IOException;
  }

  /** The exclusive right to a key. */
  interface Lock extends Closeable {
    /**
     * Returns if no other job has held the lock since this one took it, or throws {@code FENCED}.
     */
    void renewLease() throws IOException;
  }

  /** Returns the kind and name of the location, for messages. */
  String describeLocation();

  /** Returns the path or URL of an object. */
  String describeObject(String key);

  /** Passes each object whose key starts with {@code prefix} to {@code consumer}, in any order. */
  void listObjects(String prefix, Consumer<StoredObject> consumer) throws IOException;

  /** Throws {@link java.nio.file.NoSuchFileException} if the object is absent. */
  InputStream openObject(String key) throws IOException;

  /** {@code maxSizeBytes} is an upper bound on the object's size. */
  ObjectWriter createObject(String key, long maxSizeBytes) throws IOException;

  /** Makes the commits of the objects below {@code prefix}, which ends with a slash, durable. */
  void syncObjects(String prefix) throws IOException;

  /** Deletes those of {@code keys} that exist, durably. */
  void deleteObjects(List<String> keys) throws IOException;

  /** Discards the uncommitted objects whose keys have {@code prefix} and pass {@code keyFilter}. */
  void deleteIncompleteObjects(String prefix, Predicate<String> keyFilter) throws IOException;

  /** Throws if another job holds the lock. An earlier attempt of the same job loses it. */
  Lock acquireLock(String key, long jobId) throws IOException;

  /**
   * As {@link #acquireLock(String, long)}, for a pruning. It also works in a full store, and on the
   * lock of another user's reader. It does not prove that no backup has committed in between.
   */
  default Lock acquireLockForDeletion(String key, long jobId) throws IOException {
    return acquireLock(key, jobId);
  }

  default Lock acquireLock(long jobId) throws IOException {
    return acquireLock(WRITER_LOCK_KEY, jobId);
  }

  /** Returns what the holder of the lock {@code key} does to a location, for messages. */
  static String describeLockUse(String key) {
    return key.equals(WRITER_LOCK_KEY) ? "writing to" : "reading from";
  }
}
