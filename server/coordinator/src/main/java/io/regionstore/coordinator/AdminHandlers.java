package io.regionstore.coordinator;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.protobuf.Empty;
import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorMessages.MemberReport;
import io.regionstore.coordination.CoordinatorMessages.MemberRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A member's side of {@link CoordinatorAdmin}. Confined to the event loop. */
record AdminHandlers(
    Ensemble ensemble, DiskEpochFile diskEpochs, PeerExchange peers, PeerPortProbe portProbe) {
  void serveMethods(Transport transport, Supplier<MemberReport> reportSupplier) {
    transport.serve(
        CoordinatorAdmin.GET_REPORT, _ -> CompletableFuture.completedFuture(reportSupplier.get()));
    transport.serve(
        CoordinatorAdmin.PROBE_PEER_PORTS, request -> portProbe.probePorts(getPeerIndex(request)));
    transport.serve(CoordinatorAdmin.OPEN_QUORUM_PORT, _ -> portProbe.openQuorumPort());
    transport.serve(
        CoordinatorAdmin.VALIDATE_DECLARATION,
        request -> validateDeclaration(getPeerIndex(request)));
    transport.serve(
        CoordinatorAdmin.STORE_DECLARATION,
        request ->
            diskEpochs
                .declareLost(getPeerIndex(request))
                .thenApply(_ -> Empty.getDefaultInstance()));
  }

  /** A lost member that responds again has no usable data until it has rejoined a quorum. */
  private CompletableFuture<Empty> validateDeclaration(int peerIndex) {
    List<String> otherLostNames =
        IntStream.range(0, ensemble.getMemberCount())
            .filter(index -> index != peerIndex && diskEpochs.isDeclaredLost(index))
            .mapToObj(diskEpochs::getMemberName)
            .toList();
    return peers
        .probePeer(peerIndex)
        .thenApply(
            isResponding -> {
              checkArgument(!isResponding, describeRespondingMember(peerIndex));
              checkArgument(
                  otherLostNames.size() < ensemble.getQuorumPeerCount(),
                  ("no majority of coordinators would remain without %1$s, which may hold the only copy of records: the lost %2$s must first rejoin."
                          + " Start %1$s. If its disk is lost too, start it with an empty directory, which discards those records")
                      .formatted(diskEpochs.getMemberName(peerIndex), otherLostNames));
              checkArgument(
                  !EnsembleGrowth.canFormOriginalQuorum(
                      diskEpochs.getRecord(),
                      index -> index == peerIndex || diskEpochs.isDeclaredLost(index)),
                  ("no added coordinator has joined yet, so %1$s and the lost %2$s could form a second quorum with the list of three."
                          + " Start %1$s with the list of five. If its disk is lost too, start it with an empty directory")
                      .formatted(diskEpochs.getMemberName(peerIndex), otherLostNames));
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
