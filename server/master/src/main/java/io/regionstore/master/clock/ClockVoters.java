package io.regionstore.master.clock;

import com.google.protobuf.Empty;
import io.regionstore.coordination.WallClockReading;
import io.regionstore.coordination.WallClockService;
import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.master.store.BootClockSample;
import io.regionstore.master.store.ClockVoter;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.HeartbeatResponse;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.PeerClocks;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The durable set of processes whose hosts vote on cluster time, and their recent clock readings.
 *
 * <p>Every file server, region server and once active master is a voter. It stays one while it is
 * down, until {@link #removeVoter}: a timeout would turn the remaining minority into a majority. A
 * host has one vote, because its processes share a clock.
 */
public final class ClockVoters {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Heartbeats carry no boot clock. */
  private static final Duration BOOT_CLOCK_POLL_INTERVAL = Duration.ofSeconds(20);

  private static final Duration BOOT_CLOCK_RETRY_INTERVAL = Duration.ofSeconds(1);

  /** Older readings do not count, so that clock errors at different times form no majority. */
  static final Duration MAX_SAMPLE_AGE = Duration.ofMillis(1500);

  private record Sample(ClockBounds bounds, long sendNanos) {}

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final FileServiceClient fileService;
  private final BootClocks bootClocks;
  private final PauseDetector heartbeatPauses = new PauseDetector();
  private final PauseDetector pollPauses = new PauseDetector();

  /** These readings include the hosts' suspends. */
  private final PauseDetector bootClockPauses = new PauseDetector();

  private final PeerClocks peerClocks = new PeerClocks();
  private final Map<String, Sample> samplesByName = new HashMap<>();
  private final Map<String, PeerClocks.Reading> peerReadingsByName = new HashMap<>();
  private final Map<String, Long> pollNanosByName = new HashMap<>();

  /** The processes whose last poll has succeeded. */
  private final Set<String> namesWithBootClock = new HashSet<>();

  /** When a heartbeat last showed a pause of this machine. */
  private long lastPauseNanos = Long.MIN_VALUE;

  /**
   * The proved lag that stated times have refuted. The stored readings of late processes keep it.
   */
  private long refutedLagMicros;

  private List<ServerRecord> addedRegionServers = List.of();

  public ClockVoters(MasterTerm term, MetadataStore store, FileServiceClient fileService) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.fileService = fileService;
    this.bootClocks = new BootClocks(term.getContext().environment()::readBootClock);
  }

  /**
   * Creates the set if the metadata has none, in one commit. It includes the file servers that are
   * down: the catalog is the only record of hosts whose region servers have been declared dead.
   */
  CompletableFuture<Void> initializeVoters() {
    // A server that is declared dead during the discovery leaves the state.
    List<ServerRecord> regionServers = List.copyOf(state.getServers());
    return state.getClockVoters().isEmpty()
        ? term.retry(fileService::discoverFileServers)
            .thenRun(() -> addVoters(regionServers, fileService.listFileServers()))
        : Futures.completedVoid();
  }

  /** Adds the new processes, and reads the clocks that are due. The future never fails. */
  CompletableFuture<Void> pollClocks() {
    List<ServerRecord> regionServers = List.copyOf(state.getServers());
    boolean areServersVoters = regionServers.equals(addedRegionServers);
    addedRegionServers = regionServers;
    addVoters(
        areServersVoters ? List.of() : regionServers,
        fileService.listFileServers().stream()
            .filter(server -> server.state() != FileServerSummary.State.UNREACHABLE)
            .toList());
    return Futures.awaitAll(
        List.copyOf(state.getClockVoters()).stream()
            .filter(this::isPollDue)
            .map(this::pollClock)
            .toList());
  }

  /** Records the clock in the response to a heartbeat that was sent at {@code sendNanos}. */
  public void recordHeartbeat(ServerRecord server, HeartbeatResponse response, long sendNanos) {
    WallClockReading reading =
        WallClockReading.newBuilder()
            .setProcessName(server.getName())
            .setHostId(response.getHostId())
            .setWallClockMicros(response.getWallClockMicros())
            .build();
    long previousPauseMicros = heartbeatPauses.getPauseMicros(server.getName());
    heartbeatPauses.recordReading(
        server.getName(),
        server.getServerId(),
        ClockBounds.fromReading(response.getMonotonicClockMicros(), sendNanos, term.getNowNanos()));
    if (heartbeatPauses.getPauseMicros(server.getName()) > previousPauseMicros) {
      lastPauseNanos = term.getNowNanos();
    }
    // Only a poll proves a pause, so no vote may count this process as read before its next one.
    if (pollNanosByName.getOrDefault(server.getName(), Long.MAX_VALUE) > lastPauseNanos) {
      recordReading(server.getAddress(), reading, sendNanos);
    }
  }

  /**
   * Returns how much of {@code maxMicros} half of the known or of the responding hosts have run
   * while this machine's monotonic clock has not. That part counts in no later call.
   */
  long consumePauseMicros(long maxMicros) {
    Map<String, Long> pausesByHost = mapPausesByHost();
    long medianMicros = selectUpperMedian(pausesByHost.values());
    pausesByHost.keySet().retainAll(mapRespondingOffsetsByHost().keySet());
    medianMicros = Math.max(medianMicros, selectUpperMedian(pausesByHost.values()));
    long pauseMicros = Math.clamp(medianMicros, 0, maxMicros);
    discardBootClocksBeforePause(pauseMicros);
    heartbeatPauses.subtractPause(pauseMicros);
    pollPauses.subtractPause(pauseMicros);
    bootClockPauses.subtractPause(pauseMicros);
    return pauseMicros;
  }

  /**
   * Returns how much of {@code maxMicros} half of the hosts with a recent boot clock reading have
   * run or been suspended while this machine's monotonic clock has not. A later call counts only
   * later readings, because a host may report this suspend at its next poll.
   */
  long consumeSuspendMicros(long maxMicros) {
    var pausesByHost = new HashMap<String, Long>();
    for (ClockVoter voter : state.getClockVoters()) {
      Long pollNanos = pollNanosByName.get(voter.getName());
      if (pollNanos != null
          && isRecent(pollNanos, MAX_SAMPLE_AGE)
          && findSample(voter, MAX_SAMPLE_AGE).isPresent()) {
        pausesByHost.merge(
            getHost(voter), bootClockPauses.getPauseMicros(voter.getName()), Math::max);
      }
    }
    long suspendMicros = Math.clamp(selectUpperMedian(pausesByHost.values()), 0, maxMicros);
    bootClockPauses.clearReadings();
    heartbeatPauses.subtractMeasuredPart(suspendMicros);
    pollPauses.subtractMeasuredPart(suspendMicros);
    return suspendMicros;
  }

  /**
   * Sets the offset of cluster time, and dismisses the leads that the last readings refute. The
   * hosts of a majority may have paused with this one, so a proved lead also needs its own host to
   * show cluster time.
   */
  void updateLeads(long offsetMicros, long voteStartMicros, boolean hasMajority) {
    peerClocks.setClusterOffset(offsetMicros, term.getNowNanos() / 1_000);
    for (PeerClocks.Lead lead : peerClocks.listLeads()) {
      if (hasMajority
          && voteStartMicros >= lead.detectionMicros()
          && (lead.provedMicros() == 0 || isRefutedByOwnHost(lead, offsetMicros))) {
        peerClocks.dismissLead(lead);
      }
    }
  }

  /** Restores the pauses that hosts prove by their running time since {@code storedSamples}. */
  void restoreLeads(List<BootClockSample> storedSamples, long storedTimeMicros, long offsetMicros) {
    long nowMicros = term.getNowNanos() / 1_000;
    bootClocks
        .consumeLeads(storedSamples, nowMicros, nowMicros + offsetMicros - storedTimeMicros)
        .forEach(
            (name, leadMicros) -> {
              PeerClocks.Reading reading = peerReadingsByName.get(name);
              long unrefutedMicros = ClusterTimes.filterForwardStep(leadMicros - refutedLagMicros);
              if (reading != null && unrefutedMicros > 0) {
                peerClocks.setClusterOffset(offsetMicros, nowMicros);
                peerClocks.restoreProvedLead(name, reading, unrefutedMicros);
              }
            });
  }

  /** Returns the boot clock readings to store, for the monotonic time {@code nowNanos}. */
  List<BootClockSample> sampleBootClocks(long nowNanos) {
    return bootClocks.sampleClocks(
        nowNanos,
        peerClocks.listLeads().stream()
            .collect(Collectors.toMap(PeerClocks.Lead::peerName, PeerClocks.Lead::provedMicros)));
  }

  /** Dismisses every lead, proved or not, that precedes the monotonic time {@code endMicros}. */
  void dismissLeadsBefore(long endMicros) {
    long previousLagMicros = computePauseLagMicros();
    peerClocks.listLeads().stream()
        .filter(lead -> lead.detectionMicros() < endMicros)
        .forEach(peerClocks::dismissLead);
    refutedLagMicros += previousLagMicros - computePauseLagMicros();
  }

  /** That host may have paused earlier for as long, so it completes no majority. */
  private boolean isRefutedByOwnHost(PeerClocks.Lead lead, long offsetMicros) {
    Map<String, Long> offsetsByHost = mapRespondingOffsetsByHost();
    offsetsByHost.values().removeIf(micros -> ClusterTimes.isStep(micros - offsetMicros));
    ClockVoter voter = state.findClockVoter(lead.peerName());
    int hostCount = countHosts();
    return voter == null
        || (offsetsByHost.containsKey(getHost(voter))
            && (offsetsByHost.size() == hostCount || 2 * (offsetsByHost.size() - 1) > hostCount));
  }

  /** Returns how far cluster time is behind by a pause of this machine that a host has proved. */
  long computePauseLagMicros() {
    return peerClocks.listLeads().stream()
        .mapToLong(PeerClocks.Lead::provedMicros)
        .reduce(0, Math::max);
  }

  private Map<String, Long> mapPausesByHost() {
    var pausesByHost = new HashMap<String, Long>();
    for (ClockVoter voter : state.getClockVoters()) {
      pausesByHost.merge(
          getHost(voter),
          Math.max(
              heartbeatPauses.getPauseMicros(voter.getName()),
              pollPauses.getPauseMicros(voter.getName())),
          Math::max);
    }
    return pausesByHost;
  }

  /** Returns the highest value that half of {@code values} reach, or 0 if there is none. */
  private static long selectUpperMedian(Collection<Long> values) {
    return values.stream().sorted().skip(values.size() / 2).findFirst().orElse(0L);
  }

  /**
   * Polls again the boot clocks whose readings omit {@code pauseMicros}. Cluster time includes that
   * pause, so the next term would count it again as a downtime.
   */
  private void discardBootClocksBeforePause(long pauseMicros) {
    if (!ClusterTimes.isStep(pauseMicros)) {
      return;
    }
    for (ClockVoter voter : state.getClockVoters()) {
      long omittedMicros = pauseMicros - pollPauses.getPauseMicros(voter.getName());
      if (ClusterTimes.filterForwardStep(omittedMicros) > 0) {
        bootClocks.discardReadings(voter.getName());
        pollNanosByName.remove(voter.getName());
      }
    }
  }

  /** Bounds the median clock of all known hosts, whatever the unresponsive ones would report. */
  ClockBounds computeMedianBounds() {
    return ClockBounds.computeMedian(listHostClocks());
  }

  /** Returns how far most responding hosts are ahead of {@code offsetMicros}. */
  long computeRespondingLeadMicros(long offsetMicros) {
    ClockBounds median =
        ClockBounds.computeMedian(
            listHostClocks().stream().filter(ClockBounds::hasMinimum).toList());
    return median.hasMinimum() ? median.minOffsetMicros() - offsetMicros : 0;
  }

  /** Returns lower bounds on the offsets of the wall clocks. */
  private Map<String, Long> mapRespondingOffsetsByHost() {
    var offsetsByHost = new HashMap<String, Long>();
    groupSamplesByHost()
        .forEach(
            (host, samples) -> {
              if (!samples.isEmpty()) {
                offsetsByHost.put(host, ClockBounds.computeMedian(samples).minOffsetMicros());
              }
            });
    return offsetsByHost;
  }

  /** Returns the monotonic time that all counted readings follow, unless there is none. */
  OptionalLong findVoteStartMicros() {
    return state.getClockVoters().stream()
        .flatMap(voter -> findSample(voter, MAX_SAMPLE_AGE).stream())
        .mapToLong(sample -> sample.sendNanos() / 1_000)
        .min();
  }

  /** Returns whether most hosts have a responding process other than {@code processName}. */
  boolean hasMajorityWithout(String processName) {
    long respondingHostCount =
        state.getClockVoters().stream()
            .filter(voter -> !voter.getName().equals(processName))
            .filter(voter -> findSample(voter, MAX_SAMPLE_AGE).isPresent())
            .map(ClockVoters::getHost)
            .distinct()
            .count();
    return 2 * respondingHostCount > countHosts();
  }

  int countHosts() {
    return listHostClocks().size();
  }

  private List<ClockBounds> listHostClocks() {
    return groupSamplesByHost().values().stream().map(ClockBounds::computeMedian).toList();
  }

  private Map<String, List<ClockBounds>> groupSamplesByHost() {
    var clocksByHost = new HashMap<String, List<ClockBounds>>();
    for (ClockVoter voter : state.getClockVoters()) {
      List<ClockBounds> clocks =
          clocksByHost.computeIfAbsent(getHost(voter), _ -> new ArrayList<>());
      findSample(voter, MAX_SAMPLE_AGE).ifPresent(sample -> clocks.add(sample.bounds()));
    }
    return clocksByHost;
  }

  BootClocks getBootClocks() {
    return bootClocks;
  }

  public List<NodeIdentity> listIdentities() {
    return state.getClockVoters().stream()
        .map(
            voter ->
                NodeIdentity.newBuilder()
                    .setName(voter.getName())
                    .setRole(voter.getRole())
                    .setAddress(voter.getAddress())
                    .build())
        .toList();
  }

  List<String> listUnresponsiveNames() {
    return streamUnresponsiveVoters().map(ClockVoter::getName).toList();
  }

  List<String> listUnresponsiveFileServerNames() {
    return selectFileServerNames(streamUnresponsiveVoters());
  }

  /** Returns the file servers that are unresponsive, or may have measured a pause. */
  List<String> listUndecidedFileServerNames() {
    Stream<ClockVoter> leadingVoters =
        peerClocks.listLeads().stream()
            .filter(lead -> lead.elapsedMicros() > 0)
            .flatMap(lead -> Stream.ofNullable(state.findClockVoter(lead.peerName())));
    return selectFileServerNames(
        Stream.concat(streamUnresponsiveVoters(), leadingVoters).distinct());
  }

  private static List<String> selectFileServerNames(Stream<ClockVoter> voters) {
    return voters
        .filter(voter -> voter.getRole() == NodeRole.FILE_SERVER)
        .map(ClockVoter::getName)
        .toList();
  }

  private Stream<ClockVoter> streamUnresponsiveVoters() {
    return state.getClockVoters().stream()
        .filter(voter -> findSample(voter, MAX_SAMPLE_AGE).isEmpty());
  }

  /**
   * Durably removes a process that will not return, and returns whether it was a voter. Its host
   * leaves the vote with its last process. A process that is alive is added again.
   */
  public CompletableFuture<Boolean> removeVoter(String processName) {
    addedRegionServers = List.of();
    samplesByName.remove(processName);
    peerReadingsByName.remove(processName);
    pollNanosByName.remove(processName);
    namesWithBootClock.remove(processName);
    peerClocks.removePeer(processName);
    return store.transact(
        edit -> {
          ClockVoter voter = state.findClockVoter(processName);
          if (voter != null) {
            edit.removeRow(MetadataRows.of(voter));
          }
          return voter != null;
        });
  }

  /** Adds {@code regionServers}, {@code fileServers} and this master. */
  private void addVoters(
      Collection<ServerRecord> regionServers, List<FileServerSummary> fileServers) {
    var newVotersByName = new TreeMap<String, ClockVoter>();
    Stream.of(
            fileServers.stream()
                .map(server -> createVoter(NodeRole.FILE_SERVER, server.name(), server.address())),
            regionServers.stream()
                .map(
                    server ->
                        createVoter(NodeRole.REGION_SERVER, server.getName(), server.getAddress())),
            Stream.of(
                createVoter(
                    NodeRole.MASTER,
                    term.getContext().name(),
                    term.getContext().address().toString())))
        .flatMap(Function.identity())
        .forEach(voter -> newVotersByName.put(voter.getName(), voter));
    newVotersByName
        .values()
        .removeIf(
            voter ->
                voter.getAddress().isEmpty()
                    || findVoter(voter.getName(), voter.getAddress()) != null);
    if (!newVotersByName.isEmpty()) {
      storeVoters(List.copyOf(newVotersByName.values()));
    }
  }

  private @Nullable ClockVoter findVoter(String name, String address) {
    ClockVoter voter = state.findClockVoter(name);
    return voter != null && voter.getAddress().equals(address) ? voter : null;
  }

  private static ClockVoter createVoter(NodeRole role, String name, String address) {
    return ClockVoter.newBuilder().setRole(role).setName(name).setAddress(address).build();
  }

  /** Heartbeats read a region server's clock, so it is polled rarely unless they fail. */
  private boolean isPollDue(ClockVoter voter) {
    Long pollNanos = pollNanosByName.get(voter.getName());
    return pollNanos == null
        || pollNanos <= lastPauseNanos
        || peerClocks.precedesLastStep(pollNanos / 1_000)
        || !isRecent(
            pollNanos,
            namesWithBootClock.contains(voter.getName())
                ? BOOT_CLOCK_POLL_INTERVAL
                : BOOT_CLOCK_RETRY_INTERVAL)
        || (!isRecent(pollNanos, POLL_INTERVAL) && findSample(voter, POLL_INTERVAL).isEmpty());
  }

  private CompletableFuture<Void> pollClock(ClockVoter voter) {
    long sendNanos = term.getNowNanos();
    pollNanosByName.put(voter.getName(), sendNanos);
    namesWithBootClock.remove(voter.getName());
    return term.getContext()
        .transport()
        .call(
            Address.parse(voter.getAddress()),
            WallClockService.READ_WALL_CLOCK,
            Empty.getDefaultInstance(),
            MAX_SAMPLE_AGE)
        .exceptionally(_ -> WallClockReading.getDefaultInstance())
        .thenAccept(reading -> recordReading(voter.getAddress(), reading, sendNanos));
  }

  private void recordReading(String address, WallClockReading reading, long sendNanos) {
    ClockVoter voter = findVoter(reading.getProcessName(), address);
    if (voter == null) {
      return;
    }
    var bounds =
        ClockBounds.fromReading(reading.getWallClockMicros(), sendNanos, term.getNowNanos());
    samplesByName.put(voter.getName(), new Sample(bounds, sendNanos));
    if (reading.getBootId() != 0 || reading.getBootClockMicros() != 0) {
      namesWithBootClock.add(voter.getName());
      bootClocks.recordReading(
          getHost(voter.toBuilder().setHostId(reading.getHostId()).build()),
          reading,
          sendNanos,
          term.getNowNanos());
    }
    if (reading.hasSuspendMicros()) {
      var bootClock =
          new BootClockReading(
              reading.getBootId(),
              reading.getBootClockMicros(),
              reading.getSuspendMicros(),
              reading.getSlewMicros(),
              reading.getIsSlewKnown());
      var peerReading =
          new PeerClocks.Reading(
              reading.getWallClockMicros(),
              bootClock,
              sendNanos / 1_000,
              term.getNowNanos() / 1_000);
      peerReadingsByName.put(voter.getName(), peerReading);
      peerClocks.recordReading(voter.getName(), peerReading);
      bootClockPauses.recordReading(
          voter.getName(),
          reading.getBootId(),
          ClockBounds.fromReading(reading.getBootClockMicros(), sendNanos, term.getNowNanos()));
      recordRunningTime(voter.getName(), bootClock, sendNanos);
    }
    if (!voter.getHostId().equals(reading.getHostId())) {
      storeVoters(List.of(voter.toBuilder().setHostId(reading.getHostId()).build()));
    }
  }

  /** Polls are 20 s apart, so a slew of either host would exceed a step and count as a pause. */
  private void recordRunningTime(String processName, BootClockReading clock, long sendNanos) {
    BootClockReading localClock = term.getContext().environment().readBootClock();
    if (clock.isSlewKnown() && localClock.isSlewKnown()) {
      long relativeSlewMicros = clock.slewMicros() - localClock.slewMicros();
      pollPauses.recordReading(
          processName,
          clock.bootId(),
          ClockBounds.fromReading(
              clock.timeMicros() - clock.suspendMicros() - relativeSlewMicros,
              sendNanos,
              term.getNowNanos()));
    }
  }

  private void storeVoters(List<ClockVoter> voters) {
    term.runInBackground(
        store.update(edit -> voters.forEach(voter -> edit.putRow(MetadataRows.of(voter)))),
        "storing the clock voters");
  }

  private Optional<Sample> findSample(ClockVoter voter, Duration maxAge) {
    return Optional.ofNullable(samplesByName.get(voter.getName()))
        .filter(sample -> isRecent(sample.sendNanos(), maxAge));
  }

  private boolean isRecent(long timeNanos, Duration maxAge) {
    return term.getNowNanos() - timeNanos < maxAge.toNanos();
  }

  private static String getHost(ClockVoter voter) {
    return voter.getHostId().isEmpty()
        ? Address.parse(voter.getAddress()).host()
        : voter.getHostId();
  }
}
