package io.regionstore.monitoring.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import io.regionstore.coordination.CoordinatorMessages.MemberReport;
import io.regionstore.coordination.CoordinatorMessages.MemberRequest;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.rpc.Transport;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostCoordinatorTest extends NodeClusterFixture {
  /** The members forget a declaration once another process takes the lost one's position. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void declarationReachesTheRegistry(boolean hasQuorum) {
    COORDINATORS.forEach(this::acceptDeclarations);
    killNode("coordinator-3");
    simulation.getCoordination().setAvailable(hasQuorum);

    await(admin.declareNodeLost("coordinator-3"));
    runForSeconds(30);
    simulation.getCoordination().setAvailable(true);
    runForSeconds(10);

    var registry =
        new NodeRegistry(simulation.startProcess("reader").getContext().coordinationStore());
    assertThat(await(registry.readRecords()))
        .filteredOn(NodeRecord::getIsDeclaredLost)
        .map(record -> record.getIdentity().getName())
        .containsExactly("coordinator-3");
  }

  private void acceptDeclarations(String coordinatorName) {
    Transport transport = processesByName.get(coordinatorName).getContext().transport();
    transport.serve(
        RpcMethod.ofProtobuf(
            401, "GetMemberReport", TrafficClass.CONTROL, Empty.parser(), MemberReport.parser()),
        _ -> completedFuture(MemberReport.newBuilder().addAllMemberNames(COORDINATORS).build()));
    for (int methodId : List.of(402, 403)) {
      transport.serve(
          RpcMethod.ofProtobuf(
              methodId,
              "AcceptDeclaration",
              TrafficClass.CONTROL,
              MemberRequest.parser(),
              Empty.parser()),
          _ -> completedFuture(Empty.getDefaultInstance()));
    }
  }
}
