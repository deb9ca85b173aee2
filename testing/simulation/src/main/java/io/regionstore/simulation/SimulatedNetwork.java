package io.regionstore.simulation;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.simulation.NetworkRule.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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

  // In these two, the source is the process that opens the connection.
  private final Set<Link> droppedConnections = new HashSet<>();
  private final Set<Link> refusedConnections = new HashSet<>();

  private final List<Bottleneck> bottlenecks = new ArrayList<>();
  private final Set<Address> isolatedAddresses = new HashSet<>();
  private final List<NetworkRule> rules = new ArrayList<>();
  private final List<Runnable> healListeners = new ArrayList<>();
  private final Map<Integer, UnaryOperator<?>> requestRewritersByMethodId = new HashMap<>();
  private final Map<Integer, UnaryOperator<?>> replyRewritersByMethodId = new HashMap<>();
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

  /**
   * Blocks the requests of {@code client} to {@code server} and their replies, as a firewall that
   * drops packets does. The calls of {@code server} to {@code client} still work.
   */
  public void dropConnections(Address client, Address server) {
    droppedConnections.add(new Link(client, server));
  }

  /**
   * Refuses the new connections of {@code client} to {@code server}, and resets an open one at its
   * next request, as a firewall that rejects packets does. The calls of {@code server} to {@code
   * client} still work.
   */
  public void refuseConnections(Address client, Address server) {
    refusedConnections.add(new Link(client, server));
  }

  /**
   * Makes the links that {@code linkSelector} accepts, by source and destination, share {@code
   * bytesPerSecond} equally among their connections. A link gets the first limit that selects it.
   */
  public void limitBandwidth(BiPredicate<Address, Address> linkSelector, long bytesPerSecond) {
    bottlenecks.add(new Bottleneck(linkSelector, bytesPerSecond));
  }

  /** Blocks all messages between {@code address} and other processes, but no coordination call. */
  public void isolate(Address address) {
    isolatedAddresses.add(address);
  }

  /** Ends the isolation of {@code address} and every partition that involves it. */
  public void heal(Address address) {
    isolatedAddresses.remove(address);
    for (Set<Link> links : List.of(blockedLinks, droppedConnections, refusedConnections)) {
      links.removeIf(link -> link.source().equals(address) || link.destination().equals(address));
    }
    notifyHealed();
  }

  /** Ends every partition, isolation, bandwidth limit and rule. */
  public void healAll() {
    isolatedAddresses.clear();
    blockedLinks.clear();
    droppedConnections.clear();
    refusedConnections.clear();
    bottlenecks.clear();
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

  /**
   * Passes each request of {@code method} through {@code rewriter}, for example to remove a field
   * that an earlier release lacks. It replaces the method's previous rewriter.
   */
  public <Q> void rewriteRequests(RpcMethod<Q, ?> method, UnaryOperator<Q> rewriter) {
    requestRewritersByMethodId.put(method.id(), rewriter);
  }

  /** As {@link #rewriteRequests}, for the replies. */
  public <R> void rewriteReplies(RpcMethod<?, R> method, UnaryOperator<R> rewriter) {
    replyRewritersByMethodId.put(method.id(), rewriter);
  }

  <Q> Q rewriteRequest(RpcMethod<Q, ?> method, Q request) {
    return applyRewriter(requestRewritersByMethodId.get(method.id()), request);
  }

  <R> R rewriteReply(RpcMethod<?, R> method, R reply) {
    return applyRewriter(replyRewritersByMethodId.get(method.id()), reply);
  }

  @SuppressWarnings("unchecked") // The rewriter was registered for the method of the message.
  private static <T> T applyRewriter(@Nullable UnaryOperator<?> rewriter, T message) {
    return rewriter == null ? message : ((UnaryOperator<T>) rewriter).apply(message);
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

  boolean isRefused(Address client, Address server) {
    return !refusedConnections.isEmpty() && refusedConnections.contains(new Link(client, server));
  }

  @Nullable Bottleneck findBottleneck(Address source, Address destination) {
    for (Bottleneck bottleneck : bottlenecks) {
      if (bottleneck.includesLink(source, destination)) {
        return bottleneck;
      }
    }
    return null;
  }

  boolean isBlocked(Address source, Address destination, boolean isReply) {
    if (isolatedAddresses.isEmpty() && blockedLinks.isEmpty() && droppedConnections.isEmpty()) {
      return false;
    }
    return !source.equals(destination)
        && (isolatedAddresses.contains(source)
            || isolatedAddresses.contains(destination)
            || blockedLinks.contains(new Link(source, destination))
            || droppedConnections.contains(
                isReply ? new Link(destination, source) : new Link(source, destination)));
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
