package io.regionstore.gateway;

import com.google.bigtable.v2.Type;
import com.google.bigtable.v2.Value;
import com.google.protobuf.Timestamp;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import java.math.BigDecimal;

/** The types and values of query results. */
final class SqlValues {
  static final Type BYTES_TYPE =
      Type.newBuilder().setBytesType(Type.Bytes.getDefaultInstance()).build();
  static final Type INT64_TYPE =
      Type.newBuilder().setInt64Type(Type.Int64.getDefaultInstance()).build();
  static final Type FLOAT64_TYPE =
      Type.newBuilder().setFloat64Type(Type.Float64.getDefaultInstance()).build();
  static final Type TIMESTAMP_TYPE =
      Type.newBuilder().setTimestampType(Type.Timestamp.getDefaultInstance()).build();
  static final Value NULL = Value.getDefaultInstance();

  private SqlValues() {}

  static Value encodeBytes(byte[] bytes) {
    return Value.newBuilder().setBytesValue(UnsafeByteOperations.unsafeWrap(bytes)).build();
  }

  static Value encodeTimestamp(long micros) {
    return Value.newBuilder()
        .setTimestampValue(
            Timestamp.newBuilder()
                .setSeconds(micros / 1_000_000)
                .setNanos((int) (micros % 1_000_000) * 1_000))
        .build();
  }

  /** Throws {@code OUT_OF_RANGE} if the type cannot hold {@code number}. */
  static Value encodeNumber(BigDecimal number, boolean isInteger) {
    if (isInteger && BigDecimal.valueOf(number.longValue()).compareTo(number) == 0) {
      return Value.newBuilder().setIntValue(number.longValue()).build();
    }
    if (!isInteger && Double.isFinite(number.doubleValue())) {
      return Value.newBuilder().setFloatValue(number.doubleValue()).build();
    }
    throw Status.OUT_OF_RANGE
        .withDescription(
            "the result %s is no %s".formatted(number, isInteger ? "INT64" : "FLOAT64"))
        .asRuntimeException();
  }
}
