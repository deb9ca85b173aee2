package io.regionstore.simulation;

import io.regionstore.rpc.Address;
import io.regionstore.simulation.NetworkRule.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The links between processes, and their faults. Faults apply to addresses, so they outlast a
 * restart.
 *
 * <p>A partition holds messages back, as TCP does by retransmitting, so they can arrive after the
 * partition has healed and long after their timeout.
 */
public final class SimulatedNetwork {
  private record Link(Address source, Address destination) {}

  private final Simulation simulation;
  private final Map<Address, SimulatedProcess> listeners = new LinkedHashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<Address> isolatedAddresses = new HashSet<>();
  private final List<NetworkRule> rules = new ArrayList<>();
  private final List<Runnable> healListeners = new ArrayList<>();
  private long latencyNanos = 50_000;

  SimulatedNetwork(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Sets the least one-way latency. The default is 0.05 ms. */
  public void setLatency(Duration latency) {
    latencyNanos = latency.toNanos();
  }

  /** Blocks the requests and replies that {@code source} sends to {@code destination}. */
  public void partitionOneWay(Address source, Address destination) {
    blockedLinks.add(new Link(source, destination));
  }

  /** Blocks both directions between two addresses. */
  public void partition(Address first, Address second) {
    partitionOneWay(first, second);
    partitionOneWay(second, first);
  }

  /** Blocks all messages between {@code address} and other processes, but no coordination call. */
  public void isolate(Address address) {
    isolatedAddresses.add(address);
  }

  /** Ends the isolation of {@code address} and every partition that involves it. */
  public void heal(Address address) {
    isolatedAddresses.remove(address);
    blockedLinks.removeIf(
        link -> link.source().equals(address) || link.destination().equals(address));
    notifyHealed();
  }

  /** Ends every partition, isolation and rule. */
  public void healAll() {
    isolatedAddresses.clear();
    blockedLinks.clear();
    rules.clear();
    notifyHealed();
  }

  /** Drops the selected messages. Their calls time out, or lose their connection after 10 s. */
  public NetworkRule dropMessages(Predicate<Message> selector) {
    return addRule(new NetworkRule(selector, Optional.empty()));
  }

  /**
   * Delays the selected messages. A delayed request holds up the later ones on its connection until
   * a call times out. The connection is then replaced, and new calls overtake the delayed request.
   */
  public NetworkRule delayMessages(Predicate<Message> selector, Duration delay) {
    return addRule(new NetworkRule(selector, Optional.of(delay)));
  }

  /** Resets every connection from or to {@code address}. Requests in flight may still arrive. */
  public void breakConnections(Address address) {
    for (SimulatedProcess process : listeners.values()) {
      for (Connection connection : process.getTransport().getConnections()) {
        if (process.getAddress().equals(address) || connection.getDestination().equals(address)) {
          connection.sendReset();
        }
      }
    }
  }

  void bindAddress(SimulatedProcess process) {
    SimulatedProcess listener = listeners.putIfAbsent(process.getAddress(), process);
    if (listener != null) {
      throw new IllegalStateException(
          "address=%s is in use by process=%s".formatted(process.getAddress(), listener));
    }
  }

  void releaseAddress(SimulatedProcess process) {
    listeners.remove(process.getAddress());
    for (SimulatedProcess peer : listeners.values()) {
      for (Connection connection : peer.getTransport().getConnections()) {
        if (connection.isAcceptedBy(process)) {
          connection.sendReset();
        }
      }
    }
  }

  @Nullable SimulatedProcess findListener(Address address) {
    return listeners.get(address);
  }

  boolean isBlocked(Address source, Address destination) {
    if (isolatedAddresses.isEmpty() && blockedLinks.isEmpty()) {
      return false;
    }
    return !source.equals(destination)
        && (isolatedAddresses.contains(source)
            || isolatedAddresses.contains(destination)
            || blockedLinks.contains(new Link(source, destination)));
  }

  /** Runs {@code listener} once, when any partition heals. */
  void addHealListener(Runnable listener) {
    healListeners.add(listener);
  }

  long drawLatencyNanos() {
    return simulation.drawLatencyNanos(latencyNanos);
  }

  /** Returns the delay that the rules add to {@code message}, or nothing if it is dropped. */
  Optional<Duration> applyRules(Message message) {
    for (NetworkRule rule : rules) {
      if (rule.tryMatch(message)) {
        return rule.getDelay();
      }
    }
    return Optional.of(Duration.ZERO);
  }

  private NetworkRule addRule(NetworkRule rule) {
    rules.removeIf(NetworkRule::isExhausted);
    rules.add(rule);
    return rule;
  }

  private void notifyHealed() {
    healListeners.forEach(listener -> simulation.scheduleNanos(drawLatencyNanos(), listener));
    healListeners.clear();
  }
}
