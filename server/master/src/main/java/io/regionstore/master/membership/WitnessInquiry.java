package io.regionstore.master.membership;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.ProbePeerRequest;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks a few region servers on other hosts whether a suspect process responds to them. */
final class WitnessInquiry {
  /** One may have failed with the suspect, and another may be busy. */
  private static final int WITNESS_COUNT = 3;

  /** What the first witness that responds has found. */
  enum Result {
    REACHED,
    NOT_REACHED,
    NO_WITNESS
  }

  private final CompletableFuture<Result> firstResult = new CompletableFuture<>();
  private int pendingCount;
  private boolean hasReachedSuspect;
  private @Nullable Address confirmingWitness;

  /** Each witness probes {@code suspect} once, and waits for {@code probeTimeout}. */
  WitnessInquiry(
      ProcessContext context, Address suspect, List<Address> witnesses, Duration probeTimeout) {
    ProbePeerRequest request =
        ProbePeerRequest.newBuilder()
            .setAddress(suspect.toString())
            .setTimeoutMillis(probeTimeout.toMillis())
            .build();
    pendingCount = witnesses.size();
    if (witnesses.isEmpty()) {
      firstResult.complete(Result.NO_WITNESS);
    }
    for (Address witness : witnesses) {
      Futures.handleOutcome(
          context
              .transport()
              .call(witness, ClusterMethods.PROBE_PEER, request, probeTimeout.multipliedBy(4)),
          (response, _) -> {
            pendingCount--;
            if (response != null && response.getHasResponded()) {
              hasReachedSuspect = true;
              firstResult.complete(Result.REACHED);
            } else if (response != null) {
              confirmingWitness = witness;
              firstResult.complete(Result.NOT_REACHED);
            } else if (isFinished()) {
              firstResult.complete(Result.NO_WITNESS);
            }
          });
    }
  }

  CompletableFuture<Result> getFirstResult() {
    return firstResult;
  }

  boolean isFinished() {
    return pendingCount == 0;
  }

  /** Returns a witness that has found the suspect silent, unless another has reached it. */
  @Nullable Address findConfirmingWitness() {
    return hasReachedSuspect ? null : confirmingWitness;
  }

  /**
   * A witness on the observer's host shares its links, so it counts only for a suspect on that
   * host. One on the suspect's host may have failed with it, and is the last choice.
   */
  static List<Address> chooseWitnesses(
      ProcessContext context, Address suspect, List<Address> candidates) {
    String ownHost = context.address().host();
    var shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, context.environment().getRandom());
    return shuffled.stream()
        .filter(witness -> !witness.host().equals(ownHost) || suspect.host().equals(ownHost))
        .sorted(Comparator.comparing(witness -> witness.host().equals(suspect.host())))
        .limit(WITNESS_COUNT)
        .toList();
  }
}
