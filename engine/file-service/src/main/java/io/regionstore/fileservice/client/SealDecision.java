package io.regionstore.fileservice.client;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides at which length a file may be sealed.
 *
 * <p>An acknowledged append was on two replicas. A length therefore covers all of them if at most
 * one replica can have acknowledged more.
 *
 * @param replicas the replicas in the file's record
 * @param responses the responses of those that have been fenced
 * @param lostServerNames the absent servers whose disks count as lost
 */
record SealDecision(
    List<ReplicaLocation> replicas, List<Response> responses, Set<String> lostServerNames) {
  /** A replica's response to a fence. */
  record Response(ReplicaLocation location, ServerStatus server, ReplicaSummary replica) {
    boolean isIntact() {
      return !replica.getIsDamaged();
    }

    boolean isCurrent() {
      return FileRecords.isCurrent(location, server);
    }

    boolean isLengthKnown() {
      return isCurrent() && !replica.getIsLengthUnknown();
    }

    boolean hasRestarted() {
      return server.getIncarnation() != location.getIncarnation();
    }
  }

  /** What is known about a replica's acknowledgements beyond a candidate length. */
  private enum Evidence {
    /** It has contributed to none, and never will. */
    COVERED,
    /** Its disk shows none, but may have been rolled back or lost its tail undetected. */
    RESTARTED,
    /** Its disk is damaged, empty, old or declared lost. */
    LOST,
    /** It has not responded, and its disk may be intact. */
    ABSENT
  }

  /** Returns a length that covers every acknowledged append, if the evidence proves one. */
  OptionalLong decideLength() {
    OptionalLong length = findLongestIntact();
    if (length.isPresent() && countPossiblyLonger(length.getAsLong()) < FileRecords.WRITE_QUORUM) {
      return length;
    }
    // Several replicas are damaged. Each knows its length, and their good pages may cover it.
    if (responses.size() == replicas.size()
        && responses.stream().filter(it -> !it.isLengthKnown()).count()
            < FileRecords.WRITE_QUORUM) {
      return findLongest(responses.stream());
    }
    return OptionalLong.empty();
  }

  /**
   * Returns a length below {@code length} that covers every acknowledged append, if the evidence
   * proves one while the replicas that have {@code length} bytes count as absent.
   */
  OptionalLong decideShorterLength(long length) {
    List<Response> shorterResponses =
        responses.stream().filter(response -> response.replica().getLength() < length).toList();
    return new SealDecision(replicas, shorterResponses, lostServerNames).decideLength();
  }

  /** Returns the servers that have not responded, and may hold more than those that have. */
  Set<String> findAbsentServerNames() {
    // With no intact replica, even a server whose length is known is needed, for its bytes.
    long length = findLongestIntact().orElse(-1);
    return replicas.stream()
        .filter(replica -> classifyReplica(replica, length) == Evidence.ABSENT)
        .map(ReplicaLocation::getServerName)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns how many replicas at most have acknowledged bytes beyond {@code length}. */
  private int countPossiblyLonger(long length) {
    List<Evidence> evidence = replicas.stream().map(it -> classifyReplica(it, length)).toList();
    // The fault model allows one faulty disk. Unless it is known, any restarted one may be it.
    int faultyCount =
        Math.max(
            Collections.frequency(evidence, Evidence.LOST),
            evidence.contains(Evidence.RESTARTED) ? 1 : 0);
    return faultyCount + Collections.frequency(evidence, Evidence.ABSENT);
  }

  private Evidence classifyReplica(ReplicaLocation replica, long length) {
    if (replica.hasFinalLength() && replica.getFinalLength() <= length) {
      return Evidence.COVERED;
    }
    return responses.stream()
        .filter(response -> response.location().equals(replica))
        .findFirst()
        .map(SealDecision::classifyResponse)
        .orElse(
            lostServerNames.contains(replica.getServerName()) ? Evidence.LOST : Evidence.ABSENT);
  }

  private static Evidence classifyResponse(Response response) {
    if (!response.isIntact() || !response.isCurrent()) {
      return Evidence.LOST;
    }
    return response.hasRestarted() ? Evidence.RESTARTED : Evidence.COVERED;
  }

  private OptionalLong findLongestIntact() {
    return findLongest(responses.stream().filter(Response::isIntact));
  }

  private static OptionalLong findLongest(Stream<Response> responses) {
    return responses.mapToLong(response -> response.replica().getLength()).max();
  }
}
