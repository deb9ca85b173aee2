package io.regionstore.coordinator;

import java.lang.reflect.Field;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import org.jspecify.annotations.Nullable;

/**
 * The votes that ZooKeeper's election has received, with a shorter wait for a better one.
 *
 * <p>Once a quorum agrees, the election waits a fixed 200 ms in case a slower member has a longer
 * log. Safety needs only the quorum. After the loss of a leader, the members that are missing from
 * it are usually dead, and every recovery waits for the election. See
 * journal/decisions/machine-loss.md.
 */
@SuppressWarnings("serial") // It is never serialized.
final class VoteQueue extends LinkedBlockingQueue<FastLeaderElection.Notification> {
  private static final long ZOOKEEPER_FINALIZE_WAIT_MILLIS = 200;
  private static final long FAILOVER_FINALIZE_WAIT_MILLIS = 20;

  private final BooleanSupplier isFailover;

  private VoteQueue(BooleanSupplier isFailover) {
    this.isFailover = isFailover;
  }

  /** Replaces the queue of {@code election}, since ZooKeeper has no option for the wait. */
  static void installQueue(Election election, BooleanSupplier isFailover) {
    try {
      Field field = FastLeaderElection.class.getDeclaredField("recvqueue");
      field.setAccessible(true);
      field.set(election, new VoteQueue(isFailover));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(
          "this version of ZooKeeper has no FastLeaderElection.recvqueue", exception);
    }
  }

  @Override
  public FastLeaderElection.@Nullable Notification poll(long timeout, TimeUnit unit)
      throws InterruptedException {
    return unit.toMillis(timeout) == ZOOKEEPER_FINALIZE_WAIT_MILLIS && isFailover.getAsBoolean()
        ? super.poll(FAILOVER_FINALIZE_WAIT_MILLIS, TimeUnit.MILLISECONDS)
        : super.poll(timeout, unit);
  }
}
