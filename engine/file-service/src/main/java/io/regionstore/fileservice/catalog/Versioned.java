package io.regionstore.fileservice.catalog;

/** A record of the coordination store, with the version that a compare-and-set expects. */
public record Versioned<T>(T value, int version) {}
