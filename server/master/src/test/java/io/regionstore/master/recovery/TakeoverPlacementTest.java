package io.regionstore.master.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.membership.ServerWeight;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.KeyRange;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TakeoverPlacementTest {
  private final MetadataState state = new MetadataState(1);
  private final TakeoverPlacement placement = new TakeoverPlacement(state);

  /** The servers 10 to 13 share a host, as do 20 to 23 and 30 to 33. */
  private final List<ServerSession> servers =
      LongStream.range(10, 34)
          .filter(id -> id % 10 < 4)
          .mapToObj(id -> createServer(id, "host" + id / 10))
          .toList();

  @Test
  void spreadsConcurrentReplaysOverHostsAlthoughOneIsEmpty() {
    LongStream.of(10, 11, 12, 13, 20, 21, 22, 23).forEach(this::addRegion);

    assertThat(placement.chooseServerIds(servers, 2, 0)).containsExactly(30L, 10L);
    assertThat(placement.chooseServerIds(servers, 1, 1)).containsExactly(20L);
  }

  @Test
  void prefersEmptiestServerOnceEarlierReplaysAreOver() {
    LongStream.of(10, 11, 12, 13, 20, 21, 22, 23, 30).forEach(this::addRegion);

    assertThat(placement.chooseServerIds(servers, 1, 0)).containsExactly(31L);
    assertThat(placement.chooseServerIds(servers, 1, 6_000_000_000L)).containsExactly(31L);
  }

  @Test
  void narrowsFanOutOnceAllHostsAreBusy() {
    List<ServerSession> serversOfOneHost = Collections.nCopies(12, servers.getFirst());

    assertThat(TakeoverPlacement.chooseFanOut(servers, 1)).isEqualTo(4);
    assertThat(TakeoverPlacement.chooseFanOut(servers, 4)).isEqualTo(2);
    assertThat(TakeoverPlacement.chooseFanOut(serversOfOneHost, 1)).isEqualTo(4);
    assertThat(TakeoverPlacement.chooseFanOut(serversOfOneHost, 4)).isEqualTo(1);
  }

  @Test
  void boundsTheReplaysOfOneDenseMachineInALargeCluster() {
    List<ServerSession> manyServers =
        LongStream.range(0, 576).mapToObj(id -> createServer(id, "host" + id / 24)).toList();

    assertThat(TakeoverPlacement.chooseFanOut(manyServers, 24)).isEqualTo(2);
  }

  private static ServerSession createServer(long id, String host) {
    return new ServerSession(
        ServerRecord.newBuilder().setServerId(id).setAddress(host + ":" + (id + 1)).build(),
        new ServerWeight(),
        /* isFromEarlierTerm= */ false,
        0);
  }

  private void addRegion(long ownerId) {
    state.loadRow(
        MetadataRows.of(RecordTransitions.createRegion(ownerId, ownerId, KeyRange.ALL, ownerId)));
  }
}
