package io.regionstore.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import io.regionstore.rpc.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPacket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Two processes of member 2 with one address. The old one runs without its guard, as it does when
 * its network returns.
 */
class DuplicateMemberTest extends EnsembleFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(5);

  /** The packet type {@code Leader.FOLLOWERINFO}, which is not public. */
  private static final int FOLLOWERINFO = 11;

  @BeforeEach
  void saveAndStopMemberTwo() throws IOException {
    // With a timeout there is no pin, which would exclude the index of both processes.
    ensemble.setSetting(CoordinatorSettings.ABSENT_MEMBER_TIMEOUT, "600s");
    formEnsemble();
    createRecord("/record");
    ensemble.stopMembers(2);
    ensemble.saveDisk(2);
  }

  @Test
  void admitsNoReplacedProcessAsFollower() throws IOException {
    replaceDiskTwo();
    ensemble.stopMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.restoreDisk(2);

    ensemble.runUnguardedMember(2, () -> assertNotServingFor(OBSERVATION_PERIOD, 2));
  }

  /** With the replacement's log and the highest server id, the old process wins the election. */
  @Test
  void followsNoReplacedProcess() throws IOException {
    replaceDiskTwo();
    ensemble.stopMembers(1);
    createRecord("/later");
    ensemble.stopMembers(2);
    ensemble.updateDiskEpochs(2, record -> record.clearIncarnation().clearKnownIncarnations());

    ensemble.runUnguardedMember(2, () -> assertNotServingFor(OBSERVATION_PERIOD, 0, 2));
  }

  /** Member 2 wins the election, and would admit the replaced process of member 1. */
  @Test
  void followsNoLeaderThatHasMissedReplacement() throws IOException {
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(1);
    ensemble.wipeDisk(1);
    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(1);
    createRecord("/later");
    ensemble.stopMembers(2);
    ensemble.updateDiskEpochs(2, DiskEpochRecord.Builder::clearKnownIncarnations);

    ensemble.runUnguardedMember(2, () -> assertNotServingFor(OBSERVATION_PERIOD, 0, 2));

    ensemble.startMembers(1, 2);
    assertRecovered("/later");
  }

  @Test
  void startsReplacementOnlyAfterReplacedProcessHasLeft() throws IOException {
    runWithConnectedPredecessor(this::assertReplacementDoesNotStart);

    assertRecovered("/record");
  }

  /** The three other members have no connection to the old process, but share its quorum. */
  @Test
  void startsNoReplacementWhileMajorityFollowsLeaderOfReplacedProcess() throws IOException {
    saveAndStopMemberTwoOfFive();

    runWithConnectedPredecessor(
        () -> {
          assertReplacementDoesNotStart();
          try {
            // The leader keeps its quorum, but the calls to it fail.
            ensemble.runWithFailingDiskEpochWrites(
                ensemble.findLeader(), this::assertReplacementDoesNotStart);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
  }

  @Test
  void startsReplacementAfterLeaderOfReplacedProcessHasStopped() throws IOException {
    saveAndStopMemberTwoOfFive();

    runWithConnectedPredecessor(
        () -> {
          assertReplacementDoesNotStart();
          ensemble.stopMembers(ensemble.findLeader());
        });

    ensemble.waitUntilAllServe();
    assertThat(ensemble.hasRecord(2, "/record")).isTrue();
  }

  @Test
  void admitsNoFollowerWhileReplacedProcessIsConnected() throws IOException {
    saveAndStopMemberTwoOfFive();

    runWithConnectedPredecessor(
        () -> {
          int leaderIndex = ensemble.findLeader();
          int followerIndex = leaderIndex == 0 ? 1 : 0;
          ensemble.waitUntilStored(leaderIndex, record -> record.containsKnownIncarnations(2));
          ensemble.stopMembers(followerIndex);
          ensemble.startMembers(followerIndex);
          assertNotServingFor(OBSERVATION_PERIOD, followerIndex);
        });

    ensemble.waitUntilAllServe();
  }

  @Test
  void startsReplacementAfterSnapshotToReplacedProcessHasStalled() throws IOException {
    // The snapshot must exceed the leader's send buffer, which Linux limits to 4 MiB by default.
    for (int index = 0; index < 16; index++) {
      String path = "/large-" + index;
      ensemble.callUntilDefinite(store -> store.create(path, new byte[512 * 1024]));
    }
    try (var socket = new Socket()) {
      requestSnapshotAsMemberTwo(socket);

      replaceDiskTwo();
    }

    assertRecovered("/record");
  }

  @Test
  void keepsReplacedProcessUnreadyUntilRestart() throws IOException {
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(0);
    ensemble.updateDiskEpochs(0, record -> record.putKnownIncarnations(2, 1L << Integer.SIZE));

    ensemble.startMembers(0);

    ensemble.waitUntilUnready(2, "another process with its address has replaced it");
    assertRecordExists("/record");
    assertNotServing(2);
    ensemble.stopMembers(2);
    ensemble.startMembers(2);
    assertRecovered("/record", 2);
  }

  @Test
  void keepsReplacementDataAfterHigherDiskEpochOfReplacedProcess() throws IOException {
    replaceDiskTwo();
    DiskEpochRecord replacement = ensemble.readDiskEpochs(2);
    long oldDiskEpoch = replacement.getDiskEpoch() + 1_000_000;
    ensemble.stopMembers(2);
    ensemble.updateDiskEpochs(
        2,
        record ->
            record
                .clearIncarnation()
                .setDiskEpoch(oldDiskEpoch)
                .setKnownDiskEpochs(2, oldDiskEpoch));
    // The old process reports its disk epoch, and cannot renew its disk without a quorum.
    ensemble.stopMembers(1);
    ensemble.startMembers(2);
    ensemble.waitUntilAwaiting(2, "member-1");
    assertNotServing(2);
    ensemble.stopMembers(2);
    ensemble.updateDiskEpochs(
        2,
        record ->
            record
                .setIncarnation(replacement.getIncarnation())
                .setDiskEpoch(oldDiskEpoch - 1000)
                .setKnownDiskEpochs(2, oldDiskEpoch - 1000));

    ensemble.startMembers(1, 2);

    assertRecovered("/record");
  }

  /** See journal/replaced-coordinator-votes-beside-its-replacement.md. */
  @Test
  @Tag("expected-failure")
  void admitsNoProcessWhoseDirectoryCopyHasJoined() throws IOException {
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(2);

    ensemble.runSavedMember(
        2,
        () -> {
          await().atMost(TIMEOUT).until(() -> ensemble.isServing(2));
          assertThatThrownBy(() -> assertThat(ensemble.isServing(2)).isFalse())
              .isInstanceOf(AssertionError.class);
        });
  }

  /** See journal/replaced-coordinator-votes-beside-its-replacement.md. */
  @Test
  @Tag("expected-failure")
  void keepsReplacementAfterReturnOfPeerWithLostRenewal() throws IOException {
    saveAndStopMemberTwoOfFive();
    ensemble.stopMembers(0);
    long maxFirstIncarnation = (2L << Integer.SIZE) - 1;
    ensemble.updateDiskEpochs(0, record -> record.putKnownIncarnations(2, maxFirstIncarnation));
    replaceDiskTwo();

    ensemble.startMembers(0);

    ensemble.waitUntilUnready(2, "another process with its address has replaced it");
    assertThatThrownBy(() -> assertThat(ensemble.isServing(2)).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  private void saveAndStopMemberTwoOfFive() throws IOException {
    ensemble.stopMembers(0, 1);
    ensemble.restoreDisk(2);
    for (int index = 0; index < 3; index++) {
      ensemble.wipeDisk(index);
    }
    // A slow fsync must not disconnect the old process.
    ensemble.setSetting(CoordinatorSettings.FAILURE_TIMEOUT, "10s");
    formEnsembleOfFive();
    createRecord("/record");
    ensemble.stopMembers(2);
    ensemble.saveDisk(2);
  }

  /** Runs {@code action} after the renewal of the disk, while the old process is in the quorum. */
  private void runWithConnectedPredecessor(Runnable action) throws IOException {
    ensemble.wipeDisk(2);
    ensemble.setDiskHook(
        2,
        _ -> {
          throw new IOException("injected failure that delays the renewal");
        });
    ensemble.startMembers(2);

    ensemble.runSavedMember(
        2,
        () -> {
          ensemble.waitUntilAllServe();
          ensemble.setDiskHook(2, DiskHook.NONE);
          ensemble.waitUntilUnready(2, "PUBLISHING");
          action.run();
        });
  }

  private void assertReplacementDoesNotStart() {
    // A start of ZooKeeper would create the directory.
    await()
        .during(OBSERVATION_PERIOD)
        .atMost(OBSERVATION_PERIOD.multipliedBy(2))
        .until(() -> Files.notExists(getZooKeeperDirectory(2)));
  }

  /** Sends the handshake of a follower without data, and reads up to the start of the snapshot. */
  private void requestSnapshotAsMemberTwo(Socket socket) throws IOException {
    var members = new Ensemble(ensemble.getAddresses(), 2);
    Address leader = members.getQuorumAddress(ensemble.findLeader());
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.connect(new InetSocketAddress(leader.host(), leader.port()));
    var output = BinaryOutputArchive.getArchive(socket.getOutputStream());
    var input = BinaryInputArchive.getArchive(socket.getInputStream());
    output.writeInt(2, "followerIndex");
    output.writeLong(0, "followerIncarnation");
    output.writeLong(0, "minLeaderIncarnation");
    for (int index = 0; index < 5; index++) {
      output.writeLong(0, "knownIncarnation");
    }
    int protocolVersion = 0x10000;
    byte[] learnerInfo =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
            .putLong(members.getServerId(2))
            .putInt(protocolVersion)
            .array();
    var response = new QuorumPacket();
    output.writeRecord(new QuorumPacket(FOLLOWERINFO, 0, learnerInfo, null), "packet");
    input.readRecord(response, "packet");
    output.writeRecord(
        new QuorumPacket(Leader.ACKEPOCH, -1, new byte[Integer.BYTES], null), "packet");
    input.readRecord(response, "packet");
    assertThat(Leader.getPacketType(response.getType())).isEqualTo("SNAP");
  }

  private void replaceDiskTwo() throws IOException {
    ensemble.wipeDisk(2);
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
  }
}
