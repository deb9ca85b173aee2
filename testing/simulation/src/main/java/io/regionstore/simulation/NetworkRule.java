package io.regionstore.simulation;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/** Drops or delays the messages that a predicate selects, until it is removed or used up. */
public final class NetworkRule {
  /** A request or reply, travelling from {@code source} to {@code destination}. */
  public record Message(
      Address source,
      Address destination,
      RpcMethod<?, ?> method,
      boolean isReply,
      int byteCount) {}

  private final Predicate<Message> selector;
  private final Optional<Duration> delay;
  private int maxMatchCount = Integer.MAX_VALUE;
  private int matchCount;

  NetworkRule(Predicate<Message> selector, Optional<Duration> delay) {
    this.selector = selector;
    this.delay = delay;
  }

  /** Selects the requests of {@code method}. */
  public static Predicate<Message> matchRequests(RpcMethod<?, ?> method) {
    return message -> !message.isReply() && message.method().id() == method.id();
  }

  /** Selects the replies of {@code method}. */
  public static Predicate<Message> matchReplies(RpcMethod<?, ?> method) {
    return message -> message.isReply() && message.method().id() == method.id();
  }

  /** Ends the rule once it has affected {@code messageCount} messages, and returns it. */
  public NetworkRule limitTo(int messageCount) {
    maxMatchCount = messageCount;
    return this;
  }

  /** Returns the number of messages that the rule has affected. */
  public int getMatchCount() {
    return matchCount;
  }

  /** Ends the rule. Messages that it has delayed stay delayed. */
  public void remove() {
    maxMatchCount = matchCount;
  }

  boolean isExhausted() {
    return matchCount >= maxMatchCount;
  }

  boolean tryMatch(Message message) {
    boolean isMatch = !isExhausted() && selector.test(message);
    if (isMatch) {
      matchCount++;
    }
    return isMatch;
  }

  /** Returns the delay, or nothing if the rule drops messages. */
  Optional<Duration> getDelay() {
    return delay;
  }
}
