package io.regionstore.storage.columnar;

/** The stored ids of the kinds of field that follow a token's literal. */
final class FieldType {
  /** The token is only its literal. */
  static final int NONE = 0;

  /** See {@link DecimalField}. */
  static final int DECIMAL = 1;

  /** See {@link HexField}. The parameter is the digit count. */
  static final int LOWERCASE_HEX = 2;

  static final int UPPERCASE_HEX = 3;

  /** See {@link BinaryField}. */
  static final int BINARY = 4;

  /** An unsigned varint in its shortest form. */
  static final int VARINT = 5;

  /** Any bytes. The integers are their lengths. Their total length and the bytes follow. */
  static final int BYTES = 6;

  /** As {@link #BYTES}, and each is preceded by its length as a varint. */
  static final int DELIMITED_BYTES = 7;

  static final int ID_BITS = 3;

  private FieldType() {}
}
