package io.regionstore.protocol;

/** The kinds of packed mutation. See {@link PackedMutations} for their encoding. */
public enum MutationType {
  DELETE_ROW,
  DELETE_FAMILY,
  DELETE_COLUMN,
  SET_CELL,
  RETENTION_VERSION
}
