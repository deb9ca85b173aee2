package io.regionstore.storage;

/** A decoded part of a store file. */
sealed interface Cacheable permits SortedBlock, BloomFilter, FileSummary {
  long getSizeBytes();
}
