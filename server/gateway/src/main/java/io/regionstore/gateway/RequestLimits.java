package io.regionstore.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.regionstore.protocol.FieldCounter;
import io.regionstore.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;

/** The limits that the request of a method must meet before it is parsed. */
record RequestLimits(Descriptor type, int maxSizeBytes, boolean isRowWrite) {
  /** A conditional write has up to 200,000 mutations, and a mutation up to 8 fields. */
  private static final FieldCounter FIELD_COUNTER = new FieldCounter(2_000_000);

  /** Twice the largest mutation of one row. The batches of Google's Java client reach 20 MiB. */
  static final int MAX_DATA_REQUEST_BYTES = 2 * Limits.MAX_MUTATION_BYTES;

  private static final int MAX_CREATE_TABLE_BYTES = 16 << 20;
  private static final int MAX_OTHER_REQUEST_BYTES = 2 << 20;

  static RequestLimits selectLimits(MethodDescriptor<?, ?> method) {
    Descriptor type =
        ((Message) method.parseRequest(InputStream.nullInputStream())).getDescriptorForType();
    return switch (method.getBareMethodName()) {
      case "MutateRow", "MutateRows", "CheckAndMutateRow", "ReadModifyWriteRow" ->
          new RequestLimits(type, MAX_DATA_REQUEST_BYTES, true);
      case "ReadRows" -> new RequestLimits(type, MAX_DATA_REQUEST_BYTES, false);
      case "CreateTable" -> new RequestLimits(type, MAX_CREATE_TABLE_BYTES, false);
      case null, default -> new RequestLimits(type, MAX_OTHER_REQUEST_BYTES, false);
    };
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code request} is malformed or has too many fields. */
  int countFields(ByteString request) {
    try {
      return FIELD_COUNTER.countFields(request.newCodedInput(), type);
    } catch (IOException malformed) {
      throw Statuses.createInvalidArgument("malformed request: " + malformed.getMessage());
    }
  }
}
