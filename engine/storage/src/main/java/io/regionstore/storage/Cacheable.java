package io.regionstore.storage;

/** A decoded part of a store file. */
sealed interface Cacheable permits SortedBlock, BloomFilter, FileSummary, ExternalValue.Content {
  long getSizeBytes();
}
