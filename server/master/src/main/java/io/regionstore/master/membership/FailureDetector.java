package io.regionstore.master.membership;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LivenessProbe;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides from missing responses which processes have failed. The active master applies it to the
 * region servers, and a standby to the active master. A wrong verdict costs time, never safety.
 *
 * <p>A peer gets a {@link LivenessProbe} when its response is late by one tick, or in every tick
 * while it is {@linkplain #watchPeer watched}. With {@code master.failure-timeout} as the unit, it
 * has failed once it is
 *
 * <ul>
 *   <li>silent to that probe for 1/8, and to a {@link WitnessInquiry} too, unless the cluster has
 *       several hosts and another peer on its host responds,
 *   <li>silent to that probe for 1, or
 *   <li>without the response for 3, as when an event loop is blocked.
 * </ul>
 *
 * <p>{@link SurvivedDelays} and the {@link PauseTail} raise these timeouts. Time advances by at
 * most two ticks at once, so a pause of this process does not count against its peers. See
 * journal/decisions/health-policy.md.
 */
public final class FailureDetector {
  private static final int TICKS_PER_TIMEOUT = 40;
  private static final int SUSPICION_TICKS = 2;
  private static final int CONFIRMED_SILENCE_TICKS = 5;

  /** An event loop under ordinary load delays some responses by less than this. */
  private static final int SIGNIFICANT_DELAY_TICKS = 3;

  private static final int BLOCKED_TIMEOUT_FACTOR = 3;
  private static final int TAKEOVER_PERIOD_FACTOR = 5;
  private static final int UNUSED_PEER_TIMEOUT_FACTOR = 3;

  /** Below the transport's idle timeout, because a blocked process accepts no new connection. */
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(20);

  /** The owner of a detector. */
  public interface Listener {
    /** Called once per silence, as soon as it is unusually long. Often no verdict follows. */
    void handleSilence(Address address);

    /** Called when a probe fails after a successful one. The process may have exited. */
    void handleDisconnection(Address address);

    /** Called after each tick in which {@link #findFailure} may have a result. */
    void checkFailures();
  }

  private final ProcessContext context;
  private final EventLoop loop;
  private final long timeoutNanos;
  private final long tickNanos;
  private final SurvivedDelays survivedSilences;
  private final SurvivedDelays survivedResponseDelays;
  private final PauseTail pauseTail;
  private final Map<String, Host> hostsByName = new HashMap<>();
  private final Map<Address, Peer> peersByAddress = new LinkedHashMap<>();
  private @Nullable Listener listener;
  private boolean isTickScheduled;
  private long lastTickNanos;
  private long takeoverEndNanos;

  public FailureDetector(ProcessContext context) {
    this.context = context;
    loop = context.environment().getEventLoop();
    timeoutNanos = context.settings().get(MasterSettings.FAILURE_TIMEOUT).toNanos();
    tickNanos = Math.ceilDiv(timeoutNanos, TICKS_PER_TIMEOUT);
    takeoverEndNanos = loop.getMonotonicNanos();
    pauseTail = new PauseTail(loop, timeoutNanos);
    survivedSilences = new SurvivedDelays(loop, timeoutNanos);
    survivedResponseDelays = new SurvivedDelays(loop, timeoutNanos);
  }

  /** Replaces the listener. A term thus continues the observations that it began as a standby. */
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  /**
   * Records a periodic call to {@code address}. A peer that gets none for some time is forgotten.
   */
  public void expectResponse(Address address) {
    keepConnected(address);
    Peer peer = usePeer(address);
    if (!peer.isResponseDue) {
      peer.isResponseDue = true;
      peer.callNanos = peer.lastUseNanos;
    }
    scheduleTick();
  }

  /** Records a response, which announces that the next one may take {@code extension} longer. */
  public void recordResponse(Address address, Duration extension) {
    Peer peer = peersByAddress.get(address);
    if (peer != null) {
      if (peer.unresponsiveNanos >= SIGNIFICANT_DELAY_TICKS * tickNanos) {
        survivedResponseDelays.recordDelay(address, peer.unresponsiveNanos);
      }
      peer.isResponseDue = false;
      peer.isReachedByWitness = false;
      peer.unresponsiveNanos = 0;
      recordLiveness(peer);
      peer.extensionNanos = extension.toNanos();
    }
  }

  /** Keeps {@code address} known, as a witness and with an open connection for probes. */
  void keepConnected(Address address) {
    Peer peer = usePeer(address);
    long intervalNanos = peer.isConnected ? KEEP_ALIVE_INTERVAL.toNanos() : timeoutNanos;
    if (peer.lastUseNanos - peer.lastProbeNanos >= intervalNanos) {
      probePeer(address);
    }
  }

  /**
   * Probes {@code address} in every tick of the next failure timeout, so that the detection of its
   * failure does not wait for a periodic call.
   */
  public void watchPeer(Address address) {
    Peer peer = usePeer(address);
    peer.watchEndNanos = peer.lastUseNanos + timeoutNanos;
    scheduleTick();
  }

  /** Probes {@code address} until it responds. */
  void probePeer(Address address) {
    Peer peer = usePeer(address);
    if (peer.silence == null) {
      beginSilence(peer);
      scheduleTick();
    }
  }

  /**
   * A takeover loads the survivors before they have had any delay. A silence that begins during it
   * therefore has at least half of the failure timeout, so that one verdict does not cause the
   * next.
   */
  void recordTakeover() {
    takeoverEndNanos = loop.getMonotonicNanos() + TAKEOVER_PERIOD_FACTOR * timeoutNanos;
  }

  public void removePeer(Address address) {
    Peer peer = peersByAddress.remove(address);
    if (peer != null && peer.host.peers.remove(peer) && peer.host.peers.isEmpty()) {
      hostsByName.remove(address.host());
    }
  }

  /** Returns whether {@code address} is well on its way to a verdict. */
  public boolean isSuspect(Address address) {
    Peer peer = peersByAddress.get(address);
    return peer != null && isSuspect(peer);
  }

  /** Returns whether {@code address} is suspect, or in a silence that the listener was told of. */
  public boolean isUnusuallyLate(Address address) {
    Peer peer = peersByAddress.get(address);
    return peer != null && (isSuspect(peer) || (peer.silence != null && peer.silence.isReported));
  }

  /** Returns whether a response of {@code address} is overdue by more than {@code duration}. */
  boolean isUnresponsiveFor(Address address, Duration duration) {
    Peer peer = peersByAddress.get(address);
    return peer != null && peer.unresponsiveNanos - peer.extensionNanos > duration.toNanos();
  }

  /** Returns whether any peer responds, which shows that this process is not cut off from all. */
  boolean hasResponsivePeer() {
    return peersByAddress.values().stream().anyMatch(peer -> peer.isConnected && !isSuspect(peer));
  }

  /** Returns whether a witness has reached {@code address} since its last response. */
  boolean isReachedByWitness(Address address) {
    Peer peer = peersByAddress.get(address);
    return peer != null && peer.isReachedByWitness;
  }

  /** Returns whether the last inquiry has found {@code address} silent to a witness too. */
  public boolean isSilenceConfirmed(Address address) {
    Peer peer = peersByAddress.get(address);
    return peer != null
        && peer.silence != null
        && peer.silence.inquiry != null
        && peer.silence.inquiry.findConfirmingWitness() != null;
  }

  /**
   * Returns whether a witness cannot reach {@code address} either, which has refused a connection.
   * A firewall's refusal looks like that of a host on which the process has exited.
   */
  public CompletableFuture<Boolean> confirmRefusal(Address address) {
    Peer peer = usePeer(address);
    List<Address> candidates = listWitnessCandidates(peer);
    List<Address> witnesses = WitnessInquiry.chooseWitnesses(context, address, candidates);
    // If the only survivors are on this host, they are the only possible new owners too.
    return startInquiry(peer, witnesses.isEmpty() ? candidates : witnesses, timeoutNanos)
        .getFirstResult()
        .thenApply(result -> result == WitnessInquiry.Result.NOT_REACHED);
  }

  /** Returns the failure timeout, or more after a delay that most peers have survived. */
  Duration computeSharedTimeout() {
    return Duration.ofNanos(
        Math.max(
            timeoutNanos, survivedResponseDelays.computeSharedTimeoutNanos(peersByAddress.size())));
  }

  /**
   * Returns the least timeout after the delays that most peers have survived. It is mostly zero.
   */
  Duration computeSharedSilenceTimeout() {
    int peerCount = peersByAddress.size();
    return Duration.ofNanos(
        Math.max(
            survivedSilences.computeSharedTimeoutNanos(peerCount),
            survivedResponseDelays.computeSharedTimeoutNanos(peerCount)));
  }

  /**
   * Returns why {@code address} has failed, if it has. With a {@code timeoutFactor} above 1, no
   * verdict takes less than that multiple of the failure timeout.
   */
  public Optional<String> findFailure(Address address, double timeoutFactor) {
    Peer peer = peersByAddress.get(address);
    if (peer == null || !isSuspect(peer)) {
      return Optional.empty();
    }
    Silence silence = peer.silence;
    if (silence != null && silence.durationNanos >= computeSilenceTimeoutNanos(peer, silence)) {
      long silentMillis = silence.durationNanos / 1_000_000;
      Address witness = silence.inquiry == null ? null : silence.inquiry.findConfirmingWitness();
      // The first probe times out after the failure timeout, which clears peer.isConnected.
      boolean wasConnected =
          peer.isConnected || (silence.wasConnected && silence.durationNanos >= timeoutNanos);
      if (witness != null && wasConnected && timeoutFactor <= 1 && !isHostAlive(peer, silence)) {
        return Optional.of("silent for %d ms, also to %s".formatted(silentMillis, witness));
      }
      if (silence.durationNanos - peer.extensionNanos >= timeoutFactor * timeoutNanos) {
        return Optional.of("silent for %d ms".formatted(silentMillis));
      }
    }
    double blockedTimeoutNanos =
        Math.max(
            Math.max(BLOCKED_TIMEOUT_FACTOR, timeoutFactor) * timeoutNanos,
            (double) survivedResponseDelays.computeMinTimeoutNanos(address, peersByAddress.size()));
    return peer.unresponsiveNanos - peer.extensionNanos >= blockedTimeoutNanos
        ? Optional.of("unresponsive for %d ms".formatted(peer.unresponsiveNanos / 1_000_000))
        : Optional.empty();
  }

  private Peer usePeer(Address address) {
    long nowNanos = loop.getMonotonicNanos();
    Peer peer = peersByAddress.computeIfAbsent(address, _ -> createPeer(address, nowNanos));
    peer.lastUseNanos = nowNanos;
    return peer;
  }

  private Peer createPeer(Address address, long nowNanos) {
    Host host = hostsByName.computeIfAbsent(address.host(), _ -> new Host(nowNanos));
    var peer = new Peer(address, host, nowNanos - timeoutNanos);
    host.peers.add(peer);
    return peer;
  }

  /**
   * A process that is silent on a running machine is most likely collecting garbage or waiting for
   * a CPU. A response in the first half of a tick may have been in flight at the machine's failure.
   */
  private boolean isHostAlive(Peer peer, Silence silence) {
    return hostsByName.size() > 1
        && peer.host.lastResponseNanos - silence.startNanos > tickNanos / 2;
  }

  private boolean isSuspect(Peer peer) {
    return (peer.silence != null && peer.silence.isSuspect)
        || peer.unresponsiveNanos > timeoutNanos / 2;
  }

  /** On saturated CPUs, late responses precede the first long silence. */
  private long computeSilenceTimeoutNanos(Peer peer, Silence silence) {
    int peerCount = peersByAddress.size();
    long survivedNanos =
        Math.max(
            survivedSilences.computeMinTimeoutNanos(peer.address, peerCount),
            survivedResponseDelays.computeMinTimeoutNanos(peer.address, peerCount));
    long minTimeoutNanos = Math.max(silence.timeoutNanos, pauseTail.computeMinTimeoutNanos());
    return Math.max(Math.max(minTimeoutNanos, peer.extensionNanos), survivedNanos);
  }

  private boolean isWatched(Peer peer) {
    return loop.getMonotonicNanos() - peer.watchEndNanos < 0;
  }

  /** Ticks run only while a response is outstanding, or a peer is watched. */
  private void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      lastTickNanos = loop.getMonotonicNanos();
      loop.schedule(Duration.ofNanos(tickNanos), this::runTick);
    }
  }

  private void runTick() {
    long stepNanos = Math.min(loop.getMonotonicNanos() - lastTickNanos, 2 * tickNanos);
    long minUseNanos = lastTickNanos - UNUSED_PEER_TIMEOUT_FACTOR * timeoutNanos;
    isTickScheduled = false;
    peersByAddress.values().stream()
        .filter(peer -> peer.lastUseNanos - minUseNanos < 0)
        .toList()
        .forEach(peer -> removePeer(peer.address));
    survivedSilences.ageDelays();
    survivedResponseDelays.ageDelays();
    List<Peer> latePeers =
        peersByAddress.values().stream()
            .filter(it -> it.isResponseDue || it.silence != null || isWatched(it))
            .toList();
    if (!latePeers.isEmpty()) {
      scheduleTick();
      latePeers.forEach(peer -> advancePeer(peer, stepNanos));
    }
    if (listener != null && latePeers.stream().anyMatch(this::isSuspect)) {
      listener.checkFailures();
    }
  }

  private void advancePeer(Peer peer, long stepNanos) {
    peer.unresponsiveNanos +=
        peer.isResponseDue ? Math.min(stepNanos, lastTickNanos - peer.callNanos) : 0;
    Silence silence = peer.silence;
    boolean canProbe = lastTickNanos - peer.lastProbeNanos > 2 * tickNanos;
    if (silence == null) {
      if ((peer.isConnected && isWatched(peer))
          || (canProbe && 2 * peer.unresponsiveNanos >= tickNanos)) {
        beginSilence(peer);
      }
      return;
    }
    silence.durationNanos += Math.clamp(lastTickNanos - silence.startNanos, 0, stepNanos);
    if (silence.probe.isCompletedExceptionally() && canProbe) {
      sendProbe(peer, silence);
    }
    silence.timeoutNanos = computeSilenceTimeoutNanos(peer, silence);
    askWitnessesIfDue(peer, silence);
    silence.isSuspect |=
        silence.durationNanos * CONFIRMED_SILENCE_TICKS >= silence.timeoutNanos * SUSPICION_TICKS;
    if (!silence.isReported && (silence.isSuspect || isUnusual(peer, silence))) {
      reportUnusualSilence(peer, silence);
    }
  }

  /** First probes the other peers of the host, which either fail with it or show that it runs. */
  private void reportUnusualSilence(Peer peer, Silence silence) {
    if (!silence.hasProbedHost && hostsByName.size() > 1 && peer.host.peers.size() > 1) {
      silence.hasProbedHost = true;
      peer.host.peers.stream()
          .filter(other -> other.silence == null && other.isConnected)
          .toList()
          .forEach(this::beginSilence);
    } else if (listener != null
        && (!isHostAlive(peer, silence) || 2 * silence.durationNanos >= timeoutNanos)) {
      silence.isReported = true;
      listener.handleSilence(peer.address);
    }
  }

  /**
   * With the least timeout, the first tick of a silence is unusual unless the peer has recently
   * survived one. Half a tick is the tolerance for late timers.
   */
  private boolean isUnusual(Peer peer, Silence silence) {
    long usualNanos =
        Math.max(
            survivedSilences.getDelayNanos(peer.address),
            silence.timeoutNanos / CONFIRMED_SILENCE_TICKS - tickNanos);
    return silence.durationNanos >= usualNanos + tickNanos / 2;
  }

  /** The first inquiry ends a tick before the timeout. Others follow while the peer is silent. */
  private void askWitnessesIfDue(Peer peer, Silence silence) {
    long inquiryNanos = (CONFIRMED_SILENCE_TICKS - 1) * tickNanos;
    if (silence.durationNanos
            >= Math.max(silence.timeoutNanos - inquiryNanos, silence.nextInquiryNanos)
        && (silence.inquiry == null || silence.inquiry.isFinished())) {
      List<Address> witnesses =
          WitnessInquiry.chooseWitnesses(context, peer.address, listWitnessCandidates(peer));
      silence.inquiry = startInquiry(peer, witnesses, inquiryNanos - tickNanos);
      silence.nextInquiryNanos = silence.durationNanos + timeoutNanos / 4;
    }
  }

  private List<Address> listWitnessCandidates(Peer suspect) {
    return peersByAddress.values().stream()
        .filter(it -> it.isConnected && !it.equals(suspect))
        .filter(it -> it.silence == null || it.silence.durationNanos < tickNanos)
        .map(it -> it.address)
        .toList();
  }

  private WitnessInquiry startInquiry(Peer peer, List<Address> witnesses, long probeTimeoutNanos) {
    var inquiry =
        new WitnessInquiry(context, peer.address, witnesses, Duration.ofNanos(probeTimeoutNanos));
    var _ =
        inquiry
            .getFirstResult()
            .thenAccept(it -> peer.isReachedByWitness = it == WitnessInquiry.Result.REACHED);
    return inquiry;
  }

  private void beginSilence(Peer peer) {
    long nowNanos = loop.getMonotonicNanos();
    boolean isDuringTakeover = nowNanos - takeoverEndNanos < 0;
    peer.silence =
        new Silence(
            nowNanos, isDuringTakeover ? timeoutNanos / 2 : CONFIRMED_SILENCE_TICKS * tickNanos);
    peer.silence.wasConnected = peer.isConnected;
    peer.silence.isInSteadyState =
        !isDuringTakeover && peer.isConnected && peer.extensionNanos == 0;
    sendProbe(peer, peer.silence);
  }

  private void sendProbe(Peer peer, Silence silence) {
    peer.lastProbeNanos = loop.getMonotonicNanos();
    silence.probe =
        LivenessProbe.sendProbe(context.transport(), peer.address, Duration.ofNanos(timeoutNanos));
    Futures.handleOutcome(
        silence.probe,
        (_, failure) -> {
          boolean hasDisconnected = peer.isConnected && failure != null;
          peer.isConnected = failure == null;
          // The caller's own call is refused too, and knows which incarnation that ends.
          if (failure == null) {
            recordLiveness(peer);
          } else if (StoreException.getCode(failure) == ErrorCode.CONNECTION_REFUSED) {
            endSilence(peer);
          }
          if (hasDisconnected && listener != null) {
            listener.handleDisconnection(peer.address);
          }
        });
  }

  private void recordLiveness(Peer peer) {
    peer.host.lastResponseNanos = loop.getMonotonicNanos();
    if (peer.silence != null && peer.silence.isInSteadyState) {
      pauseTail.recordSurvivedSilence(peer.silence.durationNanos);
    }
    endSilence(peer);
  }

  private void endSilence(Peer peer) {
    if (peer.silence != null) {
      survivedSilences.recordDelay(peer.address, peer.silence.durationNanos);
      peer.silence = null;
    }
  }

  private static final class Host {
    final List<Peer> peers = new ArrayList<>();
    long lastResponseNanos;

    Host(long lastResponseNanos) {
      this.lastResponseNanos = lastResponseNanos;
    }
  }

  private static final class Peer {
    final Address address;
    final Host host;
    long lastUseNanos;
    long lastProbeNanos;
    long watchEndNanos;

    /** Whether the last probe that has ended was successful. */
    boolean isConnected;

    boolean isResponseDue;
    boolean isReachedByWitness;

    /** When the first call since the last response was made. */
    long callNanos;

    long unresponsiveNanos;
    long extensionNanos;
    @Nullable Silence silence;

    Peer(Address address, Host host, long lastProbeNanos) {
      this.host = host;
      this.address = address;
      this.lastProbeNanos = lastProbeNanos;
      watchEndNanos = lastProbeNanos;
    }
  }

  /** The time from a probe to the next response of any kind. */
  private static final class Silence {
    final long startNanos;
    CompletableFuture<?> probe = Futures.completedVoid();
    long durationNanos;

    /** It never falls, although the delays that raised it age during the silence. */
    long timeoutNanos;

    boolean wasConnected;

    /** Whether no takeover, start or announced work explains it. */
    boolean isInSteadyState;

    boolean hasProbedHost;
    boolean isReported;
    boolean isSuspect;
    @Nullable WitnessInquiry inquiry;
    long nextInquiryNanos;

    Silence(long startNanos, long timeoutNanos) {
      this.timeoutNanos = timeoutNanos;
      this.startNanos = startNanos;
    }
  }
}
