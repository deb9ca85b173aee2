package io.regionstore.client;

/** A column family and the rule by which its cells expire. */
public record FamilyDefinition(String name, Retention retention) {}
