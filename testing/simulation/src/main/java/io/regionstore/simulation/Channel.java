package io.regionstore.simulation;

import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** One direction of a connection: delivers in order, and waits while its link is blocked. */
final class Channel {
  private record Packet(long arrivalNanos, int byteCount, Runnable delivery) {}

  private final Simulation simulation;
  private final Address source;
  private final Address destination;
  private final boolean isReplyChannel;

  /** While this is not empty, one call of {@link #deliverFirstPacket} is outstanding. */
  private final Queue<Packet> packets = new ArrayDeque<>();

  /** The bytes of the first packet that have passed a {@link Bottleneck}. */
  private int transmittedByteCount;

  private long transferNanos;

  Channel(Simulation simulation, Address source, Address destination, boolean isReplyChannel) {
    this.isReplyChannel = isReplyChannel;
    this.simulation = simulation;
    this.source = source;
    this.destination = destination;
  }

  void send(Duration extraDelay, int byteCount, Runnable delivery) {
    long delayNanos = simulation.getNetwork().drawLatencyNanos() + extraDelay.toNanos();
    packets.add(new Packet(simulation.getNowNanos() + delayNanos, byteCount, delivery));
    if (packets.size() == 1) {
      simulation.scheduleNanos(delayNanos, this::deliverFirstPacket);
    }
  }

  /** Returns the total time that packets have spent in a {@link Bottleneck}. */
  long getTransferNanos() {
    return transferNanos;
  }

  private void deliverFirstPacket() {
    if (simulation.getNetwork().isBlocked(source, destination, isReplyChannel)) {
      simulation.getNetwork().addHealListener(this::deliverFirstPacket);
      return;
    }
    Bottleneck bottleneck = simulation.getNetwork().findBottleneck(source, destination);
    int segmentBytes =
        Math.min(packets.element().byteCount() - transmittedByteCount, Bottleneck.SEGMENT_BYTES);
    if (bottleneck != null && segmentBytes > 0) {
      transmittedByteCount += segmentBytes;
      long segmentNanos = bottleneck.transmitBytes(segmentBytes, simulation.getNowNanos());
      transferNanos += segmentNanos;
      simulation.scheduleNanos(segmentNanos, this::deliverFirstPacket);
      return;
    }
    transmittedByteCount = 0;
    Packet packet = packets.remove();
    if (!packets.isEmpty()) {
      simulation.scheduleNanos(
          packets.element().arrivalNanos() - simulation.getNowNanos(), this::deliverFirstPacket);
    }
    packet.delivery().run();
  }
}
