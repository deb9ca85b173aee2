package io.regionstore.fileservice;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.CreateRequest;
import io.regionstore.fileservice.wire.FenceResponse;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.InventoryRequest;
import io.regionstore.fileservice.wire.InventoryResponse;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.fileservice.wire.WriterRequest;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.Lane;
import io.regionstore.rpc.RpcMethod;

/** The calls that file servers serve. */
public final class FileMethods {
  /** The size of bulk transfers: whole pages, and just below a humongous allocation in G1. */
  public static final int CHUNK_BYTES = 127 * Page.MAX_PAYLOAD_BYTES;

  static final Codec<byte[]> BYTES_CODEC =
      new Codec<>() {
        @Override
        public void encode(byte[] bytes, ByteBuf output) {
          output.writeBytes(bytes);
        }

        @Override
        public byte[] decode(ByteBuf input) {
          byte[] bytes = ByteBufUtil.getBytes(input);
          input.skipBytes(bytes.length);
          return bytes;
        }
      };

  public static final RpcMethod<NoContent, ServerStatus> PROBE =
      RpcMethod.ofProtobuf(
          300, "ProbeFileServer", Lane.CONTROL, NoContent.parser(), ServerStatus.parser());
  public static final RpcMethod<FileRequest, FenceResponse> FENCE =
      RpcMethod.ofProtobuf(
          301, "FenceReplica", Lane.CONTROL, FileRequest.parser(), FenceResponse.parser());
  public static final RpcMethod<CopyRequest, NoContent> COPY =
      defineMethod(302, "CopyReplica", Lane.CONTROL, CopyRequest.parser());
  public static final RpcMethod<FileRequest, NoContent> DELETE =
      defineMethod(303, "DeleteReplica", Lane.CONTROL, FileRequest.parser());

  /** Deletes the replica if the catalog, which the server reads itself, does not list it. */
  public static final RpcMethod<FileRequest, NoContent> DELETE_IF_UNLISTED =
      defineMethod(304, "DeleteUnlistedReplica", Lane.BULK, FileRequest.parser());

  public static final RpcMethod<InventoryRequest, InventoryResponse> LIST_REPLICAS =
      RpcMethod.ofProtobuf(
          305, "ListReplicas", Lane.BULK, InventoryRequest.parser(), InventoryResponse.parser());
  public static final RpcMethod<RangeRequest, byte[]> READ_SMALL =
      new RpcMethod<>(306, "ReadSmallRange", Lane.DATA, RangeRequest.CODEC, BYTES_CODEC);
  public static final RpcMethod<RangeRequest, byte[]> READ_BULK =
      new RpcMethod<>(307, "ReadBulkRange", Lane.BULK, RangeRequest.CODEC, BYTES_CODEC);

  /** Has a connection and disk threads of its own, so that it queues behind no compaction. */
  public static final RpcMethod<RangeRequest, byte[]> READ_FOR_REPLAY =
      new RpcMethod<>(308, "ReadLogRange", Lane.REPLAY, RangeRequest.CODEC, BYTES_CODEC);

  public static final WriterMethods LOG_SEGMENT_WRITER =
      defineWriterMethods(310, "LogSegment", Lane.DATA);
  public static final WriterMethods STORE_FILE_WRITER =
      defineWriterMethods(320, "StoreFile", Lane.BULK);

  /** The calls of a writer. They share a lane, so that they arrive in order. */
  public record WriterMethods(
      RpcMethod<CreateRequest, NoContent> create,
      RpcMethod<AppendRequest, NoContent> append,
      RpcMethod<WriterRequest, NoContent> barrier,
      RpcMethod<WriterRequest, NoContent> finish) {}

  private FileMethods() {}

  private static WriterMethods defineWriterMethods(int firstId, String kindName, Lane lane) {
    return new WriterMethods(
        defineMethod(firstId, "Create" + kindName, lane, CreateRequest.parser()),
        new RpcMethod<>(
            firstId + 1,
            "Append" + kindName,
            lane,
            AppendRequest.CODEC,
            Codec.forProtobuf(NoContent.parser())),
        defineMethod(firstId + 2, "Confirm" + kindName, lane, WriterRequest.parser()),
        defineMethod(firstId + 3, "Finish" + kindName, lane, WriterRequest.parser()));
  }

  private static <Q extends MessageLite> RpcMethod<Q, NoContent> defineMethod(
      int id, String name, Lane lane, Parser<Q> requestParser) {
    return RpcMethod.ofProtobuf(id, name, lane, requestParser, NoContent.parser());
  }
}
