package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Codec;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Parses the schemas of a large heartbeat one at a time, and interns their rules. A process that
 * joins gets all schemas in one message, whose plain parse can exceed its heap.
 */
final class HeartbeatCodec implements Codec<HeartbeatRequest> {
  private static final int MAX_PLAIN_BYTES = 1 << 20;

  private final Codec<HeartbeatRequest> codec = Codec.forProtobuf(HeartbeatRequest.parser());

  @Override
  public void encode(HeartbeatRequest message, ByteBuf output) {
    codec.encode(message, output);
  }

  @Override
  public int getEncodedBytes(HeartbeatRequest message) {
    return codec.getEncodedBytes(message);
  }

  @Override
  public HeartbeatRequest decode(ByteBuf input) {
    if (input.readableBytes() <= MAX_PLAIN_BYTES) {
      return codec.decode(input);
    }
    try {
      return parseHeartbeat(
          UnknownFieldSet.parseFrom(CodedInputStream.newInstance(input.nioBuffer())));
    } catch (IOException malformed) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "malformed message: " + malformed.getMessage(), malformed);
    }
  }

  private static HeartbeatRequest parseHeartbeat(UnknownFieldSet fields) throws IOException {
    HeartbeatRequest.Builder request =
        HeartbeatRequest.newBuilder()
            .mergeFrom(
                omitFields(
                    fields,
                    HeartbeatRequest.INITIAL_SCHEMAS_FIELD_NUMBER,
                    HeartbeatRequest.MAP_UPDATE_FIELD_NUMBER))
            .addAllInitialSchemas(
                parseSchemas(fields, HeartbeatRequest.INITIAL_SCHEMAS_FIELD_NUMBER));
    for (ByteString update :
        fields.getField(HeartbeatRequest.MAP_UPDATE_FIELD_NUMBER).getLengthDelimitedList()) {
      UnknownFieldSet updateFields = UnknownFieldSet.parseFrom(update);
      request
          .getMapUpdateBuilder()
          .mergeFrom(omitFields(updateFields, ClusterMapUpdate.SCHEMAS_FIELD_NUMBER))
          .addAllSchemas(parseSchemas(updateFields, ClusterMapUpdate.SCHEMAS_FIELD_NUMBER));
    }
    return request.build();
  }

  private static ByteString omitFields(UnknownFieldSet fields, int... fieldNumbers) {
    UnknownFieldSet.Builder others = fields.toBuilder();
    Arrays.stream(fieldNumbers).forEach(others::clearField);
    return others.build().toByteString();
  }

  private static List<TableSchema> parseSchemas(UnknownFieldSet fields, int fieldNumber)
      throws IOException {
    var schemas = new ArrayList<TableSchema>();
    for (ByteString schema : fields.getField(fieldNumber).getLengthDelimitedList()) {
      schemas.add(RuleInterner.internSchema(TableSchema.parseFrom(schema)));
    }
    return schemas;
  }
}
