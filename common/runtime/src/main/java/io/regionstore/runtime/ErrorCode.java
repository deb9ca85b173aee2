package io.regionstore.runtime;

import java.util.Arrays;

/** Why an operation failed. The numbers are part of the wire protocol. */
public enum ErrorCode {
  /** The request is wrong and had no effect. A retry fails again. */
  INVALID_ARGUMENT(1),
  /** The table, region, file or incarnation does not exist. The request had no effect. */
  NOT_FOUND(2),
  /** The name is taken. The request had no effect. */
  ALREADY_EXISTS(3),
  /** This attempt had no effect. A retry may succeed. */
  UNAVAILABLE(4),
  /** As {@link #UNAVAILABLE}, and no process listens at the address. */
  CONNECTION_REFUSED(5),
  /** The attempt may have taken effect, or may still do so. Every timeout has this code. */
  OUTCOME_UNKNOWN(6),
  /** The caller has lost its right to write. Earlier unacknowledged writes may have persisted. */
  FENCED(7),
  /** Stored data failed its checksum or could not be decoded. */
  CORRUPTED(8),
  /** A defect. The outcome is unknown. */
  INTERNAL(9),
  /** The caller lacks a right. The request had no effect. */
  PERMISSION_DENIED(10),
  /** One side does not accept the other's certificate, or has none. The request had no effect. */
  UNAUTHENTICATED(11);

  private final int number;

  ErrorCode(int number) {
    this.number = number;
  }

  public int getNumber() {
    return number;
  }

  /** Returns the code with {@code number}, or {@link #INTERNAL} if this version has none. */
  public static ErrorCode fromNumber(int number) {
    return Arrays.stream(values()).filter(code -> code.number == number).findAny().orElse(INTERNAL);
  }
}
