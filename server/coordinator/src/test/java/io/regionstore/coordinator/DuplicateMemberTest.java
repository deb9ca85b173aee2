package io.regionstore.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.coordination.CoordinatorMessages.PinRecord;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.QuorumPacket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    // A pin would exclude the index of both processes.
    ensemble.setPinningEnabled(false);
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
    long oldIncarnation = ensemble.readDiskEpochs(2).getIncarnation();
    replaceDiskTwo();
    ensemble.stopMembers(1);
    createRecord("/later");
    ensemble.stopMembers(2);
    ensemble.updateDiskEpochs(
        2, record -> record.setIncarnation(oldIncarnation).putKnownIncarnations(2, oldIncarnation));

    ensemble.runUnguardedMember(2, () -> assertNotServingFor(OBSERVATION_PERIOD, 0, 2));
  }

  /** Member 2 wins the election, and would admit the replaced process of member 1. */
  @Test
  void followsNoLeaderThatHasMissedReplacement() throws IOException {
    ensemble.startMembers(2);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(1);
    long oldIncarnation = ensemble.readDiskEpochs(1).getIncarnation();
    ensemble.wipeDisk(1);
    ensemble.startMembers(1);
    ensemble.waitUntilAllServe();
    ensemble.stopMembers(1);
    createRecord("/later");
    ensemble.stopMembers(2);
    ensemble.updateDiskEpochs(2, record -> record.putKnownIncarnations(1, oldIncarnation));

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
    long oldIncarnation = ensemble.readDiskEpochs(2).getIncarnation();

    runWithConnectedPredecessor(
        () -> {
          int leaderIndex = ensemble.findLeader();
          int followerIndex = leaderIndex == 0 ? 1 : 0;
          ensemble.waitUntilStored(
              leaderIndex, record -> record.getKnownIncarnationsOrThrow(2) > oldIncarnation);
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
    long laterIncarnation = ensemble.readDiskEpochs(2).getIncarnation() + 1;
    ensemble.updateDiskEpochs(0, record -> record.putKnownIncarnations(2, laterIncarnation));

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

  @Test
  void admitsNoProcessWhoseDirectoryCopyHasJoined() throws IOException {
    ensemble.startMembers(2);
    assertRecovered("/record");
    ensemble.stopMembers(2);
    ensemble.waitUntilAllServe();

    ensemble.runSavedMember(2, () -> assertNotServingFor(OBSERVATION_PERIOD, 2));
  }

  @Test
  void admitsNoProcessWhoseDirectoryCopyHasJoinedPinnedQuorum() throws IOException {
    pinQuorumWithoutMemberOne();
    ensemble.stopMembers(2);
    ensemble.saveDisk(2);
    ensemble.startMembers(2);
    createRecord("/later");
    ensemble.stopMembers(2);

    ensemble.runSavedMember(2, () -> assertNotServingFor(OBSERVATION_PERIOD, 0, 2));
  }

  /** Member 1 confirms the disk without a write, and would form a quorum with the original. */
  @Test
  void startsCopyOnlyAfterBothPeersHaveStoredItsIncarnation() throws IOException {
    ensemble.stopMembers(1);
    MemberStatus.Builder status = describeStoppedMember(1);
    long oldIncarnation = ensemble.readDiskEpochs(2).getIncarnation();

    ensemble.runStatusResponder(
        1,
        request ->
            request.getMemberIndex() == 2 && request.getIncarnation() == oldIncarnation
                ? completedFuture(status.build())
                : Futures.fail(ErrorCode.UNAVAILABLE, "injected partition"),
        () -> {
          ensemble.startMembers(2);
          ensemble.waitUntilStored(2, record -> record.getIncarnation() > oldIncarnation);
          assertNotServingFor(OBSERVATION_PERIOD, 0, 2);
        });

    ensemble.startMembers(1);
    assertRecovered("/record");
  }

  /** The copy has passed its check before the original stored the pin. */
  @Test
  void admittedCopyWithoutPinIsOlderThanPinnedOriginal() throws IOException {
    DiskEpochRecord copiedRecord = ensemble.readDiskEpochs(2);
    PinRecord pin = PinRecord.newBuilder().putExcludedDiskEpochs(1, 1).build();

    ensemble.updateDiskEpochFile(2, DiskEpochFile::admitDisk);
    long copyDiskEpoch = ensemble.readDiskEpochs(2).getDiskEpoch();
    ensemble.updateDiskEpochs(2, _ -> copiedRecord.toBuilder());
    ensemble.updateDiskEpochFile(2, file -> file.storePin(pin));

    assertThat(ensemble.readDiskEpochs(2).getDiskEpoch()).isGreaterThan(copyDiskEpoch);
  }

  /**
   * Only member 0 has stored the last incarnation of the lost disk, which has the highest random
   * bits.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsReplacementAfterReturnOfPeerWithLostRenewal(boolean isRenewal) throws IOException {
    saveAndStopMemberTwoOfFive();
    ensemble.stopMembers(0);
    ensemble.updateDiskEpochFile(
        2, isRenewal ? DiskEpochFile::renewDisk : DiskEpochFile::admitDisk);
    long lostIncarnation = ensemble.readDiskEpochs(2).getIncarnation() | 0xffff_ffffL;
    ensemble.updateDiskEpochs(0, record -> record.putKnownIncarnations(2, lostIncarnation));
    if (isRenewal) {
      long minDiskEpochSum = 4 * ((lostIncarnation >>> Integer.SIZE) + 1);
      ensemble.waitUntilStored(
          1,
          record ->
              IntStream.of(0, 1, 3, 4).mapToLong(record::getKnownDiskEpochs).sum()
                  >= minDiskEpochSum);
    }
    replaceDiskTwo();

    ensemble.startMembers(0);

    ensemble.waitUntilStored(0, record -> record.getKnownIncarnationsOrThrow(2) > lostIncarnation);
    ensemble.waitUntilAllServe();
  }

  private void pinQuorumWithoutMemberOne() throws IOException {
    ensemble.restoreDisk(2);
    ensemble.stopMembers(0);
    ensemble.setPinningEnabled(true);
    ensemble.startMembers(0, 2);
    ensemble.waitUntilAllServe();
    stopAndExclude(1);
  }

  private MemberStatus.Builder describeStoppedMember(int index) throws IOException {
    DiskEpochRecord record = ensemble.readDiskEpochs(index);
    return MemberStatus.newBuilder()
        .setMemberIndex(index)
        .setIdentity(record.getIdentity())
        .addAllKnownDiskEpochs(record.getKnownDiskEpochsList())
        .setLogPosition(LogPosition.getDefaultInstance());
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
    output.writeLong(ensemble.readDiskEpochs(2).getIncarnation(), "followerIncarnation");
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
