package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.coordination.CoordinatorSettings;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Arrays;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;

class OldReleaseTest extends EnsembleFixture {
  @Test
  void rejectsSessionThatAnnouncesNoRelease() throws IOException, InterruptedException {
    formEnsemble();
    createRecord("/record");

    var client = new ZooKeeper(ensemble.getAddresses().getFirst().toString(), 30_000, _ -> {});
    try {
      assertThatThrownBy(
              () ->
                  client.create(
                      "/master", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT))
          .isInstanceOf(KeeperException.class);
    } finally {
      client.close();
    }

    assertThat(ensemble.hasRecord(0, "/master")).isFalse();
  }

  @Test
  void excludesRunningMemberOfOldRelease() throws IOException {
    // Four of five members pin no quorum, which would exclude the fifth too.
    formEnsembleOfFive();
    ensemble.stopMembers(0);
    ensemble.waitUntilAllServe();
    int port = CoordinatorSettings.getRpcAddress(ensemble.getAddresses().getFirst()).port();
    try (var listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout(60_000);
      // A member's second call shows that it has handled the rejection of its first.
      int[] callCounts = new int[5];
      while (Arrays.stream(callCounts).skip(1).anyMatch(count -> count < 2)) {
        callCounts[rejectCall(listener).getMemberIndex()]++;
      }
    }

    ensemble.runUnguardedMember(0, () -> assertNotServing(0));
  }

  @Test
  void storesDiskEpochsInVersionThatOldReleasesReject() throws IOException {
    formEnsemble();
    byte[] content = Files.readAllBytes(ensemble.getDirectory(0).resolve(DiskEpochFile.FILE_NAME));
    assertThat(ByteBuffer.wrap(content).getInt(Integer.BYTES)).isGreaterThan(2);
  }

  /** Responds to one connection as release 0.3.0 does, and returns its request. */
  private static MemberStatus rejectCall(ServerSocket listener) throws IOException {
    try (Socket socket = listener.accept()) {
      var input = new DataInputStream(socket.getInputStream());
      int magic = input.readInt();
      input.skipNBytes(Integer.BYTES); // The version.
      int bodyLength = input.readInt();
      input.skipNBytes(2 * Short.BYTES + Long.BYTES); // The type, method id and call id.
      MemberStatus request = MemberStatus.parseFrom(input.readNBytes(bodyLength));
      byte[] message =
          "unsupported protocol version 3, expected 1 or 2".getBytes(StandardCharsets.UTF_8);
      var response = ByteBuffer.allocate(24 + message.length).putInt(magic).putInt(1);
      // An ERROR frame with INVALID_ARGUMENT and call id 0.
      response.putInt(message.length).putShort((short) 3).putShort((short) 1).putLong(0);
      socket.getOutputStream().write(response.put(message).array());
      return request;
    }
  }
}
