package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.QuorumAuthLearner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process out of every quorum once a replacement has started at its address. ZooKeeper
 * cannot distinguish the two, because they have the same server id.
 *
 * <p>Each start or renewal draws a higher incarnation of the member, also on a copy of its disk. A
 * member that has stored it accepts no lower one as its follower or leader, and reports the earlier
 * connections that remain. The replacement starts ZooKeeper after a majority of the others has
 * stored it, and has none. A leader admits no follower while it has one, so the superseded process
 * gains no quorum through it. Neither does it admit a follower that knows a higher incarnation of
 * any member than it does.
 *
 * <pre>
 * header = followerIndex:int32 followerIncarnation:int64 minLeaderIncarnation:int64
 *          knownIncarnation:int64[5]
 * </pre>
 *
 * A follower sends this big-endian header before ZooKeeper's first packet. Thread-safe.
 */
final class IncarnationFence {
  private static final Logger LOGGER = LoggerFactory.getLogger(IncarnationFence.class);
  private static final int MAX_MEMBER_COUNT = 5;
  private static final int HEADER_BYTES = Integer.BYTES + (2 + MAX_MEMBER_COUNT) * Long.BYTES;

  private record Connection(int peerIndex, long minPeerIncarnation, Runnable closeIfExpired) {}

  private final Supplier<DiskEpochRecord> recordSupplier;

  /** Its lock also covers the read of the record, so a report misses no admitted connection. */
  private final Map<Thread, Connection> connectionsByThread = new HashMap<>();

  /** {@code recordSupplier} returns this member's durable record. */
  IncarnationFence(Supplier<DiskEpochRecord> recordSupplier) {
    this.recordSupplier = recordSupplier;
  }

  /** Makes {@code peer} send the header. ZooKeeper has no setter for its only hook before that. */
  void installHeaderWriter(GuardedPeer peer) {
    var writer =
        new QuorumAuthLearner() {
          @Override
          public void authenticate(Socket socket, String hostname) throws IOException {
            // Other threads call the hook for connections to the election port.
            if (Thread.currentThread().equals(peer)) {
              socket.getOutputStream().write(registerLeader(peer, peer.getLeaderIndex()));
            }
          }

          @Override
          public void shutdown() {}
        };
    try {
      Field field = QuorumPeer.class.getDeclaredField("authLearner");
      field.setAccessible(true);
      field.set(peer, writer);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("this version of ZooKeeper has no QuorumPeer.authLearner", exception);
    }
  }

