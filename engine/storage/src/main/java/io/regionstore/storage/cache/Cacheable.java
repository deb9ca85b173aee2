package io.regionstore.storage.cache;

/** A decoded part of a store file. */
public interface Cacheable {
  long getSizeBytes();
}
