package io.regionstore.fileservice.placement;

import static java.util.Objects.requireNonNull;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Draws one of the {@link Copysets} for each new file of one kind. Store files prefer servers with
 * more free space. Log segments are short-lived, so they load all servers equally.
 */
public final class ReplicaPlacement {
  /** Bounds the writes to an empty disk among full ones, as a multiple of the mean weight. */
  private static final double MAX_WEIGHT = 2;

  /** A local server with a lower weight is not preferred. */
  private static final double MIN_LOCAL_WEIGHT = 0.5;

  /**
   * Fewer sets give a forwarder larger batches. Two keep a log's spares on other peers at times.
   */
  private static final int FORWARDED_SET_COUNT = 2;

  private final FileKind kind;
  private final boolean isForwarded;
  private final RandomGenerator random;
  private Copysets copysets = new Copysets(Map.of());

  public ReplicaPlacement(FileKind kind, RandomGenerator random) {
    this(kind, random, /* isForwarded= */ false);
  }

  private ReplicaPlacement(FileKind kind, RandomGenerator random, boolean isForwarded) {
    this.kind = kind;
    this.random = random;
    this.isForwarded = isForwarded;
  }

  /** Returns a placement in which all log segments with the same first server share few peers. */
  public static ReplicaPlacement createForForwardedLogs(RandomGenerator random) {
    return new ReplicaPlacement(FileKind.LOG_SEGMENT, random, /* isForwarded= */ true);
  }

  /** Returns the copysets of {@code servers}, which are computed again only after a change. */
  public Copysets getCopysets(List<ServerStatus> servers) {
    Map<String, String> domainsByName =
        servers.stream()
            .collect(Collectors.toMap(ServerStatus::getServerName, ServerStatus::getFailureDomain));
    if (!copysets.getDomainsByName().equals(domainsByName)) {
      copysets = new Copysets(domainsByName);
    }
    return copysets;
  }

  /**
   * Returns three of {@code servers}, which are in at least three failure domains. The first is
   * local if possible, so that one copy and the reads need no network.
   */
  public List<ServerStatus> chooseReplicaSet(
      List<ServerStatus> servers, Predicate<ServerStatus> isLocal) {
    ToDoubleFunction<ServerStatus> weigher = createWeigher(servers);
    List<ServerStatus> localServers =
        servers.stream()
            .filter(isLocal)
            .filter(server -> weigher.applyAsDouble(server) >= MIN_LOCAL_WEIGHT)
            .toList();
    String firstName =
        drawWeighted(localServers.isEmpty() ? servers : localServers, weigher).getServerName();
    Map<String, ServerStatus> serversByName =
        servers.stream().collect(Collectors.toMap(ServerStatus::getServerName, server -> server));
    List<String> names =
        drawWeighted(
            listCandidateSets(servers, firstName),
            set ->
                set.stream()
                    .map(name -> requireNonNull(serversByName.get(name)))
                    .mapToDouble(weigher)
                    .reduce(1, (product, weight) -> product * weight));
    return names.stream()
        .sorted(Comparator.comparing(name -> !name.equals(firstName)))
        .map(name -> requireNonNull(serversByName.get(name)))
        .toList();
  }

  private List<List<String>> listCandidateSets(List<ServerStatus> servers, String firstName) {
    List<List<String>> sets = getCopysets(servers).getSets(firstName);
    // Each ring has one set that starts at a server, so these load all peers equally.
    return isForwarded
        ? sets.stream()
            .filter(set -> set.getFirst().equals(firstName))
            .limit(FORWARDED_SET_COUNT)
            .toList()
        : sets;
  }

  private ToDoubleFunction<ServerStatus> createWeigher(List<ServerStatus> servers) {
    double meanFreeBytes =
        servers.stream().mapToDouble(ServerStatus::getFreeBytes).average().orElseThrow();
    return kind == FileKind.LOG_SEGMENT || meanFreeBytes <= 0
        ? _ -> 1
        : server -> Math.min(server.getFreeBytes() / meanFreeBytes, MAX_WEIGHT);
  }

  private <T> T drawWeighted(List<T> candidates, ToDoubleFunction<T> weigher) {
    double[] weights = candidates.stream().mapToDouble(weigher).toArray();
    double remainder = random.nextDouble() * Arrays.stream(weights).sum();
    int index = 0;
    while (index < weights.length - 1 && remainder >= weights[index]) {
      remainder -= weights[index++];
    }
    return candidates.get(index);
  }
}