  /**
   * Blocks on the header from {@code socket}, and throws if either side or a connected peer is
   * superseded. {@code isExpired} returns whether ZooKeeper has timed out or shut down {@code
   * handler}.
   */
  void admitFollower(Thread handler, Socket socket, BooleanSupplier isExpired) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    int followerIndex = input.readInt();
    long followerIncarnation = input.readLong();
    long minLeaderIncarnation = input.readLong();
    long[] knownIncarnations = new long[MAX_MEMBER_COUNT];
    for (int index = 0; index < MAX_MEMBER_COUNT; index++) {
      knownIncarnations[index] = input.readLong();
    }
    synchronized (connectionsByThread) {
      DiskEpochRecord record = recordSupplier.get();
      // The response that supersedes this leader can also release its pin, before it has stopped.
      minLeaderIncarnation =
          Math.max(
              minLeaderIncarnation,
              record.getKnownIncarnationsOrDefault(record.getMemberIndex(), 0));
      long minFollowerIncarnation = record.getKnownIncarnationsOrDefault(followerIndex, 0);
      if (followerIncarnation < minFollowerIncarnation
          || record.getIncarnation() < minLeaderIncarnation) {
        throw new IOException(
            ("coordinator %d has incarnation=%x, expected at least %x, and this leader has"
                    + " incarnation=%x, expected at least %x")
                .formatted(
                    followerIndex + 1,
                    followerIncarnation,
                    minFollowerIncarnation,
                    record.getIncarnation(),
                    minLeaderIncarnation));
      }
      checkKnownIncarnations(record, knownIncarnations);
      List<Integer> supersededIndexes = listSupersededIndexes();
      if (!supersededIndexes.isEmpty()) {
        throw new IOException(
            "coordinator %d is refused while a replaced process of coordinator %d is connected"
                .formatted(followerIndex + 1, supersededIndexes.getFirst() + 1));
      }
      var isClosing = new AtomicBoolean();
      Runnable closeIfExpired =
          () -> {
            if (isExpired.getAsBoolean() && !isClosing.getAndSet(true)) {
              Thread.ofPlatform()
                  .daemon()
                  .name("superseded-close")
                  .start(() -> abortSocket(socket));
            }
          };
      connectionsByThread.put(
          handler, new Connection(followerIndex, followerIncarnation, closeIfExpired));
    }
  }

  /** Removes the connection of {@code thread}, if any. The end of a thread does that too. */
  void removeConnection(Thread thread) {
    synchronized (connectionsByThread) {
      connectionsByThread.remove(thread);
    }
  }

  /** Returns the peers whose connection was admitted before their known incarnation. */
  List<Integer> listSupersededIndexes() {
    return listSupersededConnections().stream().map(Connection::peerIndex).toList();
  }

  /**
   * Starts to close the expired connections of superseded followers, because ZooKeeper's write of a
   * snapshot has no timeout. Each is reported until its thread has ended.
   */
  void closeExpiredConnections() {
    listSupersededConnections().forEach(connection -> connection.closeIfExpired().run());
  }

  /** A leader that has missed a renewal would admit the superseded process to the same quorum. */
  private static void checkKnownIncarnations(DiskEpochRecord record, long[] minIncarnations)
      throws IOException {
    for (int index = 0; index < MAX_MEMBER_COUNT; index++) {
      long incarnation = record.getKnownIncarnationsOrDefault(index, 0);
      if (index != record.getMemberIndex() && incarnation < minIncarnations[index]) {
        throw new IOException(
            "this leader knows incarnation=%x of coordinator %d, expected at least %x"
                .formatted(incarnation, index + 1, minIncarnations[index]));
      }
    }
  }

  private static void abortSocket(Socket socket) {
    try (socket) {
      // Otherwise the close of a TLS socket waits for the blocked write.
      socket.setSoLinger(true, 0);
      // A close by ZooKeeper may already wait for that write, and would block a second close.
      socket.shutdownOutput();
    } catch (IOException exception) {
      LOGGER.debug("The close of socket={} failed", socket, exception);
    }
  }

  private List<Connection> listSupersededConnections() {
    synchronized (connectionsByThread) {
      connectionsByThread.keySet().removeIf(thread -> !thread.isAlive());
      DiskEpochRecord record = recordSupplier.get();
      return connectionsByThread.values().stream()
          .filter(
              connection ->
                  connection.minPeerIncarnation()
                      < record.getKnownIncarnationsOrDefault(connection.peerIndex(), 0))
          .toList();
    }
  }

  /** Returns the header for that leader. */
  private byte[] registerLeader(Thread follower, int leaderIndex) {
    synchronized (connectionsByThread) {
      DiskEpochRecord record = recordSupplier.get();
      long minLeaderIncarnation = record.getKnownIncarnationsOrDefault(leaderIndex, 0);
      connectionsByThread.put(
          follower, new Connection(leaderIndex, minLeaderIncarnation, () -> {}));
      ByteBuffer header =
          ByteBuffer.allocate(HEADER_BYTES)
              .putInt(record.getMemberIndex())
              .putLong(record.getIncarnation())
              .putLong(minLeaderIncarnation);
      for (int index = 0; index < MAX_MEMBER_COUNT; index++) {
        header.putLong(record.getKnownIncarnationsOrDefault(index, 0));
      }
      return header.array();
    }
  }
}
