package io.regionstore.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import com.google.rpc.PreconditionFailure;
import com.google.rpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.StatusProto;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text of a query, and the table for which it was prepared. Any gateway can execute it. The id
 * is encoded as an SQL comment, which a gateway of 0.4.0 skips.
 *
 * @param tableId 0 if a gateway of 0.4.0 has prepared the query
 */
record PreparedQuery(long tableId, ByteString text) {
  private static final Pattern PREFIX = Pattern.compile("/\\* table_id=([0-9a-f]{16}) \\*/");

  static PreparedQuery decodeQuery(ByteString encoded) {
    Matcher prefix = PREFIX.matcher(encoded.toString(ISO_8859_1));
    return prefix.lookingAt()
        ? new PreparedQuery(
            Long.parseUnsignedLong(prefix.group(1), 16), encoded.substring(prefix.end()))
        : new PreparedQuery(0, encoded);
  }

  ByteString encodeQuery() {
    return ByteString.copyFromUtf8("/* table_id=%016x */".formatted(tableId)).concat(text);
  }

  /** Google's clients answer this error by preparing the query again. */
  static StatusRuntimeException createExpiryError(String tableName) {
    String message =
        "table '%s' was replaced since the query was prepared; prepare it again"
            .formatted(tableName);
    PreconditionFailure.Builder details = PreconditionFailure.newBuilder();
    details.addViolationsBuilder().setType("PREPARED_QUERY_EXPIRED").setDescription(message);
    return StatusProto.toStatusRuntimeException(
        Status.newBuilder()
            .setCode(Code.FAILED_PRECONDITION_VALUE)
            .setMessage(message)
            .addDetails(Any.pack(details.build()))
            .build());
  }
}
