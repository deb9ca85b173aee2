package io.regionstore.fileservice.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Plans one round of replica moves, file by file. A move either brings a file into one of the
 * {@link Copysets}, or keeps it in them and evens out the utilization of two disks. So repeated
 * rounds end in a state without moves. See journal/decisions/copysets.md.
 */
public final class RebalancePlanner {
  /** The difference in utilization from which data moves between two disks. */
  private static final double MIN_BALANCING_GAIN = 0.03;

  /** A file enters a copyset even if that moves it to a somewhat fuller disk. */
  private static final double MIN_ENTERING_GAIN = -0.1;

  private static final double MAX_TARGET_UTILIZATION = 0.95;

  /** A file server, with the total length of its replicas. */
  public record Server(String name, String failureDomain, long storedBytes, long freeBytes) {}

  /** Replaces a file's replica on {@code sourceName} with one on {@code targetName}. */
  public record Move(String sourceName, String targetName) {}

  private record Candidates(List<Move> moves, boolean isCopyset) {}

  private final Copysets copysets;
  private final long maxReceivedBytes;
  private final Map<String, Usage> usagesByName;
  private final Map<List<String>, Candidates> candidatesByReplicaSet = new HashMap<>();

  /** A server is the target of no further move once it has {@code maxReceivedBytes}. */
  public RebalancePlanner(List<Server> servers, long maxReceivedBytes) {
    this.copysets =
        new Copysets(
            servers.stream().collect(Collectors.toMap(Server::name, Server::failureDomain)));
    this.maxReceivedBytes = maxReceivedBytes;
    this.usagesByName = servers.stream().collect(Collectors.toMap(Server::name, Usage::new));
  }

  /** Returns the move of a file on three {@code serverNames}, which later calls count as done. */
  public Optional<Move> planMove(List<String> serverNames, long lengthBytes) {
    Candidates candidates =
        candidatesByReplicaSet.computeIfAbsent(
            serverNames.stream().sorted().toList(), this::findCandidates);
    Optional<Move> best =
        candidates.moves().stream()
            .max(Comparator.comparingDouble(move -> computeGain(move, lengthBytes)))
            .filter(
                move ->
                    computeGain(move, lengthBytes)
                        > (candidates.isCopyset() ? MIN_BALANCING_GAIN : MIN_ENTERING_GAIN))
            // The file waits for its best target, because it would otherwise move twice.
            .filter(move -> canReceive(getUsage(move.targetName()), lengthBytes));
    best.ifPresent(move -> recordMove(move, lengthBytes));
    return best;
  }

  /** As {@link #planMove}, for the shards of a file. One moves from the fullest of their disks. */
  public Optional<Move> planShardMove(List<String> serverNames, long shardBytes) {
    String sourceName =
        Collections.max(
            serverNames, Comparator.comparingDouble(name -> getUsage(name).getUtilization(0)));
    List<String> peerDomains =
        serverNames.stream()
            .filter(name -> !name.equals(sourceName))
            .map(this::getFailureDomain)
            .toList();
    Optional<Move> best =
        usagesByName.values().stream()
            .filter(
                usage ->
                    canReceive(usage, shardBytes)
                        && !peerDomains.contains(usage.server.failureDomain()))
            .min(Comparator.comparingDouble(usage -> usage.getUtilization(0)))
            .map(usage -> new Move(sourceName, usage.server.name()))
            .filter(move -> computeGain(move, shardBytes) > MIN_BALANCING_GAIN);
    best.ifPresent(move -> recordMove(move, shardBytes));
    return best;
  }

  private void recordMove(Move move, long lengthBytes) {
    getUsage(move.sourceName()).sentBytes += lengthBytes;
    getUsage(move.targetName()).receivedBytes += lengthBytes;
  }

  private Candidates findCandidates(List<String> serverNames) {
    List<Move> moves = findMoves(serverNames, serverNames.size() - 1);
    // If no two of the servers share a copyset, the file needs a second move in a later round.
    return new Candidates(
        moves.isEmpty() && !copysets.containsSet(serverNames) ? findMoves(serverNames, 1) : moves,
        copysets.containsSet(serverNames));
  }

  /** Returns the moves whose target shares a copyset with {@code peerCount} remaining servers. */
  private List<Move> findMoves(List<String> serverNames, int peerCount) {
    var moves = new ArrayList<Move>();
    for (String sourceName : serverNames) {
      List<String> peerNames =
          serverNames.stream().filter(name -> !name.equals(sourceName)).toList();
      List<String> peerDomains = peerNames.stream().map(this::getFailureDomain).toList();
      copysets.findCompletions(peerNames.subList(0, peerCount)).stream()
          .filter(name -> !name.equals(sourceName) && !peerDomains.contains(getFailureDomain(name)))
          .forEach(name -> moves.add(new Move(sourceName, name)));
    }
    return moves;
  }

  /** Returns by how much the source's utilization exceeds the target's after half of the move. */
  private double computeGain(Move move, long lengthBytes) {
    return getUsage(move.sourceName()).getUtilization(-lengthBytes / 2)
        - getUsage(move.targetName()).getUtilization(lengthBytes / 2);
  }

  private boolean canReceive(Usage usage, long lengthBytes) {
    return usage.receivedBytes < maxReceivedBytes
        && usage.getUtilization(lengthBytes) <= MAX_TARGET_UTILIZATION;
  }

  private String getFailureDomain(String serverName) {
    return getUsage(serverName).server.failureDomain();
  }

  private Usage getUsage(String serverName) {
    return requireNonNull(usagesByName.get(serverName), serverName);
  }

  /** A server's space after the planned moves. */
  private static final class Usage {
    final Server server;
    long sentBytes;
    long receivedBytes;

    Usage(Server server) {
      this.server = server;
    }

    /** Space that other programs use on the disk does not count as capacity. */
    double getUtilization(long addedBytes) {
      return (double) (server.storedBytes() + receivedBytes - sentBytes + addedBytes)
          / Math.max(1, server.storedBytes() + server.freeBytes());
    }
  }
}
