package io.regionstore.fileservice;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.wire.BarrierResponse;
import io.regionstore.fileservice.wire.BuildRequest;
import io.regionstore.fileservice.wire.BuildResponse;
import io.regionstore.fileservice.wire.CatalogVersionRequest;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.CreateRequest;
import io.regionstore.fileservice.wire.FenceResponse;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.InventoryRequest;
import io.regionstore.fileservice.wire.InventoryResponse;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.fileservice.wire.VerifyRequest;
import io.regionstore.fileservice.wire.VerifyResponse;
import io.regionstore.fileservice.wire.WriterRequest;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The calls that file servers serve. */
public final class FileMethods {
  /** The size of bulk transfers: whole pages, and just below a humongous allocation in G1. */
  public static final int CHUNK_BYTES = 127 * Page.MAX_PAYLOAD_BYTES;

  /** The most copies of one category that a master runs at once. Timeouts allow for that many. */
  public static final int MAX_CONCURRENT_COPIES = 384;

  /** The timeout of the calls that write a log segment. */
  public static final Duration LOG_CALL_TIMEOUT = Duration.ofSeconds(5);

  static final Codec<byte[]> BYTES_CODEC =
      new Codec<>() {
        @Override
        public void encode(byte[] bytes, ByteBuf output) {
          output.writeBytes(bytes);
        }

        @Override
        public int getEncodedBytes(byte[] bytes) {
          return bytes.length;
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
          300, "ProbeFileServer", TrafficClass.CONTROL, NoContent.parser(), ServerStatus.parser());
  public static final RpcMethod<FileRequest, FenceResponse> FENCE =
      RpcMethod.ofProtobuf(
          351, "FenceReplica", TrafficClass.CONTROL, FileRequest.parser(), FenceResponse.parser());
  public static final RpcMethod<CopyRequest, NoContent> COPY =
      defineMethod(352, "CopyReplica", TrafficClass.CONTROL, CopyRequest.parser());
  public static final RpcMethod<BuildRequest, BuildResponse> BUILD =
      RpcMethod.ofProtobuf(
          359, "BuildShard", TrafficClass.CONTROL, BuildRequest.parser(), BuildResponse.parser());
  public static final RpcMethod<FileRequest, NoContent> DELETE =
      defineMethod(353, "DeleteReplica", TrafficClass.CONTROL, FileRequest.parser());

  /** Reports that a replica fails the checksums in its content. Release 0.4.0 lacks it. */
  public static final RpcMethod<FileRequest, NoContent> MARK_DAMAGED =
      defineMethod(385, "MarkReplicaDamaged", TrafficClass.CONTROL, FileRequest.parser());

  /** Fails with {@code NOT_FOUND} or {@code CORRUPTED} if the server lacks any of the bytes. */
  public static final RpcMethod<VerifyRequest, VerifyResponse> VERIFY_CONTENT =
      RpcMethod.ofProtobuf(
          386,
          "VerifyReplicaContent",
          TrafficClass.CONTROL,
          VerifyRequest.parser(),
          VerifyResponse.parser());

  /** Deletes the replica if the catalog, which the server reads itself, does not list it. */
  public static final RpcMethod<FileRequest, NoContent> DELETE_IF_UNLISTED =
      defineMethod(354, "DeleteUnlistedReplica", TrafficClass.BULK, FileRequest.parser());

  public static final RpcMethod<InventoryRequest, InventoryResponse> LIST_REPLICAS =
      RpcMethod.ofProtobuf(
          355,
          "ListReplicas",
          TrafficClass.BULK,
          InventoryRequest.parser(),
          InventoryResponse.parser());

  /** Lists the replica and the shards of one file. Release 0.4.0 lacks it. */
  public static final RpcMethod<FileRequest, InventoryResponse> FIND_REPLICAS =
      RpcMethod.ofProtobuf(
          330, "FindReplicas", TrafficClass.DATA, FileRequest.parser(), InventoryResponse.parser());

  /** Responds once the server has synced this catalog version or a newer one. */
  public static final RpcMethod<CatalogVersionRequest, NoContent> STORE_CATALOG_VERSION =
      defineMethod(
          356, "StoreCatalogVersion", TrafficClass.CONTROL, CatalogVersionRequest.parser());

  public static final RpcMethod<RangeRequest, byte[]> READ_SMALL =
      new RpcMethod<>(306, "ReadSmallRange", TrafficClass.DATA, RangeRequest.CODEC, BYTES_CODEC);
  public static final RpcMethod<RangeRequest, byte[]> READ_BULK =
      new RpcMethod<>(307, "ReadBulkRange", TrafficClass.BULK, RangeRequest.CODEC, BYTES_CODEC);

  /** Has a connection and disk threads of its own, so that it queues behind no compaction. */
  public static final RpcMethod<RangeRequest, byte[]> READ_FOR_REPLAY =
      new RpcMethod<>(308, "ReadLogRange", TrafficClass.REPLAY, RangeRequest.CODEC, BYTES_CODEC);

  /** A bulk read that the source throttles. */
  public static final RpcMethod<RangeRequest, byte[]> READ_FOR_REPAIR =
      new RpcMethod<>(
          309, "ReadRangeForRepair", TrafficClass.BULK, RangeRequest.CODEC, BYTES_CODEC);

  public static final WriterMethods LOG_SEGMENT_WRITER =
      defineWriterMethods(360, "LogSegment", TrafficClass.DATA);
  public static final WriterMethods STORE_FILE_WRITER =
      defineWriterMethods(370, "StoreFile", TrafficClass.BULK);

  /** Appends to a log segment and to its forwarding peers, and responds once two have synced. */
  public static final RpcMethod<AppendRequest, ReplicaProgress> FORWARD_APPEND =
      new RpcMethod<>(
          364, "ForwardAppend", TrafficClass.DATA, AppendRequest.CODEC, ReplicaProgress.CODEC);

  /** The calls of a writer. They share a traffic class, so that they arrive in order. */
  public record WriterMethods(
      RpcMethod<CreateRequest, NoContent> create,
      RpcMethod<AppendRequest, NoContent> append,
      RpcMethod<WriterRequest, BarrierResponse> barrier,
      RpcMethod<WriterRequest, NoContent> finish) {}

  private FileMethods() {}

  /**
   * Returns the methods of {@link DiskBoundCalls}. Releases up to 0.2.0 served each that they had,
   * unbound, at its id minus 50.
   */
  static List<RpcMethod<?, ?>> listDiskBoundMethods() {
    var methods =
        new ArrayList<RpcMethod<?, ?>>(
            List.of(
                FORWARD_APPEND,
                FENCE,
                COPY,
                BUILD,
                DELETE,
                DELETE_IF_UNLISTED,
                MARK_DAMAGED,
                VERIFY_CONTENT,
                LIST_REPLICAS,
                STORE_CATALOG_VERSION));
    for (WriterMethods writer : List.of(LOG_SEGMENT_WRITER, STORE_FILE_WRITER)) {
      methods.addAll(List.of(writer.create(), writer.append(), writer.barrier(), writer.finish()));
    }
    return methods;
  }

  private static WriterMethods defineWriterMethods(
      int firstId, String kindName, TrafficClass trafficClass) {
    return new WriterMethods(
        defineMethod(firstId, "Create" + kindName, trafficClass, CreateRequest.parser()),
        new RpcMethod<>(
            firstId + 1,
            "Append" + kindName,
            trafficClass,
            AppendRequest.CODEC,
            Codec.forConstant(NoContent.getDefaultInstance())),
        RpcMethod.ofProtobuf(
            firstId + 2,
            "Confirm" + kindName,
            trafficClass,
            WriterRequest.parser(),
            BarrierResponse.parser()),
        defineMethod(firstId + 3, "Finish" + kindName, trafficClass, WriterRequest.parser()));
  }

  private static <Q extends MessageLite> RpcMethod<Q, NoContent> defineMethod(
      int id, String name, TrafficClass trafficClass, Parser<Q> requestParser) {
    return RpcMethod.ofProtobuf(id, name, trafficClass, requestParser, NoContent.parser());
  }
}
