package io.regionstore.coordination;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.regionstore.coordination.StoreMessages.FindLeaderResponse;
import io.regionstore.coordination.StoreMessages.StoreOperation;
import io.regionstore.coordination.StoreMessages.StoreOperation.Kind;
import io.regionstore.coordination.StoreMessages.StoreRequest;
import io.regionstore.coordination.StoreMessages.StoreResponse;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import java.time.Duration;

/** The calls with which the leading coordinator serves a {@link CoordinationStore}. */
public final class StoreMethods {
  /**
   * A member that does not lead holds {@link #FIND_LEADER} for this time, and responds as soon as
   * it is elected. Afterwards it relays the call if it has a leader, and fails it otherwise.
   */
  public static final Duration HOLD_TIME = Duration.ofMillis(250);

  private static final Duration MAX_TRANSFER_TIME = Duration.ofSeconds(30);

  public static final RpcMethod<StoreRequest, FindLeaderResponse> FIND_LEADER =
      defineMethod(410, "FindLeader", FindLeaderResponse.parser());

  /** Takes reads and listings, which wait for no disk. */
  public static final RpcMethod<StoreRequest, StoreResponse> READ_RECORDS =
      defineMethod(411, "ReadRecords", StoreResponse.parser());

  public static final RpcMethod<StoreRequest, StoreResponse> WRITE_RECORDS =
      defineMethod(412, "WriteRecords", StoreResponse.parser());

  private StoreMethods() {}

  static boolean isWrite(StoreOperation operation) {
    return operation.getKind() != Kind.READ && operation.getKind() != Kind.LIST;
  }

  private static <R extends MessageLite> RpcMethod<StoreRequest, R> defineMethod(
      int id, String name, Parser<R> responseParser) {
    return RpcMethod.ofProtobuf(
            id, name, TrafficClass.CONTROL, StoreRequest.parser(), responseParser)
        .withMaxExtension(MAX_TRANSFER_TIME);
  }
}
