package io.regionstore.faulttest.injection;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Applies the plan's links to one node's calls and to their responses. Each link delivers in order,
 * also after a call's timeout. Confined to the event loop.
 */
public final class FaultyNetwork {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final Duration COORDINATION_TIMEOUT = Duration.ofSeconds(3);
  private static final Codec<byte[]> BYTES_CODEC =
      new Codec<>() {
        @Override
        public void encode(byte[] message, ByteBuf output) {
          output.writeBytes(message);
        }

        @Override
        public byte[] decode(ByteBuf input) {
          return ByteBufUtil.getBytes(input);
        }
      };

  private final String node;
  private final EventLoop loop;
  private final Supplier<FaultPlan> plan;
  private final Map<List<String>, DelayQueue> queues = new HashMap<>();

  public FaultyNetwork(String node, EventLoop loop, Supplier<FaultPlan> plan) {
    this.node = node;
    this.loop = loop;
    this.plan = plan;
  }

  public Transport wrapTransport(Transport transport) {
    return new Transport() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        String peer = address.toString();
        if (getQueue(node, peer).isClear()) {
          return callPeer(peer, timeout, () -> transport.call(address, method, request, timeout));
        }
        // The caller may reuse the request's memory as soon as this method returns.
        ByteBuf buffer = Unpooled.buffer();
        method.requestCodec().encode(request, buffer);
        byte[] bytes = BYTES_CODEC.decode(buffer);
        var bytesMethod =
            new RpcMethod<>(
                method.id(),
                method.name(),
                method.trafficClass(),
                BYTES_CODEC,
                method.responseCodec(),
                method.options());
        return callPeer(peer, timeout, () -> transport.call(address, bytesMethod, bytes, timeout));
      }

      @Override
      public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        transport.serve(method, handler);
      }
    };
  }

  CoordinationStore wrapCoordinationStore(CoordinationStore store) {
    return new CoordinationStore() {
      @Override
      public CompletableFuture<Optional<VersionedRecord>> read(String path) {
        return callStore(() -> store.read(path));
      }

      @Override
      public CompletableFuture<Boolean> create(String path, byte[] value) {
        return callStore(() -> store.create(path, value));
      }

      @Override
      public CompletableFuture<Boolean> compareAndSet(
          String path, int expectedVersion, byte[] value) {
        return callStore(() -> store.compareAndSet(path, expectedVersion, value));
      }

      @Override
      public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
        return callStore(() -> store.delete(path, expectedVersion));
      }

      @Override
      public CompletableFuture<List<String>> listChildren(String path) {
        return callStore(() -> store.listChildren(path));
      }
    };
  }

  private <R> CompletableFuture<R> callStore(Supplier<CompletableFuture<R>> call) {
    return callPeer(FaultPlan.COORDINATION, COORDINATION_TIMEOUT, call);
  }

  private <R> CompletableFuture<R> callPeer(
      String peer, Duration timeout, Supplier<CompletableFuture<R>> call) {
    var result = new CompletableFuture<R>();
    long deadlineNanos = loop.getMonotonicNanos() + timeout.toNanos();
    Runnable startTimer =
        () ->
            loop.schedule(
                Duration.ofNanos(Math.max(0, deadlineNanos - loop.getMonotonicNanos())),
                () ->
                    result.completeExceptionally(
                        new StoreException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "no response from %s within %s".formatted(peer, timeout))));
    Consumer<Runnable> respond = completion -> getQueue(peer, node).deliver(completion, startTimer);
    getQueue(node, peer)
        .deliver(
            () ->
                Futures.handleOutcome(
                    Futures.invoke(call),
                    value -> respond.accept(() -> result.complete(value)),
                    failure -> respond.accept(() -> result.completeExceptionally(failure))),
            startTimer);
    return result;
  }

  private DelayQueue getQueue(String source, String target) {
    return queues.computeIfAbsent(List.of(source, target), _ -> new DelayQueue(source, target));
  }

  private record Message(long sendNanos, Runnable delivery) {}

  private final class DelayQueue {
    private final String source;
    private final String target;
    private final Queue<Message> messages = new ArrayDeque<>();

    DelayQueue(String source, String target) {
      this.source = source;
      this.target = target;
    }

    boolean isClear() {
      return messages.isEmpty() && plan.get().findDelayMillis(source, target) == 0;
    }

    void deliver(Runnable delivery, Runnable delayListener) {
      if (isClear()) {
        delivery.run();
        return;
      }
      delayListener.run();
      if (messages.isEmpty()) {
        loop.schedule(POLL_INTERVAL, this::deliverDueMessages);
      }
      messages.add(new Message(loop.getMonotonicNanos(), delivery));
    }

    private void deliverDueMessages() {
      long dueNanos =
          loop.getMonotonicNanos() - plan.get().findDelayMillis(source, target) * 1_000_000L;
      while (!messages.isEmpty() && messages.element().sendNanos() <= dueNanos) {
        // Removed only afterwards, so that a message that the delivery sends joins this pass.
        messages.element().delivery().run();
        messages.remove();
      }
      if (!messages.isEmpty()) {
        loop.schedule(POLL_INTERVAL, this::deliverDueMessages);
      }
    }
  }
}
