package io.regionstore.fileservice;

/** A record of the coordination store, with the version that a compare-and-set expects. */
record Versioned<T>(T value, int version) {}
