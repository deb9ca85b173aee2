package io.regionstore.coordination;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.protobuf.Empty;
import io.regionstore.coordination.CoordinatorMessages.MemberReport;
import io.regionstore.coordination.CoordinatorMessages.MemberRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A member's side of {@link CoordinatorAdmin}. Confined to the event loop. */
record AdminHandlers(Ensemble ensemble, DiskEpochFile diskEpochs, PeerExchange peers) {
  static final RpcMethod<Empty, MemberReport> GET_REPORT =
      RpcMethod.ofProtobuf(
          401, "GetMemberReport", TrafficClass.CONTROL, Empty.parser(), MemberReport.parser());
  static final RpcMethod<MemberRequest, Empty> VALIDATE_DECLARATION =
      RpcMethod.ofProtobuf(
          402, "ValidateDeclaration", TrafficClass.CONTROL, MemberRequest.parser(), Empty.parser());
  static final RpcMethod<MemberRequest, Empty> STORE_DECLARATION =
      RpcMethod.ofProtobuf(
          403, "StoreDeclaration", TrafficClass.CONTROL, MemberRequest.parser(), Empty.parser());

  void serveMethods(Transport transport, Supplier<MemberReport> reportSupplier) {
    transport.serve(GET_REPORT, _ -> CompletableFuture.completedFuture(reportSupplier.get()));
    transport.serve(VALIDATE_DECLARATION, request -> validateDeclaration(getPeerIndex(request)));
    transport.serve(
        STORE_DECLARATION,
        request ->
            diskEpochs
                .declareLost(getPeerIndex(request))
                .thenApply(_ -> Empty.getDefaultInstance()));
  }

  private CompletableFuture<Empty> validateDeclaration(int peerIndex) {
    List<Integer> otherLostIndexes =
        diskEpochs.listLostPeers().stream().filter(index -> index != peerIndex).toList();
    return peers
        .probePeer(peerIndex)
        .thenCombine(
            Futures.collectAll(otherLostIndexes.stream().map(peers::probePeer).toList()),
            (isResponding, otherProbeResults) -> {
              checkArgument(!isResponding, describeRespondingMember(peerIndex));
              checkArgument(
                  Collections.frequency(otherProbeResults, false) < ensemble.getQuorumPeerCount(),
                  "no majority of coordinators would remain without %s: first replace %s"
                      .formatted(
                          diskEpochs.getMemberName(peerIndex),
                          otherLostIndexes.stream().map(diskEpochs::getMemberName).toList()));
              return Empty.getDefaultInstance();
            });
  }

  private int getPeerIndex(MemberRequest request) {
    int index =
        ensemble.members().stream().map(Address::toString).toList().indexOf(request.getAddress());
    checkArgument(
        index >= 0,
        "%s is not in coordinators=%s".formatted(request.getAddress(), ensemble.formatMembers()));
    checkArgument(index != ensemble.ownIndex(), describeRespondingMember(index));
    return index;
  }

  private String describeRespondingMember(int index) {
    return "coordinator %s responds, so it cannot be declared lost"
        .formatted(diskEpochs.getMemberName(index));
  }
}
