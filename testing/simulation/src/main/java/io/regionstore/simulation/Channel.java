package io.regionstore.simulation;

import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** One direction of a connection: delivers in order, and waits while its link is blocked. */
final class Channel {
  private record Packet(long arrivalNanos, Runnable delivery) {}

  private final Simulation simulation;
  private final Address source;
  private final Address destination;

  /** While this is not empty, one call of {@link #deliverFirstPacket} is outstanding. */
  private final Queue<Packet> packets = new ArrayDeque<>();

  Channel(Simulation simulation, Address source, Address destination) {
    this.simulation = simulation;
    this.source = source;
    this.destination = destination;
  }

  void send(Duration extraDelay, Runnable delivery) {
    long delayNanos = simulation.getNetwork().drawLatencyNanos() + extraDelay.toNanos();
    packets.add(new Packet(simulation.getNowNanos() + delayNanos, delivery));
    if (packets.size() == 1) {
      simulation.scheduleNanos(delayNanos, this::deliverFirstPacket);
    }
  }

  private void deliverFirstPacket() {
    if (simulation.getNetwork().isBlocked(source, destination)) {
      simulation.getNetwork().addHealListener(this::deliverFirstPacket);
      return;
    }
    Packet packet = packets.remove();
    if (!packets.isEmpty()) {
      simulation.scheduleNanos(
          packets.element().arrivalNanos() - simulation.getNowNanos(), this::deliverFirstPacket);
    }
    packet.delivery().run();
  }
}
